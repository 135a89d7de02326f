package gavel.consensus;

import static gavel.consensus.Machine.ELECTION_TICKS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.raft.Absence;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A leads at first, and the last members by name are the absent ones. */
class LoggedAbsenceTest {
  private Group group = Group.of("ABC");
  private final Store store = new Store();

  @ParameterizedTest
  @CsvSource({"A,current", "A,old", "A,empty", "B,current", "B,old", "B,empty"})
  void aSurvivorRebootsBesideADeadNode(String name, String disk) {
    int before = group.machine(name).savesOnDisk();
    logAbsence("C");
    group.propose("A", "bid");
    Machine machine = group.machine(name);
    machine.rollBack(
        disk.equals("old") ? before : disk.equals("empty") ? 0 : machine.savesOnDisk());
    machine.start();

    assertGoesOnWith("bid");
  }

  @Test
  void bothSurvivorsRebootAndOneIsOld() {
    logAbsence("C");
    int before = group.machine("A").savesOnDisk();
    group.propose("A", "bid");
    group.machine("A").rollBack(before);
    group.reboot("AB");

    assertGoesOnWith("bid");
  }

  @Test
  void oneUnprovenDiskIsNotBelievedAlone() {
    int before = group.machine("A").savesOnDisk();
    logAbsence("C");
    group.machine("A").rollBack(before);
    group.reboot("AB");

    assertStaysUnproven("AB");
  }

  @Test
  void ofFiveTwoAreDeadAndTwoLoseTheirDisks() {
    group = Group.of("ABCDE");
    logAbsence("DE");
    group.propose("A", "bid");
    group.machine("A").wipe();
    group.machine("B").wipe();
    group.reboot("AB");

    assertGoesOnWith("bid");
  }

  @ParameterizedTest
  @ValueSource(strings = {"A", "B"})
  void theAbsentNodeReplacesADeadOneOnlyAfterARelease(String survivor) {
    logAbsence("C");
    group.machine(survivor.equals("A") ? "B" : "A").powerOff();
    group.heal();
    group.run(5 * ELECTION_TICKS);
    assertThat(group.leaders()).isEmpty();

    store.release(group.machine(survivor)).run();

    assertGoesOnWith();
  }

  @Test
  void aReleasedNodeThatGoesBackWaitsForTheAbsentOne() {
    logAbsence("C");
    int before = group.machine("A").savesOnDisk();
    goOnWithoutB();
    group.machine("A").rollBack(before);
    group.machine("A").start();
    isolate("C");

    assertStaysUnproven("A");
    group.heal();
    assertGoesOnWith("bid");
  }

  @Test
  void aReleasedNodeThatStaysProvenCanProveItsFellow() {
    logAbsence("C");
    goOnWithoutB();
    group.machine("B").wipe();
    group.machine("B").start();
    isolate("C");

    assertGoesOnWith("bid");
  }

  @Test
  void aBoundFollowerGivesAnAbsentLeaderNoCommitOrRead() {
    logAbsence("C");
    group.heal();
    store.release(group.machine("A")).run();
    group.await(() -> group.raft("A").transfer("C") == ChangeStatus.STARTED);
    group.await(() -> group.leaders().equals("C") && group.isLevel());
    isolate("A");

    long read = group.read("C");
    long index = group.propose("C", "bid");
    group.run(ELECTION_TICKS / 2, "BC");

    assertThat(group.raft("B").lastIndex()).isEqualTo(index);
    assertThat(group.raft("C").commitIndex()).isLessThan(index);
    assertThat(group.history.answeredReads()).doesNotContain(read);
    store.release(group.machine("B")).run();
    group.await(() -> group.history.commands().contains("bid"));
  }

  @Test
  void anAbsentLeaderGivesWayToTheBoundWithNoStore() {
    logAbsence("C");
    int before = group.machine("A").savesOnDisk();
    group.heal();
    store.release(group.machine("A")).run();
    group.await(() -> group.raft("A").transfer("C") == ChangeStatus.STARTED);
    group.await(() -> group.leaders().equals("C") && group.isLevel());
    group.machine("A").rollBack(before);
    group.machine("A").start();

    assertGoesOnWith();
  }

  @Test
  void aBoundNodeThatMissedTheEndNeedsNoRelease() {
    logAbsence("C");
    goOnWithoutB();
    log(Absence.getDefaultInstance());
    group.await(() -> group.raft("C").appliedIndex() == group.raft("A").lastIndex());

    isolate("A");

    assertGoesOnWith("bid");
  }

  @ParameterizedTest
  @ValueSource(strings = {"A", "C"})
  void aBoundNodeAndAnAbsentOneWinNoElection(String candidate) {
    logAbsence("C");
    group.heal();
    group.await(group::isLevel);
    long term = group.raft("A").term();
    group.machine("B").powerOff();
    group.machine("A").crash();
    group.machine("A").start();

    group.run(5 * ELECTION_TICKS, candidate.equals("A") ? "A" : "AC");

    assertThat(group.raft(candidate).term()).isEqualTo(term);
  }

  @Test
  void anAbsenceThatOnlyTheLeaderHoldsExcusesNobody() {
    group.cut("A", "BC");
    assertThat(group.raft("A").setAbsence(Store.absenceOf(List.of("C")), true))
        .isEqualTo(ChangeStatus.STARTED);
    group.await(() -> group.leaders().equals("B"));
    group.propose("B", "bid");
    group.machine("B").wipe();
    group.machine("B").start();
    isolate("C");

    assertStaysUnproven("B");
  }

  @Test
  void anAbsenceEndsOnlyOnceItsWithdrawalHasCommitted() {
    logAbsence("C");
    isolate("B");
    group.raft("A").setAbsence(Absence.getDefaultInstance(), true);

    group.propose("A", "bid");
    group.run(ELECTION_TICKS / 2);

    assertThat(group.raft("C").lastIndex()).isEqualTo(group.raft("A").lastIndex());
    assertThat(group.history.commands()).doesNotContain("bid");
  }

  @Test
  void aReleasedLeaderCommitsOnlyWhatItHasSynced() {
    logAbsence("C");
    group.heal();
    store.release(group.machine("A")).run();
    group.await(group::isLevel);
    group.slowDisks = "A";

    long index = group.propose("A", "bid");

    assertThat(group.raft("A").peers()).allMatch(peer -> peer.match() == index);
    assertThat(group.raft("A").commitIndex()).isLessThan(index);
  }

  @Test
  void aReleaseIsFollowedByANewAbsenceEvenInAQuietGroup() {
    group.coalescing = true;
    logAbsence("C");
    group.run(3 * ELECTION_TICKS);
    store.release(group.machine("B")).run();
    group.run(ELECTION_TICKS);

    logAbsence("C");
    group.reboot("B");

    assertGoesOnWith();
  }

  @Test
  void anAbsenceStaysInForceWhileItIsRenewed() {
    beginARenewalFor("A");
    group.run(ELECTION_TICKS);
    group.reboot("B");

    assertGoesOnWith();
  }

  @Test
  void aReleaseCountsUntilTheRenewalIsConfirmed() {
    beginARenewalFor("A");
    group.run(ELECTION_TICKS);
    group.reboot("A");

    assertStaysUnproven("A");
  }

  @Test
  void aReleaseAfterARenewalCountsThoughNoFellowSawThat() {
    int before = group.machine("A").savesOnDisk();
    logAbsence("C");
    store.release(group.machine("B")).run();
    group.run(ELECTION_TICKS);
    isolate("B");
    assertThat(group.raft("A").setAbsence(Store.absenceOf(List.of("C")), true))
        .isEqualTo(ChangeStatus.STARTED);
    goOnWithoutB();
    group.machine("A").rollBack(before);
    group.machine("A").start();
    isolate("C");

    assertStaysUnproven("A");
  }

  private void beginARenewalFor(String released) {
    logAbsence("C");
    group.run(ELECTION_TICKS);
    store.release(group.machine(released)).run();
    Absence same = Store.absenceOf(List.of("C"));
    group.await(() -> group.raft("A").setAbsence(same, true) == ChangeStatus.STARTED);
  }

  @Test
  void aLeaverNeedsNoStoreAndBindsNobodyElse() {
    isolate("C");
    log(Absence.newBuilder().addAbsent("C").setLeaver("B").build());
    group.machine("B").wipe();
    group.machine("B").start();
    group.await(() -> group.raft("B").proven());

    group.machine("B").powerOff();
    group.heal();

    assertGoesOnWith();
  }

  @ParameterizedTest
  @ValueSource(strings = {"short survey", "whole survey", "leader"})
  void aLeaverIsFreeAsSoonAsItIsProvenAndItsLeaveServesOnlyOnce(String way) {
    int old = leaveAndGoOnWithoutTheFellow(way);

    isolate("C");
    group.machine("B").rollBack(old);
    group.machine("B").start();
    assertStaysUnproven("B");
  }

  @Test
  void aFellowThatHasLostItsNoteTakesTheLeaveToBeUsed() {
    int old = leaveAndGoOnWithoutTheFellow("short survey");
    group.heal();
    group.machine("A").wipe();
    group.machine("A").start();
    group.await(() -> group.raft("A").proven());

    isolate("C");
    group.machine("B").rollBack(old);
    group.machine("B").start();
    assertStaysUnproven("B");
  }

  @Test
  void aLeaveThatWasUsedIsEndedThoughItsHostStillWantsIt() {
    leaveAndGoOnWithoutTheFellow("short survey");
    Raft leader = group.raft(group.leaders().replace("A", ""));
    Absence same = Absence.newBuilder().addAbsent("C").setLeaver("B").build();
    group.heal();
    group.await(
        () -> {
          leader.setAbsence(same, true);
          return !leader.membership().hasAbsence();
        });
  }

  /** Returns how many saves the leaver had as it left. */
  private int leaveAndGoOnWithoutTheFellow(String way) {
    isolate("C");
    log(Absence.newBuilder().addAbsent("C").setLeaver("B").build());
    group.run(ELECTION_TICKS);
    int old = group.machine("B").savesOnDisk();
    group.machine("B").powerOff();
    if (!way.equals("short survey")) {
      group.heal();
      group.run(ELECTION_TICKS);
    }
    if (way.equals("whole survey")) {
      group.cut("A", "C");
      group.await(() -> group.leaders().isEmpty());
    }
    group.machine("B").start();
    group.await(() -> group.raft("B").proven());
    isolate("A");
    assertGoesOnWith();
    return old;
  }

  @Test
  void aLeaverIsNotProvenByAFellowThatRebootedToo() {
    isolate("C");
    log(Absence.newBuilder().addAbsent("C").setLeaver("B").build());
    group.reboot("AB");

    assertStaysUnproven("AB");
  }

  @Test
  void aDeadNodeIsReplacedDuringItsAbsence() {
    logAbsence("C");
    group.machine("C").powerOff();

    group.replace("C", "D");

    assertThat(group.raft("A").membership().getAbsence().getConfirmed()).isFalse();
    log(Absence.getDefaultInstance());
    assertGoesOnWith();
  }

  private void isolate(String names) {
    group.heal();
    group.cut(names, "ABCDE".replaceAll("[" + names + "]", ""));
  }

  private void logAbsence(String names) {
    isolate(names);
    log(Store.absenceOf(Group.names(names)));
  }

  private void log(Absence wanted) {
    group.await(() -> group.raft("A").setAbsence(wanted, true) == ChangeStatus.ALREADY_SO);
  }

  private void goOnWithoutB() {
    isolate("B");
    store.release(group.machine("A")).run();
    group.propose("A", "bid");
    group.await(() -> group.history.commands().contains("bid"));
  }

  private void askTheStore() {
    group.running().forEach(machine -> store.list(machine).run());
  }

  private void assertStaysUnproven(String names) {
    for (int i = 0; i < 20 * ELECTION_TICKS; i++) {
      group.run(1);
      askTheStore();
    }
    assertThat(Group.names(names)).noneMatch(name -> group.raft(name).proven());
  }

  private void assertGoesOnWith(String... earlier) {
    group.await(
        () -> {
          askTheStore();
          Group.names(group.leaders()).forEach(leader -> group.propose(leader, "next"));
          return group.history.commands().contains("next");
        });
    assertThat(group.history.commands()).containsAll(List.of(earlier));
  }
}
