package gavel.load.wire;

import gavel.load.plan.Target;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;

/** A port that shakes hands only with those whom a test accepts, and a reactor that trusts it. */
public final class TlsServer implements AutoCloseable {
  public final ServerSocket socket;
  public final InetSocketAddress address;
  public final Reactor reactor;

  public TlsServer() throws Exception {
    X509Bundle identity =
        new CertificateBuilder()
            .subject("CN=localhost")
            .addSanDnsName("localhost")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(identity.toKeyManagerFactory().getKeyManagers(), null, null);
    socket =
        tls.getServerSocketFactory().createServerSocket(0, 9, InetAddress.getLoopbackAddress());
    address = new InetSocketAddress("localhost", socket.getLocalPort());
    URI uri = URI.create("https://localhost:" + socket.getLocalPort());
    Target target = new Target(List.of(uri), "", uri, identity.getCertificatePEM());
    reactor = new Reactor(new RunClock(Duration.ZERO), 100, target);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
