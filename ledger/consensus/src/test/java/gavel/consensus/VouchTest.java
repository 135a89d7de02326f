package gavel.consensus;

import static gavel.consensus.Machine.ELECTION_TICKS;
import static gavel.consensus.Machine.HEARTBEAT_TICKS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.raft.RaftMessage;
import gavel.protocol.raft.Waiver;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A and B hold a bid that C lacks, and then an operator says that some disks are lost. */
class VouchTest {
  private static final long TERM = 1000;

  private final Group group = Group.of("ABC");

  VouchTest() {
    group.cut("AB", "C");
    group.propose("A", "bid");
  }

  @Test
  void itRecoversFromAllThatAreNotLost() {
    loseAInAPowerCut();

    // C alone is vouched for first, and still ends up with B's log.
    assertThat(group.raft("C").vouch(lost("A"))).isTrue();
    group.await(() -> group.raft("C").proven());
    assertThat(group.raft("C").lastIndex()).isEqualTo(group.raft("B").lastIndex());
    group.raft("B").vouch(lost("A"));

    assertRecoversWith("bid");
    assertThat(group.raft("B").vouch(lost("A"))).isFalse();
  }

  @Test
  void itWaitsForAMemberThatIsCutOff() {
    empty("A");
    group.raft("A").found(Group.names("ABC"));
    group.reboot("C");
    group.heal();
    group.cut("B", "AC");

    vouchForAWhile(lost("A"));

    assertThat(group.leaders()).isEmpty();
    assertThat(group.raft("C").awaited()).containsExactly("B");
    group.heal();
    assertRecoversWith("bid");
  }

  /** C and A's replacement would be a quorum that remembers the group. */
  @Test
  void itExcusesNoOtherMembersSilence() {
    group.machine("A").rollBack(group.machine("A").savesOnDisk());
    group.reboot("ABC");
    group.heal();
    group.cut("B", "AC");

    vouchForAWhile(lost("A"));

    assertThat(group.running()).noneMatch(machine -> machine.raft().proven());
  }

  @Test
  void itWaitsForAHolderThatNoLogWithinReachNames() {
    Raft leader = group.raft("A");
    group.add("D");
    group.cut("C", "D");
    group.await(() -> leader.addLearner("D") == ChangeStatus.STARTED);
    group.await(() -> group.raft("D").lastIndex() == leader.lastIndex());
    empty("AB");
    group.reboot("D");
    group.heal();
    group.cut("D", "ABC");
    Waiver waiver = lost("AB").toBuilder().addHolders("D").build();

    vouchForAWhile(waiver);

    assertThat(group.leaders()).isEmpty();
    group.heal();
    vouchForAWhile(waiver);
    assertRecoversWith("bid");
  }

  @Test
  void aSecondEmptyDiskMustBeNamedToo() {
    empty("AB");
    group.heal();

    vouchForAWhile(lost("A"));

    assertThat(group.raft("A").proven()).isFalse();
    assertThat(group.raft("B").proven()).isFalse();
  }

  @Test
  void theNextLeaderOutranksTermsThatOnlyLostDisksKnew() {
    for (String successor : Group.names("BABA")) {
      group.raft(group.leaders()).transfer(successor);
      group.await(
          () -> group.leaders().equals(successor) && group.raft(successor).hasCommittedInTerm());
    }
    assertThat(group.raft("A").term()).isEqualTo(group.raft("C").term() + 4);
    empty("AB");
    group.history.forgetCommits();
    group.heal();

    vouchForAWhile(lost("AB"));

    assertThat(group.isLevel()).isTrue();
    assertThat(group.raft(group.leaders()).term()).isGreaterThan(TERM);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLostDiskThatReturnsAcknowledgesNothingThatConflictsWithItsCommits(boolean compacted) {
    for (int i = 0; i < 20; i++) {
      group.propose("A", "lost");
    }
    group.run(HEARTBEAT_TICKS);
    Raft lostOne = group.raft("B");
    if (compacted) {
      lostOne.compact(lostOne.appliedIndex());
    }
    empty("A");
    group.reboot("C");
    group.history.forgetCommits();
    group.history.ignore("B");
    group.heal();
    group.cut("B", "AC");
    for (int timeout = 0; timeout < 10; timeout++) {
      Group.names("AC").forEach(name -> group.raft(name).vouch(lost("AB")));
      group.run(ELECTION_TICKS);
    }
    String leader = group.leaders();
    long held = lostOne.lastIndex();

    group.heal();
    group.cut(leader, leader.equals("A") ? "C" : "A");
    long index = group.propose(leader, "new");
    group.run(ELECTION_TICKS / 2);

    assertThat(group.raft(leader).commitIndex()).isLessThan(index);
    RaftMessage snapshot = group.raft(leader).snapshotMessage();
    assertThat(lostOne.contradicts(snapshot)).isTrue();
    assertThat(lostOne.install(leader, snapshot)).isFalse();
    lostOne.step(leader, snapshot.toBuilder().setRemoval(snapshot.getSnapshot()).build());
    assertThat(lostOne.lastIndex()).isEqualTo(held);
    // Nor may its longer history replace the new one.
    assertThat(group.raft(leader).install("B", lostOne.snapshotMessage())).isFalse();
  }

  @Test
  void aWordThatIsNotRepeatedLapses() {
    loseAInAPowerCut();
    group.cut("B", "C");
    group.running().forEach(machine -> machine.raft().vouch(lost("A")));
    group.run(30 * ELECTION_TICKS);

    group.heal();
    group.run(5 * ELECTION_TICKS);

    assertThat(group.running()).noneMatch(machine -> machine.raft().proven());
  }

  private static Waiver lost(String names) {
    return Waiver.newBuilder().addAllLost(Group.names(names)).setTerm(TERM).build();
  }

  private void loseAInAPowerCut() {
    group.machine("A").wipe();
    group.reboot("BC");
    group.heal();
    group.run(5 * ELECTION_TICKS);
    assertThat(group.leaders()).isEmpty();
  }

  private void vouchForAWhile(Waiver waiver) {
    for (int timeout = 0; timeout < 10; timeout++) {
      group.running().forEach(machine -> machine.raft().vouch(waiver));
      group.run(ELECTION_TICKS);
    }
  }

  private void empty(String names) {
    Group.names(names).forEach(name -> group.machine(name).wipe());
    group.reboot(names);
  }

  private void assertRecoversWith(String command) {
    group.await(group::isLevel);
    group.propose(group.leaders(), "next");
    assertThat(group.history.commands()).containsSubsequence(command, "next");
  }
}
