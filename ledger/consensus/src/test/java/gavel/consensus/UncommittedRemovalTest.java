package gavel.consensus;

import static gavel.consensus.Machine.ELECTION_TICKS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.consensus.Group.Packet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** D is replacing C, which may hold a forgotten vote until its removal has committed. */
class UncommittedRemovalTest {
  @Test
  void aSurveyAsksAMemberWhoseRemovalHasYetToCommit() {
    Group group = replacingC();

    // A logs the removal of C, and reaches nobody. C stands, and gets the vote of B.
    group.cut("A", "BCD");
    assertThat(group.raft("A").remove("C")).isEqualTo(ChangeStatus.STARTED);
    group.raft("B").peerLost("A");
    group.raft("D").peerLost("A");
    group.network.clear();
    group.delayed = packet -> isRealVoteRequest(packet) && packet.between("C", "D");
    group.run(2 * ELECTION_TICKS, "C");
    assertThat(group.raft("B").term()).isEqualTo(2);
    assertThat(group.raft("D").term()).isEqualTo(1);

    // C is paused. B loses its disk, and is proven by A and D, which know nothing of term 2.
    group.heal();
    group.cutOneWay("AB", "C");
    group.delayed =
        packet ->
            packet.between("C", "ABD")
                || packet.between("D", "C")
                || (packet.between("AB", "D") && !packet.message().hasSurvey());
    group.machine("A").crash();
    group.machine("A").start();
    group.machine("B").wipe();
    group.machine("B").start();
    group.raft("B").found(Group.names("ABC"));
    group.run(ELECTION_TICKS / 2, "B");

    // A and B go on. Then the late request reaches D.
    group.cut("AB", "D");
    group.run(4 * ELECTION_TICKS, "AB");
    if (!group.leaders().isEmpty()) {
      group.propose(group.leaders(), "bid");
    }
    group.cut("AB", "C");
    group.delayed = _ -> false;
    group.settle();

    assertThat(group.leaders()).hasSizeLessThan(2);
  }

  /** No disk shows that the removal has committed, and all but {@code behind} have it. */
  @ParameterizedTest
  @ValueSource(strings = {"", "D"})
  void aPowerCutDoesNotWaitForADeadVoterThatNobodyWouldElect(String behind) {
    Group group = replacingC();
    group.machine("C").crash();
    group.cutOneWay("BD", "A");
    group.cutOneWay("A", behind);
    assertThat(group.raft("A").remove("C")).isEqualTo(ChangeStatus.STARTED);
    group.settle();
    assertThat(group.raft("B").membership().getVotersList()).containsExactly("A", "B", "D");
    assertThat(group.raft("A").committedMembership().getVotersList()).contains("C");

    group.reboot("ABD");
    group.heal();

    group.await(() -> !group.leaders().isEmpty());
    assertThat(group.raft(group.leaders()).membership().getVotersList()).doesNotContain("C");
  }

  @Test
  void oneDiskThatShowsTheCommitIsEnough() {
    Group group = Group.of("ABC");
    group.machine("C").crash();
    group.cutOneWay("B", "A");
    assertThat(group.raft("A").remove("C")).isEqualTo(ChangeStatus.STARTED);
    group.settle();
    int saves = group.machine("B").savesOnDisk();
    group.heal();
    group.await(group::isLevel);
    group.machine("A").checkpoint();
    group.settle();

    group.machine("B").rollBack(saves);
    group.machine("B").start();
    group.reboot("A");
    assertThat(group.raft("A").committedMembership().getVotersList()).doesNotContain("C");
    assertThat(group.raft("B").committedMembership().getVotersList()).contains("C");
    assertThat(group.raft("B").lastIndex()).isEqualTo(group.raft("A").lastIndex());

    group.await(() -> !group.leaders().isEmpty());
  }

  @Test
  void aRemovalsCommitIsSyncedThoughNoEntryFollows() {
    Group group = Group.of("ABC");
    group.machine("C").crash();
    assertThat(group.raft("A").remove("C")).isEqualTo(ChangeStatus.STARTED);
    group.await(group::isLevel);

    for (Machine machine : group.running()) {
      // What it has applied since its last sync is lost too.
      machine.rollBack(machine.savesOnDisk());
      machine.start();
    }

    group.await(() -> !group.leaders().isEmpty());
  }

  private static Group replacingC() {
    Group group = Group.of("ABC");
    group.add("D");
    group.await(() -> group.raft("A").addLearner("D") == ChangeStatus.STARTED);
    group.await(() -> group.raft("A").promote("D", "C") == ChangeStatus.STARTED);
    group.await(group::isLevel);
    return group;
  }

  private static boolean isRealVoteRequest(Packet packet) {
    return packet.message().hasVoteRequest() && !packet.message().getVoteRequest().getPreVote();
  }
}
