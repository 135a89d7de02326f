package gavel.ledger.disk;

import static gavel.ledger.disk.ScriptedDisk.MEBIBYTE;
import static gavel.ledger.disk.ScriptedDisk.NODE;
import static gavel.ledger.disk.ScriptedDisk.SHARD;
import static gavel.ledger.disk.ScriptedDisk.entries;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.consensus.Raft;
import gavel.consensus.RaftSettings;
import gavel.protocol.disk.Checkpoint;
import gavel.protocol.disk.ShardSave;
import gavel.protocol.disk.WalBatch;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RecoveredTest {
  private final ScriptedDisk disk = new ScriptedDisk();

  @BeforeEach
  void startTheLog() {
    var checkpoint = Checkpoint.newBuilder().setNode(NODE);
    disk.batches.add(WalBatch.newBuilder().setCheckpoint(checkpoint).build());
  }

  @Test
  void appliedEntriesAreKeptForLaggingReplicasIfTheyFit() {
    log(entries(1, 1, 100));
    disk.applied = 60;
    Raft raft = restart();
    assertThat(raft.baseIndex()).isZero();
    assertThat(raft.logBytes()).isGreaterThan(99L * MEBIBYTE);
  }

  @Test
  void ofALongLogOnlyWhatTheDatabaseLacksIsKept() {
    log(entries(1, 1, 200));
    log(entries(2, 150, 240));
    disk.applied = 230;
    Raft raft = restart();
    assertThat(raft.baseIndex()).isEqualTo(230);
    assertThat(raft.checkpoint(230).getCheckpoint().getTerm()).isEqualTo(2);
    assertThat(raft.checkpoint(230).getEntriesList())
        .isEqualTo(entries(2, 231, 240).getSave().getEntriesList());
  }

  @Test
  void whatTheDatabaseLacksIsKeptWholeButNotAllOnTheHeap() {
    log(entries(1, 1, 1000));
    disk.applied = 0;

    Raft raft = restart();
    long held = raft.logBytes();

    assertThat(held).isGreaterThan(999L * MEBIBYTE);
    assertThat(held - disk.spilledBytes).isLessThan(100L * MEBIBYTE);
    assertThat(raft.entries(997, 1000, Long.MAX_VALUE))
        .isEqualTo(entries(1, 998, 1000).getSave().getEntriesList());
    assertThat(raft.canCheckpoint(0)).as("it would bring all of them back").isFalse();

    raft.learn(entries(1, 1, 1000).getSave().getEntriesList());
    while (raft.hasUnapplied()) {
      assertThat(raft.poll(1).committed()).singleElement().matches(it -> it.hasCommand());
    }
    assertThat(raft.appliedIndex()).isEqualTo(1000);
    assertThat(raft.canCheckpoint(1000)).isTrue();
  }

  @Test
  void anUnnumberedLogIsNotOpenedBesideAStateThatAppliedOtherEntries() {
    log(entries(1, 1, 5));
    disk.applied = 3;
    disk.appliedStamp = 1234;
    assertThatThrownBy(this::restart)
        .isInstanceOf(DamagedDiskException.class)
        .hasMessageContaining("one data folder");
  }

  private void log(ShardSave save) {
    disk.batches.add(WalBatch.newBuilder().addSaves(save).build());
  }

  private Raft restart() {
    var shard = new Recovered(NODE, disk.disk(), 64 * MEBIBYTE).shards().get(SHARD);
    var settings = new RaftSettings(NODE, 1, 14, 2, MEBIBYTE, 1);
    return new Raft(settings, requireNonNull(shard).state(), disk.applied, new SplittableRandom(1));
  }
}
