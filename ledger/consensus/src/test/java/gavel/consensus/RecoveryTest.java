package gavel.consensus;

import static gavel.consensus.Machine.ELECTION_TICKS;
import static gavel.consensus.Machine.HEARTBEAT_TICKS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.consensus.Group.Packet;
import gavel.protocol.raft.Position;
import gavel.protocol.raft.RaftMessage;
import gavel.protocol.raft.RecoveryHints;
import gavel.protocol.raft.Waiver;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Empty and old disks. Most of these are schedules on which a simpler rule loses a commit. */
class RecoveryTest {
  private Group group = Group.of("ABC");

  @Test
  void anEmptyReplicaDoesNotElectALaggingOne() {
    commitWithoutC();
    group.machine("B").wipe();
    group.machine("B").start();
    group.raft("B").found(Group.names("ABC"));
    group.cut("A", "BC");

    group.run(5 * ELECTION_TICKS);

    assertThat(group.leaders()).isEmpty();
    assertRecoversWith("bid");
  }

  @Test
  void anOrdinaryCrashCostsNoAvailability() {
    group.machine("A").crash();
    group.machine("B").crash();
    group.machine("B").start();

    group.await(group::isLevel);

    assertThat(group.leaders()).hasSize(1);
  }

  @Test
  void aLeaderReadmitsWithoutTheReplicaItself() {
    group.cut("AB", "C");
    group.reboot("B");
    group.run(HEARTBEAT_TICKS, "A");
    long read = group.read("A");
    long index = group.propose("A", "bid");
    assertThat(group.raft("B").lastIndex()).isEqualTo(index);
    assertThat(group.raft("B").proven()).isFalse();
    assertThat(group.raft("A").commitIndex()).isLessThan(index);
    assertThat(group.history.answeredReads()).doesNotContain(read);

    group.heal();
    group.await(group::isLevel);

    assertThat(group.history.elections()).isEqualTo(1);
  }

  @Test
  void afterAPowerCutEveryoneIsAwaitedAndTheNewestLogIsAdopted() {
    commitWithoutC();
    group.machine("A").wipe();
    group.machine("B").powerOff();
    group.reboot("AC");
    group.heal();
    group.run(5 * ELECTION_TICKS);
    assertThat(group.running()).noneMatch(machine -> machine.raft().proven());

    group.machine("B").start();

    assertRecoversWith("bid");
  }

  @Test
  void aFollowerCanBeTheSourceOfASnapshot() {
    commitWithoutC();
    group.run(HEARTBEAT_TICKS);
    group.raft("B").compact(group.raft("B").appliedIndex());
    group.machine("A").wipe();
    group.reboot("AC");

    assertRecoversWith("bid");

    assertThat(group.snapshotsInstalled).isEqualTo(2);
  }

  /** Against "catch up from enough peers, then vote". */
  @Test
  void aWipedWinnerDoesNotVoteAgainInItsTerm() {
    // B and C both stand. B wins with A's vote, and none of its entries gets out.
    group.delayed = packet -> packet.message().hasTakeOver();
    group.raft("A").transfer("B");
    group.settle();
    RaftMessage takeOver = group.network.removeFirst().message();
    group.delayed = packet -> packet.from().equals("C") || packet.message().hasAppend();
    group.raft("B").step("A", takeOver);
    group.raft("C").step("A", takeOver);
    group.cut("B", "C");
    group.settle();
    assertThat(group.leaders()).isEqualTo("B");
    long term = group.raft("B").term();
    group.network.removeIf(packet -> packet.from().equals("B"));

    group.heal();
    group.delayed = packet -> packet.message().hasVoteRequest();
    group.machine("B").wipe();
    group.machine("B").start();
    group.raft("B").found(Group.names("ABC"));
    group.run(2 * HEARTBEAT_TICKS, "B");
    assertThat(group.raft("B").proven()).isTrue();
    group.delayed = packet -> packet.message().hasVoteRequest() && packet.from().equals("B");
    group.run(HEARTBEAT_TICKS, "C");

    assertThat(group.raft("C").term()).isEqualTo(term);
    assertThat(group.raft("C").role()).isEqualTo(RaftRole.CANDIDATE);
  }

  /** Against "ask enough peers to meet every quorum". */
  @Test
  void aQuorumOfAnswersIsNotEnough() {
    acknowledgeOnEAndWipeIt();
    group.cut("A", "CDE");
    group.delayed = packet -> packet.between("A", "B");
    group.run(4 * HEARTBEAT_TICKS, "E");
    assertThat(group.raft("E").proven()).isFalse();

    group.delayed = _ -> false;
    group.settle();
    assertThat(group.history.commands()).containsExactly("bid");
    group.cut("AB", "CDE");
    group.run(5 * ELECTION_TICKS);

    assertThat(group.leaders()).isEmpty();
    assertRecoversWith("bid");
  }

  /** Against "ask every peer, once". */
  @Test
  void oneRoundOfAnswersIsNotEnough() {
    acknowledgeOnEAndWipeIt();
    group.cut("A", "CDE");
    group.delayed = packet -> packet.between("A", "B");
    group.run(4 * HEARTBEAT_TICKS, "E");
    group.delayed = _ -> false;
    group.settle();
    assertThat(group.history.commands()).containsExactly("bid");

    group.machine("A").wipe();
    group.machine("A").start();
    group.heal();
    group.run(4 * HEARTBEAT_TICKS, "E");

    assertThat(group.raft("E").proven()).isTrue();
    assertThat(group.raft("E").lastIndex()).isGreaterThanOrEqualTo(group.history.highestCommit());
    assertRecoversWith("bid");
  }

  /** Against "ask the members that the old disk names". */
  @Test
  void anOldDiskIsLedToTodaysMembers() {
    // Answers arrive in name order, so the lagging C offers its log before the tombstones do.
    group = Group.of("ADE");
    int oldDisk = group.machine("A").savesOnDisk();
    group.replace("D", "B");
    group.replace("E", "C");
    group.cut("A", "C");
    group.propose("A", "bid");

    group.machine("A").rollBack(oldDisk);
    group.machine("A").start();
    group.heal();
    group.cut("B", "ACDE");
    assertThat(group.raft("A").membership().getVotersList()).containsExactly("A", "D", "E");
    group.run(5 * ELECTION_TICKS);

    assertThat(group.raft("A").proven()).isFalse();
    assertThat(group.leaders()).isEmpty();
    assertRecoversWith("bid");
  }

  @Test
  void anOldDiskIsNotProvenByFormerMembersThatAreNowBlank() {
    int oldDisk = group.machine("A").savesOnDisk();
    group.replace("B", "D");
    group.replace("C", "E");
    group.machine("B").wipe();
    group.machine("C").wipe();
    group.machine("A").rollBack(oldDisk);
    group.reboot("ABC");
    group.cut("ABC", "DE");

    group.run(5 * ELECTION_TICKS);

    assertThat(group.raft("A").proven()).isFalse();
  }

  /** Against "a sole voter has nobody to wait for". */
  @Test
  void anOldDiskOfASoleFounderWaitsForThoseWhoJoinedSince() {
    group = Group.of("A");
    int oldDisk = group.machine("A").savesOnDisk();
    group.join("B");
    group.join("C");
    group.propose("A", "bid");

    group.machine("A").rollBack(oldDisk);
    group.cut("A", "BC");
    group.reboot("ABC");
    group.run(5 * ELECTION_TICKS);

    assertThat(group.raft("A").proven()).isFalse();
    assertRecoversWith("bid");
  }

  @Test
  void soDoTheOldDisksOfTheFirstTwoOfFive() {
    group = Group.of("AB");
    group.minority = 2;
    int oldA = group.machine("A").savesOnDisk();
    int oldB = group.machine("B").savesOnDisk();
    Group.names("CDE").forEach(group::join);
    group.propose("A", "bid");

    group.machine("A").rollBack(oldA);
    group.machine("B").rollBack(oldB);
    group.cut("AB", "CDE");
    group.reboot("AB");
    group.run(5 * ELECTION_TICKS);

    assertThat(group.raft("A").proven()).isFalse();
    assertThat(group.raft("B").proven()).isFalse();
    assertRecoversWith("bid");
  }

  @Test
  void aSoleVoterGoesOnOnceAnOperatorSaysThatItIsAlone() {
    group = Group.of("A");
    group.propose("A", "bid");
    group.reboot("A");
    group.raft("A").vouch(Waiver.newBuilder().setTerm(1000).build());
    assertRecoversWith("bid");
  }

  @Test
  void oldDisksOfAGroupThatHasMovedWaitForTheMembersThatTheDirectoryLists() {
    int oldA = group.machine("A").savesOnDisk();
    int oldB = group.machine("B").savesOnDisk();
    group.replace("B", "D");
    group.replace("C", "E");
    group.raft("A").transfer("D");
    group.await(() -> group.leaders().equals("D"));
    group.replace("A", "F");
    long index = group.propose("D", "bid");
    var listed = Position.newBuilder().setIndex(index).setMembership(group.raft("D").membership());

    group.machine("A").rollBack(oldA);
    group.machine("B").rollBack(oldB);
    group.machine("C").wipe();
    group.cut("ABC", "DEF");
    group.reboot("ABC");
    for (RecoveryHints recoveryHints :
        List.of(
            RecoveryHints.getDefaultInstance(),
            Machine.ASKED.toBuilder().setListed(listed).build())) {
      Group.names("ABC").forEach(name -> group.raft(name).orient(recoveryHints));
      group.run(5 * ELECTION_TICKS);
      assertThat(Group.names("ABC")).noneMatch(name -> group.raft(name).proven());
    }

    assertRecoversWith("bid");
    group.await(() -> group.raft("A").removed() && group.raft("B").removed());
  }

  /** After a vouch, the directory's index has the token's epoch, which a log's index lacks. */
  @ParameterizedTest
  @CsvSource({
    "1, 0, false",
    "1, 1000, true",
    "2, 0, true",
    "0, 0, false",
    "0, 1000, false",
  })
  void aListedMemberIsAwaitedOnlyIfTheListIsLaterThanTheLog(
      long listedEpoch, long ahead, boolean awaited) {
    group.raft("A").raiseTerm(1L << 32);
    group.await(() -> group.isLevel() && group.raft("B").term() > 1L << 32);
    String leader = group.leaders();
    String removed = leader.equals("C") ? "B" : "C";
    String rest = "ABCD".replace(removed, "");
    long index = group.propose(leader, "bid");
    var listed =
        Position.newBuilder()
            .setIndex((listedEpoch << 32) + index + ahead)
            .setMembership(group.raft(leader).membership());
    group.replace(removed, "D");
    group.machine(removed).crash();
    group.reboot(rest);

    var recoveryHints = Machine.ASKED.toBuilder().setListed(listed).build();
    Group.names(rest).forEach(name -> group.raft(name).orient(recoveryHints));
    group.run(5 * ELECTION_TICKS);

    assertThat(group.leaders().isEmpty()).isEqualTo(awaited);
  }

  @Test
  void aDistrustedLeaderStepsDownAndIsReadmitted() {
    group.propose("A", "bid");

    group.raft("A").distrust();

    assertThat(group.leaders()).isEmpty();
    assertThat(group.raft("A").proven()).isFalse();
    assertRecoversWith("bid");
  }

  /** Against "a witness that holds a log index": a vote is a sync that moves no index. */
  @Test
  void aDiskThatForgotOnlyAVoteDoesNotVoteAgain() {
    group.delayed = packet -> packet.message().hasTakeOver();
    group.raft("A").transfer("B");
    group.settle();
    RaftMessage takeOver = group.network.removeFirst().message();
    int beforeTheVote = group.machine("A").savesOnDisk();
    long lastIndex = group.raft("A").lastIndex();
    group.cut("B", "C");
    group.delayed = packet -> packet.from().equals("B") && !packet.message().hasVoteRequest();
    group.raft("B").step("A", takeOver);
    group.settle();
    assertThat(group.leaders()).isEqualTo("B");
    assertThat(group.machine("A").savesOnDisk()).isGreaterThan(beforeTheVote);
    assertThat(group.machine("A").saved().lastIndex()).isEqualTo(lastIndex);

    group.machine("A").rollBack(beforeTheVote);
    group.machine("A").start();
    group.raft("C").step("A", takeOver);
    group.settle();

    assertThat(group.raft("C").term()).isEqualTo(group.raft("B").term());
    assertThat(group.leaders()).isEqualTo("B");
  }

  @Test
  void aReadmissionIsGoodForOneStartOnly() {
    group.reboot("C");
    group.delayed = packet -> packet.message().getHeartbeat().getReadmitted();
    group.cut("B", "C");
    group.await(() -> !group.network.isEmpty());
    Packet readmission = group.network.removeFirst();

    group.machine("C").wipe();
    group.machine("C").start();
    group.deliver(readmission);

    assertThat(group.raft("C").proven()).isFalse();
    assertThat(group.raft("C").commitIndex()).isZero();
  }

  private void commitWithoutC() {
    group.cut("A", "C");
    for (int i = 0; i < 5; i++) {
      group.propose("A", "filler");
    }
    group.propose("A", "bid");
    assertThat(group.history.commands()).contains("bid");
  }

  /** Of five, only E has acknowledged A's entry, and the copy for B is still on its way. */
  private void acknowledgeOnEAndWipeIt() {
    group = Group.of("ABCDE");
    group.cut("A", "CD");
    group.delayed = packet -> packet.between("A", "B");
    group.propose("A", "bid");
    group.machine("E").wipe();
    group.machine("E").start();
    group.raft("E").found(Group.names("ABCDE"));
  }

  /** {@link History} fails the test if the new leader applies anything else in its place. */
  private void assertRecoversWith(String command) {
    group.heal();
    group.await(group::isLevel);
    group.propose(group.leaders(), "next");
    assertThat(group.history.commands()).containsSubsequence(command, "next");
  }
}
