package gavel.gateway;

import static gavel.gateway.ScriptedOwner.lot;

import gavel.protocol.directory.Answer;
import java.io.IOException;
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

    var news = Answer.newBuilder();
    var revocation = news.getFactsBuilder().addFactsBuilder().getRevocationBuilder();
    revocation.setHouse("h").setName("a").setAt(Long.MAX_VALUE);
    owner.revocations = news.build();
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

  private boolean signsIn(String name) throws IOException {
    BlockingStream stream = bidder(name);
    stream.send(json("{'type':'ping'}"));
    return next(stream).equals("pong");
  }
}
