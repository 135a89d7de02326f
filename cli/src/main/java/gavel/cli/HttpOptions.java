package gavel.cli;

import gavel.gateway.Handshakes;
import gavel.transport.Authority;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** How a node's HTTP port is protected. Beyond loopback it has TLS unless told otherwise. */
final class HttpOptions {
  @Option(
      names = "--tls-name",
      split = ",",
      paramLabel = "HOST",
      description =
          "Beyond loopback, HTTP is served over TLS, with a certificate that 'gavel ca' vouches for."
              + " Adds a name or address by which clients reach this node.")
  List<String> names = new ArrayList<>();

  @Option(names = "--plain-http", description = "No TLS, because a balancer in front ends it.")
  boolean plain;

  /** Whether more than this machine's own programs are meant to reach the port. */
  boolean exposes(InetSocketAddress listen) {
    return plain || !names.isEmpty() || !listen.getAddress().isLoopbackAddress();
  }

  /** TLS with a certificate from the cluster's authority, or null for none. */
  @Nullable SslContext tls(InetSocketAddress listen, Secrets secrets) throws IOException {
    if (plain && !names.isEmpty()) {
      throw new CommandFailure("--tls-name does not go with --plain-http");
    }
    if (plain || !exposes(listen)) {
      return null;
    }
    Set<String> all = namesOf(listen);
    LoggerFactory.getLogger("Node")
        .atInfo()
        .addKeyValue("names", String.join(",", all))
        .log("serving HTTPS under the cluster's own authority, which 'gavel ca' prints");
    return Handshakes.build(Authority.of(secrets.cluster().getFirst()).server(all));
  }

  static SSLContext jdk(SslContextBuilder tls) throws IOException {
    return ((JdkSslContext) tls.sslProvider(SslProvider.JDK).build()).context();
  }

  private Set<String> namesOf(InetSocketAddress listen) throws IOException {
    var all = new LinkedHashSet<>(names);
    InetAddress address = listen.getAddress();
    if (address.isAnyLocalAddress()) {
      all.add("localhost");
      NetworkInterface.networkInterfaces()
          .flatMap(NetworkInterface::inetAddresses)
          .forEach(each -> all.add(NetUtil.toAddressString(each)));
    } else {
      all.add(listen.getHostString());
      all.add(NetUtil.toAddressString(address));
    }
    return all;
  }
}
