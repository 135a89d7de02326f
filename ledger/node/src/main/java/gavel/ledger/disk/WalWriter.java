package gavel.ledger.disk;

import gavel.protocol.cluster.Affiliation;
import gavel.protocol.disk.Checkpoint;
import gavel.protocol.disk.ClockReading;
import gavel.protocol.disk.ShardSave;
import gavel.protocol.disk.WalBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Syncs the saves of all a node's shards together: whatever arrived during one sync goes in the
 * next. After each segment's worth it writes a checkpoint, and trims the log once the state
 * database is durable that far. If the database is slow to get there, the log waits for it.
 */
public final class WalWriter {
  /** The segment before the newest stays, so a restarted owner can still feed a lagging replica. */
  private static final int KEPT_SEGMENTS = 2;

  /** With this much logged while a trim waits for the database, the node takes no new work. */
  private static final long BUSY_BYTES = 64L << 20;

  /** With this much it syncs no more, since a restart may have to hold it all in memory. */
  private static final long MAX_BYTES = 96L << 20;

  /** A checkpoint repeats every entry that is not applied yet. Above this size that must pay. */
  private static final long LARGE_CHECKPOINT_BYTES = 16L << 20;

  /** A checkpoint that was put off is tried again after this much more log. */
  private static final long RETRY_BYTES = 1L << 20;

  private final String node;
  private final Disk disk;
  private final Keyspaces keyspaces;
  private final RandomGenerator random;
  private final long segmentBytes;
  private final Map<String, Long> generations;
  private final Map<String, Long> othersProgress;
  private final Map<String, ClockReading> othersClocks;
  private long progress;
  private Affiliation affiliation;
  private long folder;
  private WalBatch.Builder next = WalBatch.newBuilder();
  private List<Runnable> waiting = new ArrayList<>();
  private long bytesSinceCheckpoint;
  private long checkpointDue;
  private long bytesWhileTrimming;
  private boolean syncing;
  private boolean trimming;
  private long syncs;

  public WalWriter(
      String node,
      Disk disk,
      Recovered recovered,
      Keyspaces keyspaces,
      RandomGenerator random,
      long segmentBytes) {
    this.node = node;
    this.disk = disk;
    this.keyspaces = keyspaces;
    this.random = random;
    this.segmentBytes = segmentBytes;
    generations = new TreeMap<>(recovered.generations());
    othersProgress = new TreeMap<>(recovered.othersProgress());
    othersClocks = new TreeMap<>(recovered.othersClocks());
    progress = recovered.progress();
    affiliation = recovered.affiliation();
    folder = recovered.folder();
    checkpointDue = segmentBytes;
    bytesSinceCheckpoint =
        recovered.checkpointed() ? recovered.bytesSinceCheckpoint() : segmentBytes;
  }

  /** Queues a save. {@code synced} runs once it is on disk and the witness says so. */
  public void add(ShardSave save, Runnable synced) {
    next.addSaves(save);
    waiting.add(synced);
  }

  /** Queues a node's newest generation, like a save. */
  public void addGeneration(String name, long generation, Runnable synced) {
    generations.put(name, generation);
    next.putGenerations(name, generation);
    setProgressOf(name, 0);
    waiting.add(synced);
  }

  /** Queues the folder's cluster, like a save. */
  public void addAffiliation(Affiliation cluster, Runnable synced) {
    affiliation = cluster;
    next.setAffiliation(cluster);
    waiting.add(synced);
  }

  void addFolder(long id, Runnable synced) {
    folder = id;
    next.setFolder(id);
    waiting.add(synced);
  }

  /** How many batches with saves are on disk and witnessed. A trusted disk never has fewer. */
  public long progress() {
    return progress;
  }

  /** The most progress that another node has told of in its newest generation. */
  public long progressOf(String name) {
    return othersProgress.getOrDefault(name, 0L);
  }

  /** It goes to disk with the next batch, and causes none. */
  public void setProgressOf(String name, long theirs) {
    othersProgress.put(name, theirs);
    next.putOthersProgress(name, theirs);
  }

  public ClockReading clockOf(String name) {
    return othersClocks.getOrDefault(name, ClockReading.getDefaultInstance());
  }

  /** Like {@link #setProgressOf}. */
  public void setClockOf(String name, ClockReading reading) {
    othersClocks.put(name, reading);
    next.putOthersClocks(name, reading);
  }

  /** Gives an idle WAL writer an empty batch to sync, so that the disk can be timed. */
  public void probe(Runnable synced) {
    if (!syncing && waiting.isEmpty()) {
      waiting.add(synced);
    }
  }

  /**
   * Starts a sync if there is work and none is under way. Every replica's changes so far must have
   * been added: the witness will speak for all of them.
   *
   * @param checkpoints gives null if they would not fit the heap yet
   */
  public void sync(Supplier<@Nullable List<ShardSave>> checkpoints) {
    if (isSyncing() || waiting.isEmpty()) {
      return;
    }
    next.setProgress(next.getSavesCount() > 0 ? progress + 1 : progress);
    if (bytesSinceCheckpoint >= checkpointDue && !trimming) {
      considerCheckpoint(checkpoints.get());
    }
    WalBatch batch = next.setMark(random.nextLong() | 1).build();
    List<Runnable> waiters = waiting;
    next = WalBatch.newBuilder();
    waiting = new ArrayList<>();
    syncing = true;
    bytesSinceCheckpoint = batch.hasCheckpoint() ? 0 : bytesSinceCheckpoint + footprint(batch);
    disk.wal().append(batch, () -> synced(batch, waiters));
  }

  private void considerCheckpoint(@Nullable List<ShardSave> replicas) {
    checkpointDue = bytesSinceCheckpoint + RETRY_BYTES;
    if (replicas == null) {
      return;
    }
    Checkpoint checkpoint =
        Checkpoint.newBuilder()
            .setFormat(Recovered.FORMAT)
            .setNode(node)
            .addAllReplicas(replicas)
            .build();
    if (checkpoint.getSerializedSize()
        <= Math.max(LARGE_CHECKPOINT_BYTES, bytesSinceCheckpoint / 2)) {
      checkpointDue = segmentBytes;
      next.setCheckpoint(checkpoint)
          .putAllGenerations(generations)
          .putAllOthersProgress(othersProgress)
          .putAllOthersClocks(othersClocks);
      next.setAffiliation(affiliation).setFolder(folder);
    }
  }

  /** Whether a sync is under way, or held up by the database. Either is the disk's delay. */
  public boolean isSyncing() {
    return syncing || bytesWhileTrimming > MAX_BYTES;
  }

  /** The syncs finished since the node started. */
  public long syncs() {
    return syncs;
  }

  private void synced(WalBatch batch, List<Runnable> waiters) {
    disk.witness().write(batch.getMark());
    syncing = false;
    syncs++;
    progress = batch.getProgress();
    if (trimming) {
      setBytesWhileTrimming(bytesWhileTrimming + batch.getSerializedSize());
    }
    if (batch.hasCheckpoint()) {
      trimming = true;
      keyspaces.makeDurable(
          () -> {
            disk.wal().keepNewest(KEPT_SEGMENTS);
            trimming = false;
            setBytesWhileTrimming(0);
          });
    }
    waiters.forEach(Runnable::run);
  }

  private void setBytesWhileTrimming(long bytes) {
    bytesWhileTrimming = bytes;
    keyspaces.setFlushOverdue(bytes > BUSY_BYTES);
  }

  private long footprint(WalBatch batch) {
    return disk.wal().footprint(batch);
  }
}
