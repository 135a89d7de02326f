package gavel.routing;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.wire.Locate;
import gavel.protocol.wire.Located;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Finding the shard of a sale, and the nodes of a shard. */
class LocatingTest extends CommandFixture {
  @Test
  void linksToAHintedNode() {
    cluster.node("d").fencingToken = 2;
    bid();
    a.reply(theRequestAt(a), status(Reply.Status.NOT_OWNER).setOwner(FakeCluster.named("d")));
    assertThat(theRequestAt(cluster.node("d")).getCommand()).isEqualTo(BID);
  }

  @Test
  void findsAShardWhoseReplicasAllMoved() {
    bid();
    a.answer(theRequestAt(a), "first");
    a.fencingToken = 0;
    cluster.replicas = List.of("d", "e", "f");
    cluster.node("e").fencingToken = 5;
    cluster.pass(1600);
    bid();
    assertThat(theRequestAt(cluster.node("e")).getCommand()).isEqualTo(BID);
  }

  @Test
  void letsGoOfANodeThatNoLongerHoldsAShardInUse() {
    bid();
    cluster.replicas = List.of("a", "b", "d");
    cluster.pass(62_000);
    assertThat(Stream.of(a, b, c, cluster.node("d")).map(node -> node.wire != null))
        .containsExactly(true, true, false, true);
  }

  @Test
  void asksAnotherNodeWhenOneCannotLocate() {
    a.locates = Located.Status.UNAVAILABLE;
    bid();
    cluster.pass(100);
    assertThat(theRequestAt(a).getCommand()).isEqualTo(BID);
  }

  @Test
  void noSuchSaleAnswersOnlyCallsMadeBeforeItWasAsked() {
    Stream.of(a, b, c).forEach(node -> node.locates = null);
    bid();
    bid();
    a.locate(a.inbox.removeFirst().getLocate().getId(), Located.Status.NO_SUCH_SALE);
    assertThat(heard).containsExactly("NO_SUCH_SALE");

    b.locate(b.inbox.removeFirst().getLocate().getId(), Located.Status.FOUND);
    assertThat(a.requests()).hasSize(1);
  }

  @Test
  void creatingAKnownSaleFirstHasItListedForThatHouse() {
    bid();
    a.answer(theRequestAt(a), "first");
    Stream.of(a, b, c).forEach(node -> node.locates = null);
    router.create("sale", "house", BID, this::hear);
    Locate claim = b.inbox.removeFirst().getLocate();
    assertThat(claim.getPlace()).isTrue();
    assertThat(claim.getHouse()).isEqualTo("house");
    assertThat(a.requests()).isEmpty();
    b.locate(claim.getId(), Located.Status.FOUND);
    assertThat(a.requests()).hasSize(1);
  }

  @Test
  void aFloodOfUnknownSalesLeavesKnownOnesAlone() {
    bid();
    a.answer(theRequestAt(a), "first");
    Stream.of(a, b, c).forEach(node -> node.locates = null);
    for (int i = 0; i <= Locator.MAX_LOOKUPS; i++) {
      router.query("unknown " + i, BID, this::hear);
    }
    bid();
    a.answer(theRequestAt(a), "second");
    assertThat(heard).containsExactly("first", "OVERLOADED", "second");
  }

  @Test
  void asksTheDirectoryThroughAnotherNodeWhenOneIsSilent() {
    List<Outcome<Answer>> answers = new ArrayList<>();
    router.ask(Ask.getDefaultInstance(), answers::add);
    cluster.pass(800);
    Answer answer = Answer.newBuilder().setDetail("fine").build();
    var control = b.inbox.removeFirst().getControl().toBuilder().setAnswer(answer);
    b.say(Message.newBuilder().setControl(control));
    assertThat(answers).containsExactly(new Outcome.Done<>(answer));
  }

  @Test
  void aNewEpochHasEverySaleLocatedAgain() {
    bid();
    a.answer(theRequestAt(a), "first");
    cluster.salesShard++;
    a.own(1L << 32);
    bid();
    assertThat(a.requests()).isEmpty();
  }

  @Test
  void aSaleThatIsInUseIsLocatedAgainNowAndThen() {
    bid();
    a.answer(theRequestAt(a), "first");
    cluster.salesShard++;
    cluster.pass(ShardRoutes.ROUTE_MILLIS);
    bid();
    a.answer(theRequestAt(a), "second");
    bid();
    assertThat(a.requests()).isEmpty();
  }
}
