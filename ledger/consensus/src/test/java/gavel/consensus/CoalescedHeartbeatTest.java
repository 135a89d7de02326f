package gavel.consensus;

import static gavel.consensus.Machine.ELECTION_TICKS;
import static gavel.consensus.Machine.HEARTBEAT_TICKS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test begins with a group that has gone quiet. */
class CoalescedHeartbeatTest {
  private final Group group = Group.of("ABC");

  @BeforeEach
  void goQuiet() {
    group.coalescing = true;
    group.run(ELECTION_TICKS);
    int sent = group.packetsSent;

    group.run(5 * ELECTION_TICKS);

    assertThat(group.packetsSent).as("messages other than coalesced heartbeats").isEqualTo(sent);
    assertThat(group.raft(group.leaders()).peers()).allMatch(PeerStatus::active);
  }

  @Test
  void aSilentLeaderIsReplacedInOneTimeout() {
    group.machine("A").crash();

    assertThat(group.await(() -> group.leaders().equals("B")))
        .isBetween(ELECTION_TICKS - HEARTBEAT_TICKS, ELECTION_TICKS);
  }

  @Test
  void aDeadLeadersLastHeartbeatDoesNotLoseThePreVoteThatOvertookIt() {
    Raft dead = group.raft("A");
    group.machine("A").crash();
    group.raft("B").peerLost("A");
    group.settle();

    group.raft("C").takeCoalesced("A", dead.term(), dead.incarnation());
    group.raft("C").peerLost("A");
    group.settle();

    assertThat(group.leaders()).isEqualTo("B");
  }

  @Test
  void followersLearnOfACommitBeforeTheGroupGoesQuietAgain() {
    group.propose("A", "bid");

    assertThat(group.await(group::isLevel)).isLessThanOrEqualTo(HEARTBEAT_TICKS);
    goQuiet();
  }

  @Test
  void theyConfirmNoReadAndALostRoundIsRepeated() {
    group.delayed = packet -> !packet.isCoalesced();
    long read = group.read("A");
    group.run(ELECTION_TICKS);
    assertThat(group.history.answeredReads()).doesNotContain(read);

    loseWhatWasDelayed();
    group.run(HEARTBEAT_TICKS);

    assertThat(group.history.answeredReads()).contains(read);
  }

  @Test
  void aNomineeIsNamedUntilEachFollowerHasHeard() {
    group.delayed = packet -> !packet.isCoalesced();
    group.raft("A").nominate("C");
    group.run(ELECTION_TICKS);
    loseWhatWasDelayed();
    goQuiet();

    group.machine("A").crash();
    group.await(() -> !group.leaders().isEmpty());

    assertThat(group.leaders()).isEqualTo("C");
  }

  @Test
  void aFollowerThatRebootsUnnoticedIsReadmitted() {
    group.machine("B").crash();
    group.reboot("C");
    group.machine("B").start();

    group.await(group::isLevel);

    goQuiet();
    assertThat(group.history.elections()).isOne();
  }

  @Test
  void aFollowerThatAloneSawItsLinkBreakIsWonBack() {
    group.raft("B").peerLost("A");

    assertThat(group.await(() -> "A".equals(group.raft("B").leader())))
        .isLessThanOrEqualTo(3 * HEARTBEAT_TICKS);
  }

  @Test
  void aLeaderThatCannotHearResigns() {
    group.cutOneWay("BC", "A");

    assertThat(group.await(() -> group.leaders().equals("B"))).isLessThanOrEqualTo(ELECTION_TICKS);
  }

  @Test
  void aFollowerThatCannotHearSoonStopsCounting() {
    group.cutOneWay("A", "C");

    group.run(ELECTION_TICKS + HEARTBEAT_TICKS);

    assertThat(group.raft("A").peers()).extracting(PeerStatus::active).containsExactly(true, false);
  }

  private void loseWhatWasDelayed() {
    group.network.clear();
    group.delayed = _ -> false;
  }
}
