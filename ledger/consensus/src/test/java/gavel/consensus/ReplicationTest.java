package gavel.consensus;

import static gavel.consensus.Machine.ELECTION_TICKS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.consensus.Group.Packet;
import gavel.protocol.raft.Append;
import gavel.protocol.raft.Entry;
import gavel.protocol.raft.RaftMessage;
import gavel.protocol.raft.Save;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ReplicationTest {
  private final Group group = Group.of("ABC");

  @Test
  void aCommitCostsOneMessageEachWayForEachFollower() {
    int before = group.packetsSent;

    long index = group.propose("A", "bid");

    assertThat(group.raft("A").appliedIndex()).isEqualTo(index);
    assertThat(group.packetsSent - before).isEqualTo(4);
  }

  @Test
  void aLeaderSendsBeforeItsOwnSyncButAppliesOnlyAfter() {
    group.slowDisks = "A";

    long index = group.propose("A", "bid");

    assertThat(group.raft("A").commitIndex()).isEqualTo(index);
    assertThat(group.raft("A").appliedIndex()).isEqualTo(index - 1);
  }

  @Test
  void aReplicaThatStartsAppliesWhatItKnewToBeCommittedWithNoLeader() {
    long committed = group.propose("A", "committed");
    group.cut("A", "BC");
    group.propose("A", "never committed");
    SavedState saved = group.machine("A").saved();
    saved.distrust();

    var settings = new RaftSettings("A", 1, ELECTION_TICKS, 1, 64, 4);
    var raft = new Raft(settings, saved, saved.baseIndex(), new SplittableRandom(0));

    assertThat(raft.poll().committed()).last().extracting(Entry::getIndex).isEqualTo(committed);
    assertThat(raft.lastIndex()).isEqualTo(committed + 1);
  }

  @Test
  void anUnsyncedCopyDoesNotCount() {
    for (String slowDisks : List.of("AB", "BC")) {
      group.slowDisks = slowDisks;
      long index = group.propose("A", "bid");
      assertThat(group.raft("A").commitIndex()).isEqualTo(index - 1);

      group.slowDisks = "";
      group.settle();
      assertThat(group.raft("A").commitIndex()).isEqualTo(index);
    }
  }

  @Test
  void aFollowerTakesNothingFromALeaderOfAnEarlierTerm() {
    group.cut("A", "BC");
    group.run(4 * ELECTION_TICKS, "BC");
    String follower = group.leaders().contains("B") ? "C" : "B";
    long term = group.raft(follower).term();
    assertThat(term).isGreaterThan(group.raft("A").term());

    group.heal();
    group.cut("A", follower.equals("B") ? "C" : "B");
    group.delayed = packet -> packet.to().equals("A");
    long index = group.propose("A", "stale");

    assertThat(group.network).isNotEmpty().allMatch(p -> p.message().hasHeartbeatReply());
    group.delayed = _ -> false;
    group.settle();
    assertThat(group.raft("A").commitIndex()).isLessThan(index);
    assertThat(group.raft("A").term()).isEqualTo(term);
  }

  @Test
  void aNewLeaderCatchesItsVoterUpWithoutProbing() {
    group.cut("A", "C");
    long index = group.propose("A", "bid");
    group.machine("A").crash();
    group.delayed =
        packet ->
            packet.message().hasAppendReply() && !packet.message().getAppendReply().getAccepted();

    group.await(() -> group.leaders().equals("B"));

    assertThat(group.network).isEmpty();
    assertThat(group.raft("B").commitIndex()).isGreaterThan(index);
  }

  @Test
  void appendsArePipelinedUpToTheLimit() {
    group.delayed = packet -> packet.to().equals("C");
    for (int i = 0; i < 10; i++) {
      group.propose("A", "bid " + i);
    }
    assertThat(group.network).hasSize(4);

    group.delayed = _ -> false;
    group.settle();

    assertThat(group.raft("C").lastIndex()).isEqualTo(group.raft("A").lastIndex());
  }

  @Test
  void aDeposedLeadersUncommittedEntriesAreReplaced() {
    group.cut("A", "BC");
    group.propose("A", "lost");
    group.await(() -> group.leaders().equals("B"));
    group.propose("B", "kept");

    group.heal();
    group.await(group::isLevel);

    assertThat(group.history.commands()).containsExactly("kept");
  }

  @Test
  void anEntryOfAnEarlierTermIsNotCommittedByCountingCopies() {
    group.machine("C").crash();
    group.cut("A", "B");
    long index = group.propose("A", "a command so long that it travels alone ".repeat(2));
    group.await(() -> group.leaders().isEmpty());
    group.heal();
    group.delayed =
        packet ->
            packet.message().getAppend().getEntriesList().stream()
                .anyMatch(entry -> entry.getIndex() > index);

    group.await(() -> group.raft("B").lastIndex() == index);

    assertThat(group.leaders()).isEqualTo("A");
    assertThat(group.raft("A").commitIndex()).isEqualTo(index - 1);
  }

  @Test
  void readsShareARoundAndDoNotWaitForUnrelatedSyncs() {
    group.slowDisks = "ABC";
    group.propose("A", "bid");
    int before = group.packetsSent;

    List<Long> reads = List.of(group.read("A"), group.read("A"));
    group.settle();

    assertThat(group.history.answeredReads()).isEqualTo(reads);
    assertThat(group.packetsSent - before).isEqualTo(4);
  }

  @Test
  void aLeaderThatWakesFromAPauseAnswersNoRead() {
    group.cut("A", "BC");
    group.run(2 * ELECTION_TICKS, "BC");
    group.propose("B", "bid");
    group.heal();
    assertThat(group.leaders()).isEqualTo("AB");

    group.read("A");
    group.settle();

    assertThat(group.history.answeredReads()).isEmpty();
    assertThat(group.leaders()).isEqualTo("B");
  }

  @Test
  void aFollowerBehindTheCompactedLogGetsASnapshotEvenIfTheFirstIsLost() {
    group.machine("C").crash();
    for (int i = 0; i < 10; i++) {
      group.propose("A", "bid " + i);
    }
    group.raft("A").compact(group.raft("A").appliedIndex());
    assertThat(group.raft("A").logBytes()).isZero();
    group.machine("C").start();
    group.delayed = packet -> packet.message().hasSnapshot();
    group.await(() -> !group.network.isEmpty());
    Packet lost = group.network.removeFirst();

    group.delayed = _ -> false;
    group.await(group::isLevel);

    assertThat(group.snapshotsInstalled).isEqualTo(1);
    assertThat(group.raft("C").install("A", lost.message())).isFalse();
  }

  @Test
  void aCheckpointStandsAloneAndKeepsOlderEntriesWhenFoldedOnTop() {
    long applied = group.propose("A", "applied");
    group.cut("A", "BC");
    long last = group.propose("A", "pending");
    Save checkpoint = group.raft("A").checkpoint(applied);

    SavedState alone = SavedState.empty();
    alone.fold(checkpoint);
    SavedState onTop = group.machine("A").saved();
    onTop.fold(checkpoint);

    assertThat(List.of(alone.baseIndex(), alone.lastIndex())).containsExactly(applied, last);
    assertThat(alone.proven()).isTrue();
    assertThat(List.of(onTop.baseIndex(), onTop.lastIndex())).containsExactly(0L, last);
  }

  /** As when an absent machine returns after the others were vouched for without its entries. */
  @Test
  void aReplicaDoesNotFollowALeaderThatLacksItsCommits() {
    long index = group.propose("A", "bid");
    long term = group.raft("A").term();
    group.raft("A").compact(index);
    Append.Builder other =
        Append.newBuilder()
            .setPreviousIndex(index - 1)
            .setPreviousTerm(term)
            .addEntries(Entry.newBuilder().setIndex(index).setTerm(term + 1));
    RaftMessage message = RaftMessage.newBuilder().setTerm(term + 1).setAppend(other).build();

    assertThat(group.raft("A").contradicts(message)).isTrue();
    group.raft("A").step("B", message);
    assertThat(group.raft("A").poll().isEmpty()).isTrue();
    assertThat(group.raft("A").term()).isEqualTo(term);
  }

  @Test
  void aMissingSaveIsNoticed() {
    Save afterAGap = Save.newBuilder().addEntries(Entry.newBuilder().setIndex(5)).build();

    assertThatThrownBy(() -> SavedState.empty().fold(afterAGap)).hasMessageContaining("no gaps");
  }

  @Test
  void anEntryCountsAsTheHeapHoldsIt() {
    Group idle = Group.of("A");
    long before = idle.raft("A").logBytes();

    idle.propose("A", "");

    assertThat(idle.raft("A").logBytes() - before).isGreaterThan(100);
  }

  /** An append carries one of these entries, so two in each round trip would never be enough. */
  @Test
  void aFarFollowerCatchesUpThoughTheLeaderLogsMoreThanItsFirstWindow() {
    Group busy = Group.of("ABC");
    String command = "x".repeat(60);
    busy.cut("A", "C");
    for (int i = 0; i < 20; i++) {
      busy.propose("A", command);
    }
    busy.heal();
    busy.delayed = packet -> packet.between("C", "A");

    for (int roundTrip = 0; roundTrip < 200; roundTrip++) {
      for (int i = 0; i < 3; i++) {
        busy.propose("A", command);
      }
      busy.run(1);
      List<Group.Packet> replies = List.copyOf(busy.network);
      busy.network.clear();
      replies.forEach(busy::deliver);
    }

    assertThat(busy.raft("A").lastIndex() - busy.raft("C").lastIndex()).isLessThan(5);
  }
}
