package gavel.consensus;

import static gavel.consensus.Machine.ELECTION_TICKS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.raft.Position;
import gavel.protocol.raft.RaftMessage;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MembershipTest {
  @Test
  void onlyAListingFromAfterARemovalUndoesIt() {
    Group group = Group.of("ABC");
    Raft leader = group.raft("A");
    Position before = leader.positionAt(leader.lastIndex());
    group.await(() -> leader.remove("C") == ChangeStatus.STARTED);
    group.await(() -> group.raft("C").removed());

    group.raft("C").takeListing(before);
    assertThat(group.raft("C").removed()).isTrue();

    group.raft("C").takeListing(before.toBuilder().setIndex(leader.lastIndex() + 1).build());
    group
        .raft("C")
        .step(
            "A",
            RaftMessage.newBuilder().setRemoval(leader.positionAt(leader.lastIndex())).build());
    assertThat(group.raft("C").role()).isEqualTo(RaftRole.RECOVERING);
    assertThat(group.raft("C").proven()).isFalse();
  }

  private final Group group = Group.of("ABC");

  @Test
  void aLearnerCountsOnlyOncePromoted() {
    group.add("D");
    assertThat(group.raft("A").addLearner("D")).isEqualTo(ChangeStatus.STARTED);
    assertThat(group.raft("A").addLearner("E")).isEqualTo(ChangeStatus.BUSY);
    group.settle();
    assertThat(group.raft("A").promote("D")).as("not proven yet").isEqualTo(ChangeStatus.NOT_READY);
    group.await(group::isLevel);
    group.cut("A", "BC");

    long index = group.propose("A", "bid");

    assertThat(group.raft("A").peers())
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("applied")
        .contains(new PeerStatus("D", false, index, 0, true, true));
    assertThat(group.raft("A").commitIndex()).isEqualTo(index - 1);
  }

  @Test
  void aPromotedLearnerRestartsAndLeads() {
    group.replace("C", "D");
    group.machine("D").crash();
    group.machine("D").start();
    group.await(group::isLevel);

    group.raft("A").transfer("D");
    group.await(() -> group.leaders().equals("D"));

    assertThat(group.raft("D").membership().getVotersList()).containsExactly("A", "B", "D");
  }

  @Test
  void theNewcomerAndTheLeaverMayBeLostTogether() {
    beginToReplaceCWithD();
    group.machine("C").crash();
    group.machine("D").crash();
    group.machine("A").crash();
    group.machine("A").start();

    group.await(() -> !group.leaders().isEmpty());
    Raft leader = group.raft(group.leaders());
    long index = group.propose(group.leaders(), "bid");

    assertThat(leader.commitIndex()).isEqualTo(index);
    assertThat(leader.remove("C")).isEqualTo(ChangeStatus.STARTED);
  }

  @Test
  void meanwhileAMajorityOfOnlyTheOldOrTheNewVotersCommitsNothing() {
    beginToReplaceCWithD();
    group.cut("AC", "BD");
    long index = group.propose("A", "bid");
    assertThat(group.raft("A").commitIndex()).isLessThan(index);

    group.heal();
    group.cut("AD", "BC");
    index = group.propose("A", "bid");
    assertThat(group.raft("A").commitIndex()).isLessThan(index);
  }

  @Test
  void anyOtherChangeOfVotersFirstEndsTheReplacement() {
    beginToReplaceCWithD();

    assertThat(group.raft("A").remove("B")).isEqualTo(ChangeStatus.BUSY);

    assertThat(group.raft("A").membership()).isEqualTo(Members.ofVoters(Group.names("ABCD")));
  }

  private void beginToReplaceCWithD() {
    group.add("D");
    group.await(() -> group.raft("A").addLearner("D") == ChangeStatus.STARTED);
    group.await(() -> group.raft("A").promote("D", "C") == ChangeStatus.STARTED);
    group.await(group::isLevel);
  }

  @Test
  void aRemovedReplicaKeepsOnlyATombstone() {
    group.replace("C", "D");
    group.machine("C").crash();
    group.machine("C").start();

    assertThat(group.raft("C").removed()).isTrue();
    assertThat(group.raft("C").lastIndex()).isZero();
  }

  @Test
  void aVoterOrLearnerThatMissedItsRemovalFindsOutWithoutDisturbingAnyone() {
    group.add("D");
    group.raft("A").addLearner("D");
    group.await(group::isLevel);
    group.cut("CD", "AB");
    group.raft("A").remove("C");
    group.settle();
    group.raft("A").remove("D");
    group.run(2 * ELECTION_TICKS);

    group.heal();
    group.await(() -> group.raft("C").removed() && group.raft("D").removed());

    assertThat(group.history.elections()).isEqualTo(1);
  }

  @Test
  void aRemovedReplicaCanComeBack() {
    group.replace("C", "D");

    group.raft("A").addLearner("C");
    group.await(group::isLevel);

    assertThat(group.raft("A").promote("C")).isEqualTo(ChangeStatus.STARTED);
    assertThat(group.raft("C").removed()).isFalse();
  }

  @Test
  void aChangeThatWouldLoseTheQuorumIsRefused() {
    group.machine("C").crash();
    group.run(ELECTION_TICKS);

    assertThat(group.raft("A").remove("B")).isEqualTo(ChangeStatus.NOT_READY);
    assertThat(group.raft("A").remove("A")).isEqualTo(ChangeStatus.INVALID);
    assertThat(group.raft("B").remove("C")).isEqualTo(ChangeStatus.NOT_LEADER);
  }

  @Test
  void blankReplicasFoundNothingUntilMostAreTold() {
    Group blank = new Group("", new SplittableRandom(1));
    Group.names("ABC").forEach(blank::add);
    blank.raft("A").found(Group.names("ABC"));
    blank.run(5 * ELECTION_TICKS);
    assertThat(blank.leaders()).isEmpty();

    blank.raft("B").found(Group.names("ABC"));
    blank.await(blank::isLevel);

    assertThat(blank.raft("C").membership().getVotersList()).containsExactly("A", "B", "C");
  }

  @Test
  void aRestoredGroupOutranksTheOldOne() {
    Group restored = new Group("", new SplittableRandom(1));
    for (String name : Group.names("XYZ")) {
      restored.add(name).restore(SavedState.restoring(70, 1_000_000, Group.names("XYZ")));
      restored.machine(name).start();
    }
    restored.await(restored::isLevel);

    assertThat(restored.raft("X").term()).isEqualTo(1_000_001);
    assertThat(restored.raft("Z").appliedIndex()).isGreaterThan(70);
  }
}
