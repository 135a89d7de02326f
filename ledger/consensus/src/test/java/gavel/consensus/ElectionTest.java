package gavel.consensus;

import static gavel.consensus.Machine.ELECTION_TICKS;
import static gavel.consensus.Machine.HEARTBEAT_TICKS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.consensus.Group.Packet;
import gavel.protocol.raft.RaftMessage;
import gavel.protocol.raft.Signal;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ElectionTest {
  private final Group group = Group.of("ABC");

  @Test
  void aSilentLeaderIsReplacedInOneTimeoutAndOneTerm() {
    long term = group.raft("A").term();
    group.machine("A").crash();

    int ticks = group.await(() -> group.leaders().equals("B"));

    assertThat(ticks).isBetween(ELECTION_TICKS - HEARTBEAT_TICKS, ELECTION_TICKS);
    assertThat(group.raft("B").term()).isEqualTo(term + 1);
    assertThat(group.raft("B").ledByTransfer()).isFalse();
  }

  @Test
  void theNominatedSuccessorStandsFirst() {
    long term = group.raft("A").term();
    group.raft("A").nominate("C");
    group.run(HEARTBEAT_TICKS);
    group.machine("A").crash();

    int ticks = group.await(() -> group.leaders().equals("C"));

    assertThat(ticks).isBetween(ELECTION_TICKS - HEARTBEAT_TICKS, ELECTION_TICKS);
    assertThat(group.raft("C").term()).isEqualTo(term + 1);
  }

  @Test
  void brokenLinksReplaceAKilledLeaderWithoutATick() {
    group.machine("A").crash();

    group.raft("B").peerLost("A");
    group.settle();
    assertThat(group.leaders()).as("C still believes in A").isEmpty();
    group.raft("C").peerLost("A");
    group.settle();

    assertThat(group.leaders()).isEqualTo("B");
  }

  @Test
  void announcedSilenceDeposesNobodyUntilItOverruns() {
    announceBusy(5 * ELECTION_TICKS);
    group.cut("A", "BC");

    group.run(5 * ELECTION_TICKS - 1);
    assertThat(group.leaders()).isEqualTo("A");
    group.run(ELECTION_TICKS + 1);
    assertThat(group.leaders()).isEqualTo("B");
  }

  @Test
  void aLeaderKilledWhileBusyIsReplacedWithoutATick() {
    announceBusy(5 * ELECTION_TICKS);
    group.machine("A").crash();

    group.raft("B").peerLost("A");
    group.raft("C").peerLost("A");
    group.settle();

    assertThat(group.leaders()).isEqualTo("B");
  }

  private void announceBusy(int ticks) {
    for (String member : Group.names("ABC")) {
      group.raft(member).step("A", RaftMessage.newBuilder().setBusyTicks(ticks).build());
    }
  }

  @Test
  void theLongerLogStandsOutOfTurn() {
    group.cut("A", "B");
    group.propose("A", "bid");
    group.machine("A").crash();

    group.raft("B").peerLost("A");
    group.raft("C").peerLost("A");
    group.settle();

    assertThat(group.leaders()).isEqualTo("C");
  }

  @Test
  void oneBrokenLinkDeposesNobody() {
    long term = group.raft("A").term();
    group.cut("A", "B");
    group.raft("B").peerLost("A");
    group.run(5 * ELECTION_TICKS);
    group.heal();
    group.await(group::isLevel);

    assertThat(group.leaders()).isEqualTo("A");
    assertThat(group.raft("B").term()).isEqualTo(term);
  }

  @Test
  void healingAPartitionCausesNoSecondElection() {
    group.cut("A", "BC");
    group.run(5 * ELECTION_TICKS);
    assertThat(group.leaders()).isEqualTo("B");
    long term = group.raft("B").term();

    group.heal();
    group.run(5 * ELECTION_TICKS);

    assertThat(group.raft("A").leader()).isEqualTo("B");
    assertThat(group.raft("A").term()).isEqualTo(term);
  }

  @Test
  void aLeaderThatCanSendButNotHearLosesItsPlaceForGood() {
    group.cutOneWay("BC", "A");

    assertThat(group.await(() -> group.leaders().equals("B"))).isLessThanOrEqualTo(ELECTION_TICKS);
    group.run(5 * ELECTION_TICKS);

    assertThat(group.leaders()).isEqualTo("B");
    assertThat(group.history.elections()).isEqualTo(2);
  }

  @Test
  void aLeaderWithAStalledDiskResignsAndDoesNotStand() {
    group.slowDisks = "A";
    group.propose("A", "bid");
    group.raft("A").setStalled(true);
    group.settle();
    assertThat(group.leaders()).isEqualTo("B");

    group.machine("B").crash();
    group.run(3 * ELECTION_TICKS);

    assertThat(group.raft("A").role()).isEqualTo(RaftRole.FOLLOWER);
    assertThat(group.history.commands()).containsExactly("bid");
  }

  @Test
  void aSplitVoteIsRetriedByOneSideWithinAHeartbeat() {
    group.machine("A").crash();
    standTogether(group, "BC");

    group.delayed = _ -> false;

    assertThat(group.await(() -> group.leaders().equals("B"))).isEqualTo(HEARTBEAT_TICKS);
  }

  @Test
  void aSplitVoteAmongABareQuorumDoesNotCostASecondTimeout() {
    Group five = twoOfFiveLost();
    standTogether(five, "CD");
    five.delayed = packet -> packet.between("C", "E");
    five.settle();
    assertThat(five.leaders()).as("E has voted for the weaker").isEmpty();

    five.delayed = _ -> false;

    assertThat(five.await(() -> five.leaders().equals("C"))).isLessThan(5 * HEARTBEAT_TICKS);
  }

  @Test
  void twoWhoWaitForTheSameLastPreVoteDoNotSplitTheVote() {
    Group five = twoOfFiveLost();
    long term = five.raft("C").term();
    five.run(ELECTION_TICKS + 2 * HEARTBEAT_TICKS, "CD");
    five.delayed = packet -> packet.between("CD", "E");
    five.run(HEARTBEAT_TICKS, "CD");
    five.raft("E").peerLost("A");

    five.delayed = _ -> false;
    five.settle();

    assertThat(five.leaders()).isEqualTo("C");
    assertThat(five.raft("C").term()).isEqualTo(term + 1);
  }

  @Test
  void aStrongerCandidateThatCannotHearDelaysTheOthersOnlyOnce() {
    Group five = Group.of("ABCDE");
    five.machine("A").crash();
    five.cutOneWay("CDE", "B");

    assertThat(five.await(() -> five.leaders().equals("C"))).isLessThan(2 * ELECTION_TICKS);
  }

  @Test
  void aCandidateThatIsKilledBeforeItWinsIsNotWaitedFor() {
    Group five = Group.of("ABCDE");
    five.machine("A").crash();
    five.delayed = packet -> packet.to().equals("B") && five.raft("B").role() == RaftRole.CANDIDATE;
    five.running().forEach(machine -> machine.raft().peerLost("A"));
    five.settle();
    assertThat(five.raft("C").term()).isEqualTo(five.raft("B").term());
    assertThat(five.raft("B").role()).isEqualTo(RaftRole.CANDIDATE);

    five.delayed = _ -> false;
    five.machine("B").crash();
    five.running().forEach(machine -> machine.raft().peerLost("B"));

    assertThat(five.await(() -> five.leaders().equals("C"))).isLessThanOrEqualTo(HEARTBEAT_TICKS);
  }

  static Group twoOfFiveLost() {
    Group five = Group.of("ABCDE");
    five.machine("A").crash();
    five.machine("B").crash();
    return five;
  }

  /** Both call a vote in the same term, and their requests are still on the way. */
  private static void standTogether(Group group, String rivals) {
    group.delayed = packet -> isVote(packet.message()) || packet.between("CD", "E");
    Group.names(rivals).forEach(rival -> takeOver(group.raft(rival)));
    group.settle();
    assertThat(Group.names(rivals)).allMatch(name -> group.raft(name).role() == RaftRole.CANDIDATE);
  }

  @Test
  void aHigherTermInAPreVoteRefusalIsAdopted() {
    // B has the higher term and C the longer log, so C must learn the term from B's refusal.
    group.delayed = packet -> packet.message().hasTakeOver();
    group.raft("A").transfer("B");
    group.settle();
    Packet takeOver = group.network.removeFirst();
    group.network.clear();
    group.delayed = _ -> false;
    group.cutOneWay("A", "B");
    group.run(ELECTION_TICKS, "AC");
    group.propose("A", "bid");
    group.machine("A").crash();
    group.cut("B", "C");
    group.raft("B").step("A", takeOver.message());
    group.run(2 * ELECTION_TICKS);
    assertThat(group.raft("B").term()).isGreaterThan(group.raft("C").term());

    group.heal();
    group.await(group::isLevel);

    assertThat(group.leaders()).isEqualTo("C");
    assertThat(group.history.commands()).containsExactly("bid");
  }

  @Test
  void aTransferFinishesWhatWasProposedAndRefusesMore() {
    group.raft("A").propose(ByteString.copyFromUtf8("bid"));

    assertThat(group.raft("A").transfer("C")).isEqualTo(ChangeStatus.STARTED);
    assertThat(group.propose("A", "too late")).isZero();

    assertThat(group.leaders()).isEqualTo("C");
    assertThat(group.raft("C").ledByTransfer()).isTrue();
    assertThat(group.history.commands()).containsExactly("bid");
  }

  @Test
  void aTransferToADeadReplicaIsGivenUp() {
    group.machine("C").crash();
    group.raft("A").transfer("C");
    assertThat(group.raft("A").remove("C")).isEqualTo(ChangeStatus.BUSY);

    group.run(ELECTION_TICKS);

    assertThat(group.raft("A").canPropose()).isTrue();
    assertThat(group.raft("A").transfer("C")).isEqualTo(ChangeStatus.NOT_READY);
    assertThat(group.raft("A").remove("C")).isEqualTo(ChangeStatus.STARTED);
    assertThat(group.raft("A").transfer("C")).isEqualTo(ChangeStatus.INVALID);
  }

  @Test
  void aLoneVoterLeadsAtOnceAndSurvivesAPowerCut() {
    Group lone = new Group("A", new SplittableRandom(1));
    assertThat(lone.await(lone::isLevel)).isLessThanOrEqualTo(2);
    long index = lone.propose("A", "bid");

    lone.machine("A").powerOff();
    lone.machine("A").start();
    lone.raft("A").orient(Machine.ASKED.toBuilder().setMayBeAlone(true).build());

    assertThat(lone.await(lone::isLevel)).isLessThanOrEqualTo(2);
    assertThat(lone.raft("A").appliedIndex()).isEqualTo(index + 1);
  }

  static void takeOver(Raft raft) {
    var order = RaftMessage.newBuilder().setTakeOver(Signal.getDefaultInstance());
    raft.step("A", order.setTerm(raft.term()).build());
  }

  static boolean isVote(RaftMessage message) {
    return message.hasVoteRequest() && !message.getVoteRequest().getPreVote();
  }
}
