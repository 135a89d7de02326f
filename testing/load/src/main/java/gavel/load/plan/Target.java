package gavel.load.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import gavel.client.GavelClient;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;

/**
 * The cluster under test, as any outside client knows it.
 *
 * @param trusted PEM certificates to trust for HTTPS; if empty, the system's are
 */
public record Target(List<URI> gateways, String staffToken, URI accounts, String trusted) {
  public Target {
    String scheme = "https".equals(gateways.getFirst().getScheme()) ? "https" : "http";
    for (URI gateway : gateways) {
      if (!scheme.equals(gateway.getScheme()) || gateway.getHost() == null) {
        throw new IllegalArgumentException(
            gateway + " is not of the form " + scheme + "://HOST:PORT");
      }
    }
  }

  public boolean secure() {
    return gateways.getFirst().getScheme().equals("https");
  }

  public List<InetSocketAddress> addresses() {
    int usual = secure() ? 443 : 80;
    return gateways.stream()
        .map(uri -> new InetSocketAddress(uri.getHost(), uri.getPort() < 0 ? usual : uri.getPort()))
        .toList();
  }

  public SslContextBuilder tls() {
    SslContextBuilder builder = SslContextBuilder.forClient();
    return trusted.isEmpty()
        ? builder
        : builder.trustManager(new ByteArrayInputStream(trusted.getBytes(UTF_8)));
  }

  /** A client for some of the cluster's servers. */
  public GavelClient client(List<URI> servers, Duration patience) throws IOException {
    HttpClient.Builder http = HttpClient.newBuilder();
    if (!trusted.isEmpty()) {
      http.sslContext(((JdkSslContext) tls().sslProvider(SslProvider.JDK).build()).context());
    }
    return new GavelClient(servers, patience, http);
  }

  /** Leaves the token out. */
  @Override
  public String toString() {
    return gateways.toString();
  }
}
