package gavel.gateway;

import static gavel.gateway.ScriptedOwner.lot;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.auth.Role;
import gavel.protocol.directory.Answer;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class StreamRevocationTest extends GatewayFixture {
  @Test
  void aSilentStreamIsToldAndThenNeitherBidsNorHearsNotices() throws Exception {
    BlockingStream revoked = bidder("a");
    revoked.send(bid("1", 20));
    expect(revoked, "receipt 1 v2");
    BlockingStream other = bidder("b");
    expectNothing(other);

    revoke("a");
    while (signsIn("a")) {
      Thread.sleep(20);
    }
    time.passForStreams(Duration.ofMillis(100));
    expect(revoked, "token_revoked");

    revoked.send(bid("1", 30));
    expect(revoked, "token_revoked 1");
    owner.change(lot("1", 3).setLeader("c"));
    expectNothing(revoked);
    expectNothing(other);
  }

  @Test
  void afterASuspendInputWaitsUntilTheListHasBeenReadAgain() throws Exception {
    BlockingStream revoked = bidder("a");
    BlockingStream other = bidder("b");
    expectNothing(revoked);
    expectNothing(other);
    var endless = Answer.newBuilder();
    endless.getFactsBuilder().setMore(true);
    owner.revocations = endless.build();

    time.suspend(Duration.ofSeconds(6));
    revoked.send(bid("1", 20));
    other.send(bid("2", 20));
    Socket http = socket();
    String token = TOKENS.issue("h", "a", Role.BIDDER, Duration.ofHours(1));
    String request =
        "GET /v1/me HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + token + "\r\n\r\n";
    http.getOutputStream().write(request.getBytes(UTF_8));
    Thread.sleep(300);
    revoke("a");

    expect(revoked, "token_revoked 1");
    expect(other, "receipt 2 v2");
    assertThat(new String(http.getInputStream().readNBytes(12), UTF_8)).isEqualTo("HTTP/1.1 401");
  }

  @Test
  void afterACutBidsWaitUntilTheListHasBeenReadAgain() throws Exception {
    BlockingStream revoked = bidder("a");
    BlockingStream other = bidder("b");
    other.send(bid("1", 20));
    expect(other, "receipt 1 v2");
    owner.hold();
    other.send(bid("1", 30));
    // The watch that follows a leading bid may be held first.
    do {
      owner.heldRequests.acquire();
    } while (owner.readTimes.size() < 2);
    time.passForRequests(Duration.ofSeconds(6));
    expect(other, "outcome_unknown 1");

    revoked.send(bid("1", 40));
    other.send(bid("2", 20));
    expectNothing(revoked);
    expectNothing(other);
    // Any sooner, and a poll might bring it, since the directory is not held.
    revoke("a");
    owner.resume();

    expect(revoked, "token_revoked 1");
    expect(other, "receipt 2 v2");
  }

  private void revoke(String name) {
    var news = Answer.newBuilder();
    var revocation = news.getFactsBuilder().addFactsBuilder().getRevocationBuilder();
    revocation.setHouse("h").setName(name).setAt(Long.MAX_VALUE);
    owner.revocations = news.build();
  }

  private boolean signsIn(String name) throws IOException {
    BlockingStream stream = bidder(name);
    stream.send(json("{'type':'ping'}"));
    return next(stream).equals("pong");
  }
}
