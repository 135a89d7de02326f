package gavel.gateway;

import static gavel.gateway.ScriptedOwner.lot;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.admission.Limits;
import gavel.gateway.auth.Role;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** What HTTP, WebSocket and TCP ask of a server in unusual cases. */
class ProtocolDetailsTest extends GatewayFixture {
  private static final String CLOSE = "Connection: close\r\n\r\n";

  @Test
  void textThatIsNotUtf8ClosesAStreamWith1007() throws IOException {
    Socket socket = socket();
    var stream = new BlockingStream(socket);
    socket.getOutputStream().write(new byte[] {(byte) 0x81, (byte) 0x81, 0, 0, 0, 0, (byte) 0xFF});
    expect(stream, "close 1007");
  }

  @Test
  void aWrongVersionIsToldTheRightOne() throws IOException {
    assertThat(exchange("GET /v1/stream HTTP/1.1\r\nSec-WebSocket-Version: 8\r\n" + CLOSE))
        .contains(" 426 ", "sec-websocket-version: 13");
  }

  @Test
  void anyTagMatchesAStar() throws IOException {
    assertThat(exchange("GET /staff HTTP/1.1\r\nIf-None-Match: *\r\n" + CLOSE))
        .startsWith("HTTP/1.1 304");
  }

  @Test
  void aTargetInAbsoluteFormIsServed() throws IOException {
    assertThat(exchange("GET http://localhost:80/v1/sales/s/lots/1 HTTP/1.1\r\n" + CLOSE))
        .startsWith("HTTP/1.1 200");
  }

  @Test
  void hundredsOfPipelinedRequestsAreAllAnswered() throws IOException {
    String request = "GET /v1/sales/s/lots/1 HTTP/1.1\r\nHost: x\r\n";
    String answers = exchange((request + "\r\n").repeat(999) + request + CLOSE);
    assertThat(answers.split("HTTP/1.1 200", -1)).hasSize(1_001);
  }

  @Test
  void aClientThatHalfClosesAfterABidGetsItsReceipt() throws Exception {
    owner.hold();
    Socket socket = socket();
    String token = TOKENS.issue("h", "a", Role.BIDDER, Duration.ofHours(1));
    String bid =
        "POST /v1/sales/s/lots/1/bids HTTP/1.1\r\nAuthorization: Bearer "
            + token
            + "\r\nIdempotency-Key: k\r\n"
            + "Content-Length: 13\r\n\r\n{\"amount\":20}";
    socket.getOutputStream().write(bid.getBytes(UTF_8));
    socket.shutdownOutput();
    owner.heldRequests.acquire();
    expectNothing(stream());
    owner.resume();
    assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
        .startsWith("HTTP/1.1 201");
  }

  @Test
  void aClientThatHalfClosesAfterManyBidsGetsEveryAnswer() throws Exception {
    owner.hold();
    Socket socket = socket();
    String bid =
        "POST /v1/sales/s/lots/1/bids HTTP/1.1\r\nAuthorization: Bearer "
            + TOKENS.issue("h", "a", Role.BIDDER, Duration.ofHours(1))
            + "\r\nIdempotency-Key: k\r\nContent-Length: 13\r\n\r\n{\"amount\":20}";
    socket.getOutputStream().write(bid.repeat(40).getBytes(UTF_8));
    socket.shutdownOutput();
    owner.heldRequests.acquire(40);
    expectNothing(stream());
    owner.resume();
    assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8).split("HTTP/1.1 ", -1))
        .hasSize(41);
  }

  /** The streams' own clock stands still, so only the kernel can give up on this client. */
  @Test
  void aStreamWhoseBytesAreNeverTakenIsEndedByTheKernel() throws Exception {
    Limits usual = Limits.DEFAULT;
    restart(
        1,
        new Limits(
            usual.connections(),
            1 << 30,
            usual.bufferedBodyBytes(),
            usual.messageBytes(),
            usual.watches(),
            usual.bidsInFlight(),
            usual.requestsPerSecond(),
            usual.bidsPerSecond(),
            usual.requestTimeout(),
            Duration.ofSeconds(1)));
    watching(stream(), "1");
    assertThat(metrics()).contains("gavel_gateway_streams 1");
    for (int version = 2; !metrics().contains("gavel_gateway_streams 0"); version++) {
      owner.change(lot("1", version).setTitle("x".repeat(1000)));
      Thread.sleep(5);
    }
  }

  private String metrics() throws IOException {
    return exchange("GET /metrics HTTP/1.1\r\n" + CLOSE);
  }
}
