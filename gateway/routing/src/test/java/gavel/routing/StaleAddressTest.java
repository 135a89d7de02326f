package gavel.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.ports.Release;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Relayed;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node c has moved and taken the shard, and its host name still leads to node d. */
class StaleAddressTest extends RouterFixture {
  @BeforeEach
  void move() {
    cluster.pass(200);
    cluster.leadsTo.put("c", "d");
    c.hangUp();
    a.own(0);
    c.own(2);
    cluster.pass(1100);
  }

  @Test
  void theNodeIsReachedOnceItsAddressLeadsToItAgain() {
    cluster.pass(30_000);
    cluster.leadsTo.clear();
    cluster.pass(1000);

    router.bid("sale", ByteString.copyFromUtf8("bid"), this::hear);
    c.answer(theRequestAt(c), "accepted");

    assertThat(heard).containsExactly("accepted");
  }

  @Test
  void untilThenItIsReachedThroughAnotherNode() {
    assertThat(relayedBy(cluster.node("d"))).as("its link is to be replaced").isEmpty();
    long link = relayedBy(a).getLast().getLink();
    for (int sequence = 0; sequence < 20; sequence++) {
      var relayed = Relayed.newBuilder().setLink(link).setSequence(sequence).setToLane(true);
      relayed.setFormat(Release.FORMAT);
      var heartbeat = relayed.getMessageBuilder().getHeartbeatBuilder();
      heartbeat.addOwnedBuilder().setShard(FakeCluster.SHARD).setFencingToken(2);
      a.say(Message.newBuilder().setRelayed(relayed));
      cluster.pass(200);
    }

    router.bid("sale", ByteString.copyFromUtf8("bid"), this::hear);
    cluster.pass(0);

    Relayed last = relayedBy(a).getLast();
    assertThat(last.getNode().getName()).isEqualTo("c");
    assertThat(last.getMessage().getRequest().getCommand().toStringUtf8()).isEqualTo("bid");
  }

  private static List<Relayed> relayedBy(FakeCluster.Ledger carrier) {
    return carrier.inbox.stream().filter(Message::hasRelayed).map(Message::getRelayed).toList();
  }
}
