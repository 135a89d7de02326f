package gavel.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.admission.Limits;
import gavel.gateway.auth.Role;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that wait in a busy lane, and for which no close does. */
class ErrandTest extends GatewayFixture {
  private static final String READ = "GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n";
  private static final String REGISTER =
      "PUT /v1/sales/s/my/registration HTTP/1.1\r\nContent-Length: 2\r\n\r\n{}";

  private @Nullable X509Bundle certificate;

  @Test
  void onlyAReadOrARegistrationWithNothingBehindItIsOne() {
    for (String errand : new String[] {READ, REGISTER}) {
      assertThat(Errand.isLone(errand)).isTrue();
      assertThat(Errand.isLone(errand.substring(0, errand.length() - 1))).isTrue();
      for (String lineEnd : new String[] {"\r\n", "\n", "\r\n \r\n"}) {
        assertThat(Errand.isLone(errand + httpBid("ann").replace("\r\n", lineEnd))).isFalse();
      }
    }
    assertThat(Errand.isLone(READ + "a frame")).isFalse();
    assertThat(Errand.isLone(httpBid("ann"))).isFalse();
    assertThat(Errand.isLone("PUT /v1/sales/s/lots/1 HTTP/1.1\r\n\r\n")).isFalse();
    assertThat(Errand.isLone("PUT /v1/sales/s?/my/registration HTTP/1.1\r\n\r\n")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatWaitsHoldsNoEndAndIsAnsweredInItsTurn(boolean secure) throws Exception {
    if (secure) {
      X509Bundle made = identity();
      SslContext tls = SslContextBuilder.forServer(made.toKeyManagerFactory()).build();
      restart(config(1, Limits.DEFAULT, () -> tls));
      certificate = made;
    }
    Socket socket = withErrandWaiting();
    assertThat(socket.getInputStream().available()).isZero();
    time.openTurnstileAfter(Duration.ZERO);
    assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8)).isEqualTo("HTTP/1.1 200");
  }

  @Test
  void aBidBehindItHoldsTheEndAndIsAnsweredAfterIt() throws Exception {
    Socket socket = withErrandWaiting();
    send(socket, httpBid("ann").replaceFirst("\r\n", "\r\nConnection: close\r\n"));
    while (!owner.watermark().hasLocating()) {
      Thread.onSpinWait();
    }
    time.openTurnstileAfter(Duration.ZERO);
    assertThat(statuses(new String(socket.getInputStream().readAllBytes(), UTF_8)))
        .containsExactly("200", "409");
  }

  /** A bid waits among the bidders, so the lane is behind as it reads the errand. */
  private Socket withErrandWaiting() throws Exception {
    BlockingStream other = certificate == null ? stream() : secureStream(certificate);
    other.send(auth(TOKENS.issue("h", "bob", Role.BIDDER, Duration.ofHours(1))));
    watching(other, "2");
    Socket socket = connect();
    Socket hasty = connect();
    send(hasty, httpBid("eve"));
    assertThat(hasty.getInputStream().read(new byte[4096])).isPositive();
    String ping = json("{'type':'ping','id':'" + "1".repeat(50) + "'}");
    expectNothing(other);
    time.shutTurnstile();
    other.send(ping);
    expect(other, "pong");
    send(hasty, httpBid("eve"));
    while (!owner.watermark().hasLocating()) {
      Thread.onSpinWait();
    }
    send(socket, READ);
    other.send(json("{'type':'ping'}"));
    expect(other, "pong");
    // Its hanging up has the bid handled at once.
    hasty.shutdownOutput();
    hasty.getInputStream().readAllBytes();
    assertThat(owner.watermark().hasLocating()).isFalse();
    return socket;
  }

  private Socket connect() throws Exception {
    if (certificate == null) {
      return socket();
    }
    SSLSocket socket = secureSocket(certificate);
    socket.startHandshake();
    return socket;
  }

  private static void send(Socket socket, String request) throws IOException {
    socket.getOutputStream().write(request.getBytes(UTF_8));
  }
}
