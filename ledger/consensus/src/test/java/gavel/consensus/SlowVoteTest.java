package gavel.consensus;

import static gavel.consensus.ElectionTest.isVote;
import static gavel.consensus.ElectionTest.takeOver;
import static gavel.consensus.ElectionTest.twoOfFiveLost;
import static gavel.consensus.Machine.ELECTION_TICKS;
import static gavel.consensus.Machine.HEARTBEAT_TICKS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.consensus.Group.Packet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Elections in which a vote is slow to reach its disk. */
class SlowVoteTest {
  private final Group group = Group.of("ABC");

  @Test
  void aVoteLeavesOnlyOnceItIsSynced() {
    group.machine("A").crash();
    group.slowDisks = "C";
    group.run(ELECTION_TICKS);
    assertThat(group.raft("B").role()).isEqualTo(RaftRole.CANDIDATE);

    group.slowDisks = "";
    group.settle();

    assertThat(group.leaders()).isEqualTo("B");
  }

  @Test
  void aCandidateWhoseSyncOutlastsTheTimeoutStillWins() {
    long term = group.raft("A").term();
    group.machine("A").crash();
    group.slowDisks = "B";
    group.raft("C").peerLost("A");
    group.run(5 * ELECTION_TICKS, "B");

    group.slowDisks = "";
    group.settle();

    assertThat(group.leaders()).isEqualTo("B");
    assertThat(group.raft("B").term()).isEqualTo(term + 1);
  }

  @Test
  void aVoteWhoseSyncOutlastsTheTimeoutStillCounts() {
    long term = group.raft("A").term();
    group.machine("A").crash();
    group.slowDisks = "C";
    group.run(6 * ELECTION_TICKS);

    group.slowDisks = "";
    group.settle();

    assertThat(group.leaders()).isEqualTo("B");
    assertThat(group.raft("B").term()).isEqualTo(term + 1);
  }

  @Test
  void aCandidateKeepsATermWhoseLastVoteIsBeingSynced() {
    Group five = splitVoteThatAwaitsADisk();
    long term = five.raft("B").term();
    five.run(6 * ELECTION_TICKS);

    five.slowDisks = "";
    five.settle();

    assertThat(five.leaders()).isEqualTo("B");
    assertThat(five.raft("B").term()).isEqualTo(term);
  }

  @Test
  void aVoteThatIsNeverSyncedIsGivenUp() {
    Group five = splitVoteThatAwaitsADisk();

    assertThat(five.await(() -> !five.leaders().isEmpty())).isLessThan(22 * ELECTION_TICKS);
  }

  @Test
  void aVoteIsNotAwaitedFromADiskThatTheOthersCanDoWithout() {
    Group five = splitVoteThatAwaitsADisk();

    five.raft("E").setStalled(true);

    assertThat(five.await(() -> !five.leaders().isEmpty())).isLessThan(ELECTION_TICKS);
  }

  /** B and C stand in one term. D has voted for B, and E's vote for B is not yet synced. */
  private static Group splitVoteThatAwaitsADisk() {
    Group five = Group.of("ABCDE");
    five.machine("A").crash();
    five.slowDisks = "CE";
    takeOver(five.raft("B"));
    takeOver(five.raft("C"));
    five.run(HEARTBEAT_TICKS);
    five.slowDisks = "E";
    return five;
  }

  @Test
  void aCandidateWhoseOwnVoteStallsItsDiskStillCountsTheOthers() {
    long term = group.raft("A").term();
    group.machine("A").crash();
    group.slowDisks = "B";
    takeOver(group.raft("B"));
    group.raft("B").setStalled(true);
    group.run(ELECTION_TICKS, "B");

    group.raft("B").setStalled(false);
    group.slowDisks = "";
    group.settle();

    assertThat(group.leaders()).isEqualTo("B");
    assertThat(group.raft("B").term()).isEqualTo(term + 1);
  }

  @Test
  void aLateVoteAndAPreVoteMakeNoQuorum() {
    Group five = twoOfFiveLost();
    five.raft("E").peerLost("A");
    five.slowDisks = "D";
    five.delayed = packet -> isVote(packet.message()) && packet.to().equals("E");
    takeOver(five.raft("C"));
    five.run(6 * ELECTION_TICKS, "C");

    five.slowDisks = "";
    five.settle();

    assertThat(five.leaders()).isEmpty();
  }

  @Test
  void aLateVoteDoesNotCountInTheNextTerm() {
    Group five = twoOfFiveLost();
    Raft candidate = five.raft("C");
    five.delayed =
        packet -> packet.message().hasVoteReply() && !packet.message().getVoteReply().getPreVote();
    takeOver(candidate);
    five.settle();
    List<Packet> votes = List.copyOf(five.network);
    assertThat(votes).hasSize(2);
    long term = candidate.term();
    for (int tick = 0; tick < 20 * ELECTION_TICKS && candidate.term() == term; tick++) {
      five.run(1, "C");
    }
    assertThat(candidate.term()).isEqualTo(term + 1);
    assertThat(candidate.role()).isEqualTo(RaftRole.CANDIDATE);

    votes.forEach(five::deliver);

    assertThat(five.leaders()).isEmpty();
  }

  @Test
  void aSlowVoterSyncsOnceAndBacksItsCandidateMeanwhile() {
    group.machine("A").crash();
    group.slowDisks = "C";

    group.run(6 * ELECTION_TICKS);

    assertThat(group.machine("C").savesUnsynced()).isOne();
    assertThat(group.raft("C").role()).isEqualTo(RaftRole.FOLLOWER);
  }

  @Test
  void aRivalWhoseSyncOutlastsTheWaitForItIsNotOpposed() {
    long term = group.raft("A").term();
    group.machine("A").crash();
    group.running().forEach(machine -> machine.raft().peerLost("A"));
    group.delayed = packet -> packet.message().hasVoteReply();
    group.run(HEARTBEAT_TICKS);
    group.slowDisks = "B";
    group.delayed = _ -> false;
    group.run(5 * ELECTION_TICKS);

    group.slowDisks = "";
    group.settle();

    assertThat(group.leaders()).isEqualTo("B");
    assertThat(group.raft("B").term()).isEqualTo(term + 1);
  }
}
