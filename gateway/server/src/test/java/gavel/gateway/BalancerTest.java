package gavel.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.gateway.admission.Limits;
import gavel.gateway.config.Balancer;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Test;

/** With one request a second for each address, and a clock that stands still. */
class BalancerTest extends GatewayFixture {
  private static final Limits LIMITS = Limits.DEFAULT.withCapacity(99, 1, 99);
  private static final String REQUEST =
      "GET /v1/me HTTP/1.1\r\nX-Forwarded-For: 192.0.2.%d\r\nConnection: close\r\n\r\n";

  /** From 198.51.100.N. */
  private static byte[] proxyHeader(int n) {
    return HexFormat.of()
        .parseHex("0d0a0d0a000d0a515549540a2111000cc63364%02x7f000001c35001bb".formatted(n));
  }

  private void moveBehind(String address) throws IOException {
    balancer = Balancer.NONE.at(List.of(address));
    restart(1, LIMITS);
  }

  private static String exchange(Socket socket, String request) throws IOException {
    socket.getOutputStream().write(request.getBytes(ISO_8859_1));
    return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
  }

  /** Whether any of ten requests, each of which claims another address, is over the rate. */
  private boolean isLimited(byte[] header) throws IOException {
    boolean limited = false;
    for (int n = 0; n < 10; n++) {
      Socket socket = socket();
      for (byte each : header) {
        socket.getOutputStream().write(each);
      }
      limited |= exchange(socket, REQUEST.formatted(n)).startsWith("HTTP/1.1 429");
    }
    return limited;
  }

  @Test
  void onlyTheNamedBalancerSaysWhoAClientIs() throws IOException {
    moveBehind("127.0.0.0/8");
    assertThat(isLimited(new byte[0])).isFalse();
    moveBehind("10.0.0.7");
    assertThat(isLimited(new byte[0])).isTrue();
    assertThat(
            exchange(
                socket(), new String(proxyHeader(1), ISO_8859_1) + "\r\n" + REQUEST.formatted(1)))
        .contains(" 400 ");
    assertThatThrownBy(() -> Balancer.NONE.at(List.of("10.0.0.0/33"))).hasMessageContaining("/33");
  }

  @Test
  void behindAProxyHeaderAClientCannotNameAnotherAddress() throws IOException {
    moveBehind("127.0.0.1");
    assertThat(isLimited(proxyHeader(1))).isTrue();
    Socket another = socket();
    assertThat(exchange(another, new String(proxyHeader(2), ISO_8859_1) + REQUEST.formatted(1)))
        .startsWith("HTTP/1.1 401");
  }

  @Test
  void aStreamWithTlsFollowsAProxyHeader() throws Exception {
    X509Bundle identity = identity();
    SslContext server =
        SslContextBuilder.forServer(
                identity.getKeyPair().getPrivate(), identity.getCertificatePath())
            .build();
    balancer = Balancer.NONE.at(List.of("127.0.0.1"));
    restart(config(1, Limits.DEFAULT, () -> server));
    SSLContext client = SSLContext.getInstance("TLS");
    client.init(null, new TrustManager[] {identity.toTrustManager()}, null);
    Socket socket = socket();
    socket.getOutputStream().write(proxyHeader(1));
    watching(
        new BlockingStream(client.getSocketFactory().createSocket(socket, "localhost", 0, true)),
        "1");
  }

  @Test
  void checksAreAnsweredOnTheirOwnPortWhileClientsWait() throws IOException {
    InetSocketAddress checks = gateway.address();
    balancer = Balancer.NONE.checking(checks);
    restart(1, LIMITS);
    time.shutTurnstile();
    for (String path : List.of("/healthz 200", "/readyz 200", "/v1/me 404", "/metrics 404")) {
      try (var socket = new Socket(checks.getAddress(), checks.getPort())) {
        assertThat(exchange(socket, "GET " + path.replaceAll(" .*", " HTTP/1.1\r\n\r\n")))
            .startsWith(path.replaceAll(".* ", "HTTP/1.1 "));
      }
    }
    time.openTurnstileAfter(Duration.ZERO);
  }
}
