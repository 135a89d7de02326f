package gavel.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.auth.Role;
import gavel.ports.Deadlines;
import gavel.protocol.wire.Watermark;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A wall clock that has jumped decides nothing until the ledger nodes have been heard again. */
class TokenClockTest extends GatewayFixture {
  private static final Duration JUMP = Duration.ofHours(25);

  @BeforeEach
  void missAHeartbeat() {
    time.passForRequests(Duration.ofMillis(Deadlines.LATE_HEARTBEAT));
  }

  @Test
  void aGoodTokenIsNotCalledExpired() throws IOException {
    time.stepClock(JUMP);
    assertThat(readWithTokenFor(Duration.ofHours(1))).contains("503", "clock has just jumped");
  }

  @Test
  void anExpiredTokenIsNotTaken() throws IOException {
    time.stepClock(JUMP.negated());
    assertThat(readWithTokenFor(Duration.ofHours(-1))).contains("503", "clock has just jumped");
  }

  @Test
  void aStreamStaysSignedInAndItsBidWaits() throws Exception {
    BlockingStream stream = bidAfterAJump();
    time.stepClock(JUMP.negated());
    owner.watermark();
    expect(stream, "receipt 1 v2");
  }

  @Test
  void aJumpThatTheLedgersDoNotContradictEndsTokens() throws Exception {
    BlockingStream stream = bidAfterAJump();
    owner.watermark();
    expect(stream, "token_expired 1");
  }

  @ParameterizedTest
  @CsvSource({"'', bids/import", "lots/1/bids, lots/1/bids"})
  void aFileAndAPipelinedBidHoldTheirSalesEndsMeanwhile(String ahead, String route)
      throws Exception {
    owner.hold();
    time.stepClock(JUMP);
    String requests = (ahead.isEmpty() ? "" : post("s/" + ahead)) + post("t/" + route);
    socket().getOutputStream().write(requests.getBytes(UTF_8));
    Watermark mark;
    do {
      time.stepClock(JUMP);
      mark = owner.watermark();
    } while (mark.getUnroutedCount() == 0);
    assertThat(mark.getUnroutedList()).anyMatch(bids -> bids.getSale().equals("t"));
  }

  private static String post(String path) {
    return "POST /v1/sales/"
        + path
        + " HTTP/1.1\r\nAuthorization: Bearer "
        + TOKENS.issue("h", "a", Role.CLERK, Duration.ofHours(1))
        + "\r\n\r\n";
  }

  private BlockingStream bidAfterAJump() throws IOException {
    BlockingStream stream = bidder("a");
    expectNothing(stream);
    time.stepClock(JUMP);
    // A ping has the token checked, but gets no pong so soon after a jump.
    stream.send(bid("1", 20), json("{'type':'ping','id':1}"), json("{'type':'unknown'}"));
    expect(stream, "invalid");
    return stream;
  }

  private String readWithTokenFor(Duration life) throws IOException {
    return exchange(
        "GET /v1/sales/s/my/bids HTTP/1.1\r\nConnection: close\r\nAuthorization: Bearer "
            + TOKENS.issue("h", "a", Role.BIDDER, life)
            + "\r\n\r\n");
  }
}
