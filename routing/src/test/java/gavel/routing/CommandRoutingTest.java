package gavel.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.wire.Locate;
import gavel.protocol.wire.Located;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Reply;
import gavel.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CommandRoutingTest extends RouterFixture {
  private static final ByteString BID = ByteString.copyFromUtf8("bid");

  @Test
  void resendsToANewOwnerAndRefusesTheOldOne() {
    bid();
    Request first = theRequestAt(a);
    b.own(2);
    Request second = theRequestAt(b);
    assertThat(second.getCommand()).isEqualTo(BID);
    a.answer(first, "old");
    cluster.pass(500);
    assertThat(a.requests()).isEmpty();
    b.answer(second, "new");
    assertThat(heard).containsExactly("new");
  }

  @Test
  void resendsWhenTheOwnersLinkComesBack() {
    bid();
    theRequestAt(a);
    a.hangUp();
    a.answer(theRequestAt(a), "receipt");
    assertThat(heard).containsExactly("receipt");
  }

  @Test
  void saysNoQuorumWhenEveryForwardingWasRefused() {
    bid();
    a.token = 0;
    a.reply(theRequestAt(a), status(Reply.Status.NOT_OWNER).setOwner(FakeCluster.named("b")));
    cluster.pass(2200);
    assertThat(heard).isEmpty();
    cluster.pass(200);
    assertThat(heard).containsExactly("NO_QUORUM");
    assertThat(b.requests()).isEmpty();
  }

  @Test
  void saysOutcomeUnknownWhenAForwardingWentUnanswered() {
    bid();
    theRequestAt(a);
    b.own(2);
    b.token = 0;
    b.reply(theRequestAt(b), status(Reply.Status.NOT_OWNER));
    cluster.pass(2800);
    assertThat(heard).containsExactly("OUTCOME_UNKNOWN");
  }

  @Test
  void saysOverloadedOnlyIfNothingWasAppended() {
    bid();
    a.reply(theRequestAt(a), status(Reply.Status.OVERLOADED));
    bid();
    a.reply(theRequestAt(a), status(Reply.Status.UNKNOWN));
    b.own(2);
    b.reply(theRequestAt(b), status(Reply.Status.OVERLOADED));
    assertThat(heard).containsExactly("OVERLOADED", "OUTCOME_UNKNOWN");
  }

  @Test
  void sendsNothingToASilentOwner() {
    router.query("sale", BID, this::hear);
    theRequestAt(a);
    a.silent = true;
    cluster.pass(1100);
    bid();
    cluster.pass(2800);
    assertThat(a.requests()).isEmpty();
    assertThat(heard).containsExactly("NO_QUORUM", "NO_QUORUM");
  }

  @Test
  void linksToAHintedNode() {
    cluster.node("d").token = 2;
    bid();
    a.reply(theRequestAt(a), status(Reply.Status.NOT_OWNER).setOwner(FakeCluster.named("d")));
    assertThat(theRequestAt(cluster.node("d")).getCommand()).isEqualTo(BID);
  }

  @Test
  void findsAShardWhoseReplicasAllMoved() {
    bid();
    a.answer(theRequestAt(a), "first");
    a.token = 0;
    cluster.replicas = List.of("d", "e", "f");
    cluster.node("e").token = 5;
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
    router.create("sale", "house", BID, this::hear);
    bid();
    a.locate(a.inbox.removeFirst().getLocate().getId(), Located.Status.NO_SUCH_SALE);
    assertThat(heard).containsExactly("NO_SUCH_SALE");

    Locate again = b.inbox.removeFirst().getLocate();
    assertThat(again.getPlace()).isTrue();
    assertThat(again.getHouse()).isEqualTo("house");
    b.locate(again.getId(), Located.Status.FOUND);
    assertThat(a.requests()).hasSize(2);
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
  void boundsCallsByCountAndBytes() {
    for (int i = 0; i <= Calls.MAX_CALLS; i++) {
      bid();
    }
    router.query("sale", ByteString.copyFrom(new byte[(int) Calls.MAX_BYTES]), this::hear);
    assertThat(heard).isEmpty();
    assertThat(a.requests()).hasSize(Calls.MAX_CALLS);
    assertThat(heard).containsExactly("OVERLOADED", "OVERLOADED");
  }

  @Test
  void namesTheOwnerThatAnswered() {
    List<Outcome<Owner>> owners = new ArrayList<>();
    router.owner("sale", owners::add);
    b.own(7);
    b.answer(theRequestAt(b), "");
    assertThat(owners)
        .containsExactly(new Outcome.Done<>(new Owner(1, "b", 7, List.of("a", "b", "c"))));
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
  void oneWrongClockDoesNotMoveServerTime() {
    a.clockError = 3_600_000;
    cluster.pass(1000);
    assertThat(router.serverTime()).isEqualTo(FakeCluster.EPOCH + 1000);
    b.silent = true;
    cluster.pass(100_000);
    assertThat(router.serverTime()).isEqualTo(FakeCluster.EPOCH + 101_000);
  }

  private void bid() {
    router.command("sale", BID, this::hear);
  }

  private static Reply.Builder status(Reply.Status status) {
    return Reply.newBuilder().setStatus(status);
  }
}
