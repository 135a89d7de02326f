package gavel.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.ports.Deadlines;
import gavel.ports.StateMachine;
import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Query;
import gavel.protocol.wire.LedgerList;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Reply;
import gavel.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Taking a command to its shard's owner, or saying why it could not go. */
class CommandRoutingTest extends CommandFixture {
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
  void resendsOnAnotherLinkWhenAHealthyOwnersLinkDropsSilently() {
    FakeCluster.Wire first = Objects.requireNonNull(a.wire);
    bid();
    theRequestAt(a);
    first.severed = true;
    cluster.pass(1000);
    assertThat(first.closed).isTrue();
    a.answer(theRequestAt(a), "receipt");
    assertThat(heard).containsExactly("receipt");
  }

  @Test
  void resendsInTimeWhenThreeLinksInARowDropSilently() {
    bid();
    for (int drop = 0; drop < 3; drop++) {
      theRequestAt(a);
      FakeCluster.Wire wire = Objects.requireNonNull(a.wire);
      wire.severed = true;
      while (!wire.closed) {
        cluster.pass(1);
      }
    }
    assertThat(heard).isEmpty();
    a.answer(theRequestAt(a), "receipt");
    assertThat(heard).containsExactly("receipt");
  }

  @Test
  void dialsAfreshIfTheSecondLinkIsLostToo() {
    bid();
    theRequestAt(a);
    Objects.requireNonNull(a.wire).severed = true;
    a.silent = true;
    cluster.pass(1000);
    a.silent = false;
    cluster.pass(700);
    a.answer(theRequestAt(a), "receipt");
    assertThat(heard).containsExactly("receipt");
  }

  @Test
  void dialsAfreshIfTheRedialAfterABreakIsLost() {
    bid();
    theRequestAt(a);
    a.silent = true;
    a.hangUp();
    cluster.pass(100);
    a.silent = false;
    cluster.pass(700);
    a.answer(theRequestAt(a), "receipt");
    assertThat(heard).containsExactly("receipt");
  }

  @Test
  void keepsTheLinkToAnOwnerThatWasOnlyBusy() {
    FakeCluster.Wire first = Objects.requireNonNull(a.wire);
    bid();
    Request request = theRequestAt(a);
    a.silent = true;
    cluster.pass(1800);
    a.silent = false;
    cluster.pass(200);
    assertThat(first.closed).isFalse();
    assertThat(a.requests()).isEmpty();
    a.answer(request, "receipt");
    assertThat(heard).containsExactly("receipt");
  }

  @Test
  void saysNoQuorumWhenEveryForwardingWasRefused() {
    bid();
    a.fencingToken = 0;
    a.reply(theRequestAt(a), status(Reply.Status.NOT_OWNER).setOwner(FakeCluster.named("b")));
    cluster.pass(1900);
    assertThat(heard).isEmpty();
    cluster.pass(200);
    assertThat(heard).containsExactly("NO_QUORUM");
    assertThat(b.requests()).isEmpty();
  }

  @Test
  void waitsForTheAnswerOfAnOwnerThatTookOverLate() {
    loseTheOwner();
    bid();
    cluster.pass(1900);
    b.own(2);
    cluster.pass(350);
    b.answer(theRequestAt(b), "receipt");
    assertThat(heard).containsExactly("receipt");
  }

  @Test
  void givesABidThatComesLateInAFailoverItsWholeWait() {
    loseTheOwner();
    cluster.pass(1500);
    bid();
    cluster.pass(1500);
    b.own(2);
    cluster.pass(350);
    b.answer(theRequestAt(b), "receipt");
    assertThat(heard).containsExactly("receipt");
  }

  @Test
  void aLaneThatKeepsStallingStillGivesUpInTime() {
    loseTheOwner();
    bid();
    cluster.lag(Deadlines.FAILOVER / 2);
    assertThat(heard).isEmpty();
    cluster.lag(Deadlines.FAILOVER / 2);
    assertThat(heard).containsExactly("NO_QUORUM");
  }

  @Test
  void aLaneThatHasStalledReadsItsAnswersBeforeItGivesUp() {
    bid();
    Request sent = theRequestAt(a);
    cluster.schedule(Deadlines.ANSWER * 1_000_000, () -> a.answer(sent, "receipt"));
    cluster.lag(Deadlines.ANSWER);
    assertThat(heard).containsExactly("receipt");
  }

  @Test
  void aFullLaneDoesNotTakeItsOwnStallForTheOwnersSilence() {
    bids(StateMachine.FIRST_CREDIT + WaitingCalls.ROOM);
    cluster.pass(0);
    cluster.execute(() -> router.bid("sale", BID, this::hear));
    cluster.lag(Deadlines.MISSED_HEARTBEATS + 50);
    assertThat(heard).containsExactly("OVERLOADED");
  }

  @Test
  void aPauseDoesNotShortenTheWaitForAnOwner() {
    loseTheOwner();
    bid();
    cluster.pass(200);
    cluster.lag(700);
    b.own(2);
    b.answer(theRequestAt(b), "receipt");
    assertThat(heard).containsExactly("receipt");
  }

  @Test
  void givesUpSoonInAnOutageButKeepsTheNewestBidsForTheNextOwner() {
    loseTheOwner();
    cluster.pass(4000);
    bid();
    cluster.pass(200);
    bid();
    cluster.pass(150);
    assertThat(heard).containsExactly("NO_QUORUM");
    b.own(2);
    cluster.pass(1500);
    b.answer(theRequestAt(b), "receipt");
    assertThat(heard).containsExactly("NO_QUORUM", "receipt");
  }

  @Test
  void saysNoQuorumWhenThereIsNoOwnerAndNoRoom() {
    loseTheOwner();
    bids(Calls.MAX_CALLS + 1);
    cluster.pass(0);
    assertThat(heard).containsExactly("NO_QUORUM");
  }

  @Test
  void holdsFewBidsInAnOutage() {
    loseTheOwner();
    cluster.pass(4000);
    bids(Calls.MAX_HELD_IN_OUTAGE + 10);
    b.own(2);
    assertThat(b.requests()).hasSize(Calls.MAX_HELD_IN_OUTAGE);
    assertThat(heard).hasSize(10).containsOnly("NO_QUORUM");
  }

  private void loseTheOwner() {
    bid();
    a.answer(theRequestAt(a), "first");
    heard.clear();
    a.fencingToken = 0;
    a.hangUp();
  }

  @Test
  void saysOutcomeUnknownWhenAForwardingWentUnanswered() {
    bid();
    theRequestAt(a);
    b.own(2);
    b.fencingToken = 0;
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

  private void bids(int count) {
    for (int i = 0; i < count; i++) {
      bid();
    }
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
  void boundsCallsByCountAndBytes() {
    for (int i = 0; i <= Calls.MAX_CALLS; i++) {
      router.query("sale", BID, this::hear);
    }
    router.command("sale", ByteString.copyFrom(new byte[(int) Calls.MAX_BYTES]), this::hear);
    assertThat(heard).isEmpty();
    assertThat(a.requests()).hasSize(Calls.MAX_CALLS);
    assertThat(heard).containsExactly("OVERLOADED", "OVERLOADED");
  }

  @Test
  void namesTheOwnerThatAnswered() {
    List<Outcome<ConfirmedOwner>> owners = new ArrayList<>();
    router.owner("sale", owners::add);
    b.own(7);
    b.answer(theRequestAt(b), "");
    assertThat(owners)
        .containsExactly(
            new Outcome.Done<>(new ConfirmedOwner(1, "b", "", 7, List.of("a", "b", "c"))));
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

  @Test
  void aSaleHasTheTimeOfItsOwnShard() {
    bid();
    a.clockError = 600_000;
    cluster.pass(1000);
    assertThat(router.serverTime("sale")).isEqualTo(FakeCluster.EPOCH + 601_000);
    assertThat(router.serverTime("other")).isEqualTo(FakeCluster.EPOCH + 1000);
  }

  @Test
  void aSalesTimeIsNeverBeforeThatOfAnAnswer() {
    bid();
    cluster.pass(500);
    long stamp = router.serverTime("sale") + 30;
    a.reply(
        theRequestAt(a), status(Reply.Status.OK).setFencingToken(a.fencingToken).setStamp(stamp));
    cluster.pass(0);
    assertThat(router.serverTime("sale")).isEqualTo(stamp);
    cluster.pass(100);
    assertThat(router.serverTime("sale")).isEqualTo(stamp + 70);
  }

  @Test
  void doesNotSayOverloadedOfAnOwnerThatHasFallenSilent() {
    bids(StateMachine.FIRST_CREDIT + WaitingCalls.ROOM);
    cluster.pass(0);
    a.silent = true;
    cluster.pass(Deadlines.MISSED_HEARTBEATS + 50);
    bid();
    cluster.pass(0);
    assertThat(heard).as("another may yet take over").isEmpty();
    cluster.pass(Deadlines.FAILOVER + 50);
    assertThat(heard)
        .hasSize(StateMachine.FIRST_CREDIT + WaitingCalls.ROOM + 1)
        .containsOnly("OUTCOME_UNKNOWN", "NO_QUORUM")
        .endsWith("NO_QUORUM");
  }

  @Test
  void aLaneThatReachesNoLedgerRefusesBidsPromptly() {
    router.bid("sale", BID, this::hear);
    theRequestAt(a);
    Stream.of(a, b, c).forEach(node -> node.silent = true);
    cluster.pass(LedgerLinks.CUT_OFF_MILLIS + 50);
    assertThat(heard).containsExactly("OUTCOME_UNKNOWN");

    router.bid("sale", BID, this::hear);
    cluster.pass(300);
    assertThat(heard).containsExactly("OUTCOME_UNKNOWN", "NO_QUORUM");
  }

  @Test
  void aLaneThatReachesOnlyAMinorityIsNotReadyAndRefusesBidsPromptly() {
    var ledgerList = LedgerList.newBuilder();
    cluster.replicas.forEach(name -> ledgerList.addNodes(FakeCluster.named(name)));
    a.say(Message.newBuilder().setLedgerList(ledgerList));
    router.bid("sale", BID, this::hear);
    theRequestAt(a);
    a.silent = true;
    cluster.pass(LedgerLinks.CUT_OFF_MILLIS + 50);
    assertThat(heard).as("a majority can elect an owner").isEmpty();
    assertThat(router.isConnected()).isTrue();

    b.silent = true;
    cluster.pass(LedgerLinks.CUT_OFF_MILLIS + 50);
    heard.clear();
    assertThat(router.isConnected()).isFalse();
    router.bid("sale", BID, this::hear);
    cluster.pass(300);
    assertThat(heard).containsExactly("NO_QUORUM");
  }

  private static final ByteString OF_FORMAT_4 =
      Command.newBuilder().setAdjust(Adjust.newBuilder().setPremium(0)).build().toByteString();

  @Test
  void sendsAnOlderOwnerNoCommandOfWhichItWouldSkipAPart() {
    a.releaseFormat = 3;
    router.command("sale", OF_FORMAT_4, this::hear);
    ByteString old =
        Command.newBuilder().setAdjust(Adjust.newBuilder().setLot("1")).build().toByteString();
    router.command("sale", old, this::hear);
    assertThat(theRequestAt(a).getCommand()).isEqualTo(old);
    assertThat(heard).containsExactly("UPGRADING");
  }

  @Test
  void sendsAnOlderOwnerNoQueryOfAKindThatItLacks() {
    a.releaseFormat = 5;
    for (var kind : List.of(Query.Kind.CONDITIONS, Query.Kind.FACETS, Query.Kind.WATCHLIST)) {
      router.query("sale", Query.newBuilder().setKind(kind).build().toByteString(), this::hear);
    }
    assertThat(theRequestAt(a).getQuery())
        .isEqualTo(Query.newBuilder().setKind(Query.Kind.WATCHLIST).build().toByteString());
    assertThat(heard).containsExactly("UPGRADING", "UPGRADING");
  }

  @Test
  void aNewCommandStaysInDoubtIfAnOlderOwnerSucceedsTheOneThatHadIt() {
    b.releaseFormat = 3;
    router.command("sale", OF_FORMAT_4, this::hear);
    theRequestAt(a);
    b.own(2);
    cluster.pass(500);
    assertThat(b.requests()).isEmpty();
    assertThat(heard).containsExactly("OUTCOME_UNKNOWN");
  }
}
