package gavel.ledger.disk;

import static gavel.ledger.disk.ScriptedDisk.MEBIBYTE;
import static gavel.ledger.disk.ScriptedDisk.NODE;
import static gavel.ledger.disk.ScriptedDisk.entries;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.ledger.StillLoop;
import gavel.protocol.disk.Checkpoint;
import gavel.protocol.disk.ShardSave;
import gavel.protocol.disk.WalBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WalWriterTest {
  private final ScriptedDisk disk = new ScriptedDisk();
  private final StillLoop loop = new StillLoop();
  private final Keyspaces keyspaces = new Keyspaces(loop, disk, List.of());
  private final WalWriter walWriter =
      new WalWriter(
          NODE,
          disk.disk(),
          new Recovered(NODE, disk.disk(), 0),
          keyspaces,
          new SplittableRandom(1),
          16 * MEBIBYTE);
  private List<ShardSave> unapplied = List.of();
  private int added;
  private int synced;

  @Test
  void aFlushThatNeverEndsStopsNewWorkAndThenTheLog() {
    log(1 + 64);
    assertThat(keyspaces.isBehind()).isFalse();
    log(1);
    assertThat(keyspaces.isBehind()).isTrue();
    assertThat(walWriter.isSyncing()).isFalse();

    log(175);
    assertThat(synced).isEqualTo(1 + 97);
    assertThat(walWriter.isSyncing()).as("the wait counts as a stalled disk").isTrue();

    finishFlush();
    log(1);
    assertThat(synced).isEqualTo(added);
    assertThat(disk.batches.getLast().hasCheckpoint()).isTrue();
    assertThat(keyspaces.isBehind()).isFalse();
  }

  @Test
  void anOlderFolderTakesOnThisFormatWithItsFirstSync() {
    var older = Checkpoint.newBuilder().setNode(NODE).setFormat(Recovered.FORMAT - 1);
    disk.batches.add(WalBatch.newBuilder().setCheckpoint(older).build());
    var recovered = new Recovered(NODE, disk.disk(), 0);
    var reopened =
        new WalWriter(
            NODE, disk.disk(), recovered, keyspaces, new SplittableRandom(1), 16 * MEBIBYTE);
    reopened.probe(() -> {});
    reopened.sync(List::of);
    assertThat(disk.batches.getLast().getCheckpoint().getFormat()).isEqualTo(Recovered.FORMAT);
  }

  @Test
  void aCheckpointWaitsWhileItWouldCopyMostOfTheLog() {
    log(1);
    finishFlush();
    unapplied = List.of(entries(1, 1, 100));
    log(100);
    assertThat(disk.batches).filteredOn(WalBatch::hasCheckpoint).hasSize(1);

    unapplied = List.of(entries(1, 60, 100));
    log(3);
    assertThat(disk.batches).filteredOn(WalBatch::hasCheckpoint).hasSize(2);
  }

  @Test
  void aSaveIsReportedOnlyOnceItsSyncHasEnded() {
    List<Runnable> syncs = new ArrayList<>();
    disk.onSync = syncs::add;
    log(1);
    assertThat(synced).isZero();

    syncs.removeFirst().run();
    assertThat(synced).isOne();
  }

  @Test
  void theLogIsTrimmedOnlyOnceTheStateIsDurable() {
    log(1);
    assertThat(disk.trims).isZero();

    finishFlush();
    assertThat(disk.trims).isOne();
  }

  private void log(int mebibytes) {
    for (int i = 0; i < mebibytes; i++) {
      added++;
      walWriter.add(entries(1, added, added), () -> synced++);
      walWriter.sync(() -> unapplied);
    }
  }

  private void finishFlush() {
    loop.lastScheduled.run();
    disk.flushes.removeFirst().run();
  }
}
