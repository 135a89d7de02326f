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
import java.util.stream.Stream;

/**
 * The cluster under test, as any outside client knows it.
 *
 * @param broadcasters where pages open their streams, if not at the gateways
 * @param trusted PEM certificates to trust for HTTPS; if empty, the system's are
 * @param near how many of the first gateways serve pages, which know the rest as a last resort
 */
public record Target(
    List<URI> gateways,
    List<URI> broadcasters,
    String staffToken,
    URI accounts,
    String trusted,
    int near) {
  public Target {
    String scheme = "https".equals(gateways.getFirst().getScheme()) ? "https" : "http";
    for (URI gateway : Stream.concat(gateways.stream(), broadcasters.stream()).toList()) {
      if (!scheme.equals(gateway.getScheme()) || gateway.getHost() == null) {
        throw new IllegalArgumentException(
            gateway + " is not of the form " + scheme + "://HOST:PORT");
      }
    }
  }

  public Target(List<URI> gateways, String staffToken, URI accounts, String trusted) {
    this(gateways, List.of(), staffToken, accounts, trusted, gateways.size());
  }

  public Target withBroadcasters(List<URI> urls) {
    return new Target(gateways, urls, staffToken, accounts, trusted, near);
  }

  public Target withNear(int count) {
    return new Target(
        gateways, broadcasters, staffToken, accounts, trusted, Math.min(count, gateways.size()));
  }

  public boolean secure() {
    return gateways.getFirst().getScheme().equals("https");
  }

  public List<InetSocketAddress> addresses() {
    return addressesOf(gateways);
  }

  public List<InetSocketAddress> addressesOf(List<URI> servers) {
    int usual = secure() ? 443 : 80;
    return servers.stream()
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
