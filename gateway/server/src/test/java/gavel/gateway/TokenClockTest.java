package gavel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.auth.Role;
import gavel.ports.Deadlines;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
