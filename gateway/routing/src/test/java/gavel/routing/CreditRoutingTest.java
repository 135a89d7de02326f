package gavel.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.ports.Deadlines;
import gavel.ports.StateMachine;
import gavel.protocol.wire.Credit;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CreditRoutingTest extends RouterFixture {
  CreditRoutingTest() {
    for (String sale : List.of("hot", "quiet")) {
      router.query(sale, ByteString.EMPTY, _ -> {});
      a.answer(theRequestAt(a), "");
    }
  }

  @Test
  void anOwnerThatGrantsNothingIsSentOneMoreForEachAnswer() {
    bids("hot", "ann", StateMachine.FIRST_CREDIT + 10);
    List<Request> sent = a.requests();
    assertThat(sent).hasSize(StateMachine.FIRST_CREDIT);
    a.answer(sent.getFirst(), "receipt");
    assertThat(a.requests()).hasSize(1);
  }

  @Test
  void aLargerGrantReleasesWhatWaits() {
    grant(2);
    bids("hot", "ann", 10);
    assertThat(a.requests()).hasSize(2);
    grant(7);
    assertThat(a.requests()).hasSize(5);
    assertThat(heard).isEmpty();
  }

  @Test
  void salesTakeTurnsAndSoDoTheCallersInEach() {
    grant(1);
    bids("hot", "ann", 4);
    bids("hot", "bob", 1);
    bids("quiet", "cat", 2);
    assertThat(answer(7)).containsExactly("ann0", "ann1", "cat0", "bob0", "cat1", "ann2", "ann3");
  }

  @Test
  void sharesTakeTurnsAndACrowdThatFillsTheQueueGetsNobodyElseRefused() {
    grant(1);
    for (int i = 0; i <= WaitingCalls.ROOM; i++) {
      String caller = "crowd" + i + "-";
      putOff(new Share("north", false)).run(() -> bids("hot", caller, 1));
    }
    putOff(new Share("north", true)).run(() -> bids("hot", "ann", 2));
    putOff(new Share("south", false)).run(() -> bids("quiet", "cat", 2));
    cluster.pass(0);
    assertThat(heard).isEmpty();
    assertThat(answer(7))
        .containsExactly("crowd0-0", "crowd1-0", "ann0", "cat0", "crowd2-0", "ann1", "cat1");
  }

  @Test
  void aCallerWhoseShareChangesDoesNotOvertakeThemselves() {
    grant(1);
    putOff(new Share("north", false)).run(() -> bids("hot", "ann", 3));
    putOff(new Share("north", true)).run(() -> bids("hot", "ann", 1));
    assertThat(answer(4)).containsExactly("ann0", "ann1", "ann2", "ann0");
  }

  @Test
  void oneHousesReadsLeaveRoomForAnothers() {
    Runnable read = () -> router.query("hot", ByteString.EMPTY, this::hear);
    Intake.Deferral crowd = putOff(new Share("north", false));
    for (int i = 0; i < Calls.MAX_CALLS; i++) {
      crowd.run(read);
    }
    putOff(new Share("south", false)).run(read);
    assertThat(a.requests()).hasSize(Calls.MAX_CALLS / 2 + 1);
  }

  /** Answers so many requests one by one, and returns them. */
  private List<String> answer(int count) {
    List<String> order = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      Request request = theRequestAt(a);
      order.add(request.getCommand().toStringUtf8());
      a.answer(request, "receipt");
    }
    return order;
  }

  @Test
  void aCallerWhoFillsTheQueueIsRefusedAtOnceAndOthersAreNot() {
    grant(1);
    bids("hot", "ann", 1 + WaitingCalls.ROOM + 3);
    bids("hot", "bob", 5);
    cluster.pass(0);
    assertThat(heard).hasSize(3).containsOnly("OVERLOADED");
  }

  @Test
  void aCallerIsHeldToAShareOnlyOnceTheQueueIsFull() {
    grant(1);
    int crowd = WaitingCalls.ROOM - 100;
    for (int i = 0; i <= crowd; i++) {
      bids("hot", "bidder" + i, 1);
    }
    bids("hot", "ann", 100);
    cluster.pass(0);
    assertThat(heard).isEmpty();
    bids("hot", "ann", 1);
    cluster.pass(0);
    assertThat(heard).containsExactly("OVERLOADED");

    a.answer(theRequestAt(a), "receipt");
    bids("hot", "ann", 1);
    cluster.pass(0);
    assertThat(heard).containsExactly("OVERLOADED", "receipt");
  }

  @Test
  void whatWaitsTooLongIsRefusedUnsent() {
    grant(1);
    bids("hot", "ann", 3);
    Request sent = theRequestAt(a);
    cluster.pass(Deadlines.QUEUE + 50);
    a.answer(sent, "receipt");
    assertThat(heard).containsExactly("OVERLOADED", "OVERLOADED", "receipt");
    assertThat(a.requests()).isEmpty();
  }

  @Test
  void aCommandThatHasWaitedSaysHowLongItHasLeft() {
    grant(1);
    bids("hot", "ann", 2);
    Request first = theRequestAt(a);
    assertThat(first.hasTimeoutMs()).isFalse();
    cluster.pass(1000);
    a.answer(first, "receipt");
    assertThat(theRequestAt(a).getTimeoutMs()).isEqualTo(Deadlines.CALL - 1000);
  }

  @Test
  void aNewOwnerGetsEverythingInOrderWhateverTheOldOneGranted() {
    grant(1);
    bids("hot", "ann", 3);
    theRequestAt(a);
    b.own(2);
    assertThat(b.requests())
        .extracting(request -> request.getCommand().toStringUtf8())
        .containsExactly("ann0", "ann1", "ann2");
  }

  @Test
  void theLedgersAreNotBlamedForTimeThatTheLaneUsedUp() {
    Intake.Deferral input = router.intake().defer(null);
    cluster.pass(1500);
    input.run(() -> router.query("hot", ByteString.EMPTY, this::hear));
    theRequestAt(a);
    cluster.pass(Deadlines.CALL - 1500 + 50);
    assertThat(heard).containsExactly("OVERLOADED");
  }

  @Test
  void aLaneWithNoTimeSaysNoQuorumOnlyOnceTheOwnerHasBeenGoneForLongerThanAFailover() {
    a.silent = true;
    cluster.pass(Deadlines.STALE);
    assertThat(router.whyNoTime("hot")).isEqualTo(Failure.OVERLOADED);
    cluster.pass(100);
    assertThat(router.whyNoTime("hot")).isEqualTo(Failure.NO_QUORUM);
    b.own(2);
    assertThat(router.whyNoTime("hot")).isEqualTo(Failure.OVERLOADED);
  }

  @Test
  void aDeadlineCountsTheTimeThatTheSocketWentUnread() {
    Intake.Deferral unread = router.intake().defer(null);
    cluster.pass(1000);
    router.intake().defer(unread).run(() -> bids("hot", "ann", 1));
    cluster.pass(Deadlines.CALL - 1000 + 50);
    assertThat(heard).containsExactly("OUTCOME_UNKNOWN");
  }

  @Test
  void aDeadlineCountsTheWaitForAHandshake() {
    record Waited(long openedAt, long acceptedAt, long quietFor, long waitedAtDoor)
        implements Intake.Connection {}
    router.intake().swapConnection(new Waited(0, 0, 0, 1000));
    bids("hot", "ann", 1);
    cluster.pass(Deadlines.CALL - 1000 - 50);
    assertThat(heard).isEmpty();
    cluster.pass(100);
    assertThat(heard).containsExactly("OUTCOME_UNKNOWN");
  }

  @Test
  void aRequestThatWasPutOffPastItsDeadlineStillHasTimeToBeDecided() {
    Intake.Deferral input = router.intake().defer(null);
    cluster.pass(Deadlines.CALL);
    input.run(() -> bids("hot", "ann", 1));
    cluster.pass(500);
    a.answer(theRequestAt(a), "receipt");
    assertThat(heard).containsExactly("receipt");
  }

  private void grant(int commands) {
    var credit = Credit.newBuilder().setShard(1).setFencingToken(1).setCommands(commands);
    a.say(Message.newBuilder().setCredit(credit));
  }

  private void bids(String sale, String caller, int count) {
    for (int i = 0; i < count; i++) {
      router.bid(sale, caller, ByteString.copyFromUtf8(caller + i), this::hear);
    }
  }
}
