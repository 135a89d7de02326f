package gavel.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The server around the routes and the stream: starting, framing HTTP, limits and stopping. */
class GatewayTest extends GatewayFixture {
  private static final String LAST = "GET /healthz HTTP/1.1\r\nConnection: close\r\n\r\n";

  @Test
  void pipelinedRequestsAreAnsweredInOrderThoughTheFirstIsSlowest() throws IOException {
    String answers =
        exchange(
            "GET /v1/sales/s/lots/1 HTTP/1.1\r\n\r\nGET /v1/nothing HTTP/1.1\r\n\r\n"
                + "GET /v1/stream HTTP/1.1\r\n\r\n"
                + LAST);
    assertThat(statuses(answers)).containsExactly("200", "404", "400");
    assertThat(answers).contains("only a WebSocket handshake");
  }

  @Test
  void aBodyIsLimitedWhetherOrNotItsLengthIsDeclared() throws IOException {
    String post = "POST /v1/sales/s/lots/1/bids HTTP/1.1\r\n";
    assertThat(statuses(exchange(post + "Content-Length: 999999999\r\n\r\n")))
        .containsExactly("413");
    String chunks = ("1000\r\n" + "x".repeat(4096) + "\r\n").repeat(300);
    assertThat(statuses(exchange(post + "Transfer-Encoding: chunked\r\n\r\n" + chunks)))
        .containsExactly("413");
  }

  @Test
  void largeBodiesShareABudgetThatIsGivenBack() throws IOException {
    restart(1, new Limits(9, 30_000, 1024, 9, 9, Duration.ofMinutes(1), Duration.ofMinutes(5)));
    String post = "POST /v1/sales/s/lots HTTP/1.1\r\nConnection: close\r\nContent-Length: ";
    assertThat(statuses(exchange(post + "60000\r\n\r\n" + " ".repeat(60_000))))
        .containsExactly("503");
    for (int i = 0; i < 3; i++) {
      assertThat(statuses(exchange(post + "40000\r\n\r\n" + " ".repeat(40_000))))
          .containsExactly("401");
    }
  }

  @Test
  void whatIsNotHttpGetsAProblem() throws IOException {
    assertThat(exchange("hello\r\n\r\n")).contains(" 400 ").contains("\"code\":\"invalid\"");
  }

  @Test
  void aConnectionThatNeverFinishesItsRequestIsClosed() throws IOException {
    restart(1, new Limits(9, 0, 1024, 9, 9, Duration.ofMillis(200), Duration.ofMinutes(5)));
    assertThat(exchange("GET /healthz HTT")).isEmpty();
  }

  @Test
  void aFullGatewaySaysSo() throws IOException {
    restart(1, Limits.DEFAULT.withConnections(1));
    BlockingStream first = stream();
    assertThat(exchange(LAST)).contains(" 503 ").containsIgnoringCase("retry-after");
    expectNothing(first);
  }

  @Test
  void metricsCountStreamsAndBids() throws IOException {
    BlockingStream stream = bidder("a");
    stream.send(bid("1", 20));
    expect(stream, "receipt 1 v2");
    assertThat(exchange(LAST.replace("healthz", "metrics")))
        .contains("gavel_gateway_streams 1.0")
        .contains("gavel_gateway_stream_bid_seconds_count{status=\"201\"} 1");
  }

  @Test
  void stoppingAnswersTheBidInFlightBeforeSendingItsBidderAway() throws Exception {
    BlockingStream bidder = bidder("a");
    BlockingStream watcher = watching(stream(), "2");
    owner.hold();
    bidder.send(bid("1", 20));
    owner.heldRequests.acquire();
    Thread stopping = Thread.ofVirtual().start(gateway::close);
    expect(watcher, "close 1012");
    expect(bidder, "reconnect");
    owner.resume();
    expect(bidder, "receipt 1 v2", "close 1012");
    watcher.close();
    bidder.close();
    stopping.join();
  }

  @Test
  void aBusyPortIsNamed() {
    assertThatThrownBy(() -> Gateway.start(config(gateway.address(), null, false)))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("cannot listen on")
        .hasMessageContaining(":" + gateway.address().getPort());
  }

  @Test
  void warmingUpAsksNothingOfTheRealLedger() throws IOException {
    gateway.close();
    owner.hold();
    gateway = Gateway.start(config(gateway.address(), null, true));
    expectNothing(stream());
    assertThat(owner.heldRequests.availablePermits()).isZero();
    assertThat(exchange(LAST.replace("healthz", "metrics"))).doesNotContain("status=\"201\"");
  }

  @Test
  void theStreamWorksOverTls(@TempDir Path folder) throws Exception {
    X509Bundle identity =
        new CertificateBuilder()
            .subject("CN=localhost")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    var tls =
        new GatewayConfig.Tls(
            Files.writeString(folder.resolve("chain.pem"), identity.getCertificatePEM()),
            Files.writeString(folder.resolve("key.pem"), identity.getPrivateKeyPEM()));
    gateway.close();
    gateway =
        Gateway.start(config(new InetSocketAddress(gateway.address().getAddress(), 0), tls, true));
    SSLContext client = SSLContext.getInstance("TLS");
    client.init(null, new TrustManager[] {identity.toTrustManager()}, null);
    var stream =
        new BlockingStream(client.getSocketFactory().createSocket(socket(), "localhost", 0, true));
    watching(stream, "1");
    owner.change(ScriptedOwner.lot("1", 2));
    expect(stream, "lot 1 v2");
  }

  private GatewayConfig config(
      InetSocketAddress listen, GatewayConfig.@Nullable Tls tls, boolean warmUp) {
    List<String> secrets = List.of(SECRET);
    return new GatewayConfig(
        "g",
        listen,
        List.of(ownerAddress),
        secrets,
        secrets,
        List.of(),
        1,
        tls,
        false,
        List.of(),
        Limits.DEFAULT,
        warmUp);
  }

  /** Everything that the gateway says before it closes the connection. */
  private String exchange(String request) throws IOException {
    try (Socket socket = socket()) {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static List<String> statuses(String answers) {
    return Pattern.compile("HTTP/1.1 (\\d{3})")
        .matcher(answers)
        .results()
        .map(m -> m.group(1))
        .toList();
  }
}
