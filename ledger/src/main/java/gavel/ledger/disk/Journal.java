package gavel.ledger.disk;

import gavel.protocol.disk.Checkpoint;
import gavel.protocol.disk.ShardSave;
import gavel.protocol.disk.WalBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Syncs the saves of all a node's shards together: whatever arrived during one sync goes in the
 * next. After each segment's worth it writes a checkpoint, and trims the log once the state
 * database is durable that far.
 */
public final class Journal {
  /** The segment before the newest stays, so a restarted owner can still feed a lagging replica. */
  private static final int KEPT_SEGMENTS = 2;

  private static final int SECTOR = 512;

  private final String node;
  private final Disk disk;
  private final Spaces spaces;
  private final RandomGenerator random;
  private final long segmentBytes;
  private WalBatch.Builder next = WalBatch.newBuilder();
  private List<Runnable> waiting = new ArrayList<>();
  private long bytesSinceCheckpoint;
  private boolean syncing;
  private boolean trimming;
  private long syncs;

  public Journal(
      String node,
      Disk disk,
      Recovered recovered,
      Spaces spaces,
      RandomGenerator random,
      long segmentBytes) {
    this.node = node;
    this.disk = disk;
    this.spaces = spaces;
    this.random = random;
    this.segmentBytes = segmentBytes;
    bytesSinceCheckpoint =
        recovered.checkpointed() ? recovered.bytesSinceCheckpoint() : segmentBytes;
  }

  /** Queues a save. {@code synced} runs once it is on disk and the witness says so. */
  public void add(ShardSave save, Runnable synced) {
    next.addSaves(save);
    waiting.add(synced);
  }

  /** Gives an idle journal an empty batch to sync, so that the disk can be timed. */
  public void probe() {
    if (!syncing && waiting.isEmpty()) {
      waiting.add(() -> {});
    }
  }

  /**
   * Starts a sync if there is work and none is under way. Every replica's changes so far must have
   * been added: the witness will speak for all of them.
   */
  public void sync(Supplier<List<ShardSave>> checkpoints) {
    if (syncing || waiting.isEmpty()) {
      return;
    }
    if (bytesSinceCheckpoint >= segmentBytes && !trimming) {
      next.setCheckpoint(
          Checkpoint.newBuilder()
              .setFormat(Recovered.FORMAT)
              .setNode(node)
              .addAllReplicas(checkpoints.get()));
    }
    WalBatch batch = next.setMark(random.nextLong() | 1).build();
    List<Runnable> waiters = waiting;
    next = WalBatch.newBuilder();
    waiting = new ArrayList<>();
    syncing = true;
    bytesSinceCheckpoint = batch.hasCheckpoint() ? 0 : bytesSinceCheckpoint + footprint(batch);
    disk.wal().append(batch, () -> synced(batch, waiters));
  }

  /** Whether a sync is under way. */
  public boolean isSyncing() {
    return syncing;
  }

  /** The syncs finished since the node started. */
  public long syncs() {
    return syncs;
  }

  private void synced(WalBatch batch, List<Runnable> waiters) {
    disk.witness().write(batch.getMark());
    syncing = false;
    syncs++;
    if (batch.hasCheckpoint()) {
      trimming = true;
      spaces.makeDurable(
          () -> {
            disk.wal().keepNewest(KEPT_SEGMENTS);
            trimming = false;
          });
    }
    waiters.forEach(Runnable::run);
  }

  /** At least the room that a batch takes in a segment. */
  static long footprint(WalBatch batch) {
    return (long) batch.getSerializedSize() + SECTOR;
  }
}
