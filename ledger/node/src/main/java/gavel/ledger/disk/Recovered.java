package gavel.ledger.disk;

import gavel.consensus.SavedState;
import gavel.ports.Affiliations;
import gavel.protocol.cluster.Affiliation;
import gavel.protocol.disk.Checkpoint;
import gavel.protocol.disk.ClockReading;
import gavel.protocol.disk.ShardSave;
import gavel.protocol.disk.WalBatch;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** What a node finds in its write-ahead log when it starts, and whether it may believe it. */
public final class Recovered {
  /**
   * The data folder's format. It rises with the shards' too, so that an older release refuses the
   * folder instead of replaying its log by the wrong rules.
   */
  public static final int FORMAT = 6;

  /** One replica's log, and the keyspace that holds what it has applied. */
  public record Shard(SavedState state, long keyspace) {}

  private final String node;
  private final Wal wal;
  private final ReplayBudget budget;
  private final long witnessed;
  private final SortedMap<Integer, Shard> shards = new TreeMap<>();
  private final Map<String, Long> generations = new TreeMap<>();
  private final Map<String, Long> othersProgress = new TreeMap<>();
  private final Map<String, ClockReading> othersClocks = new TreeMap<>();
  private long progress;
  private Affiliation affiliation = Affiliations.NONE;
  private long folder;
  private long lastBatchId;
  private boolean trusted;
  private boolean checkpointed;
  private int format;
  private long bytesSinceCheckpoint;

  /**
   * Reads the log. Unless it holds the batch that the witness names, every replica is unproven.
   *
   * @param memoryBytes how much to keep of entries that the database has already applied
   */
  public Recovered(String node, Disk disk, long memoryBytes) {
    this.node = node;
    this.wal = disk.wal();
    this.budget = new ReplayBudget(disk, memoryBytes);
    this.witnessed = disk.witness().read();
    wal.replay(this::read);
    shards.values().forEach(budget::dropEmptied);
    if (!checkpointed && bytesSinceCheckpoint > 0) {
      throw new DamagedDiskException("the log has lost its first segment");
    }
    if (folder == 0) {
      shards.values().forEach(it -> FolderId.checkStamp(it.state(), budget.applied(it.keyspace())));
    }
    FolderId.check(folder, disk.database());
    if (trusted) {
      // The log may be a batch ahead of the witness, and the node is about to act on that batch.
      disk.witness().write(lastBatchId);
    } else {
      shards.values().forEach(shard -> shard.state().distrust());
    }
  }

  public SortedMap<Integer, Shard> shards() {
    return Collections.unmodifiableSortedMap(shards);
  }

  /** The newest generation of each node that this one has heard of, itself included. */
  public Map<String, Long> generations() {
    return Collections.unmodifiableMap(generations);
  }

  /** The folder's cluster, as far as the log names one. */
  public Affiliation affiliation() {
    return affiliation;
  }

  /** The log's {@link FolderId}, or 0. */
  long folder() {
    return folder;
  }

  long progress() {
    return progress;
  }

  Map<String, Long> othersProgress() {
    return Collections.unmodifiableMap(othersProgress);
  }

  Map<String, ClockReading> othersClocks() {
    return Collections.unmodifiableMap(othersClocks);
  }

  /** Whether the witness shows that this disk has forgotten no sync. */
  public boolean trusted() {
    return trusted;
  }

  /** Whether the log has a checkpoint in this release's format. */
  boolean checkpointed() {
    return format == FORMAT;
  }

  long bytesSinceCheckpoint() {
    return bytesSinceCheckpoint;
  }

  private void read(WalBatch batch) {
    affiliation = batch.hasAffiliation() ? batch.getAffiliation() : affiliation;
    folder = batch.getFolder() == 0 ? folder : batch.getFolder();
    progress = batch.getProgress();
    othersProgress.putAll(batch.getOthersProgressMap());
    othersClocks.putAll(batch.getOthersClocksMap());
    lastBatchId = batch.getMark();
    generations.putAll(batch.getGenerationsMap());
    trusted |= batch.getMark() == witnessed;
    bytesSinceCheckpoint += wal.footprint(batch);
    if (checkpointed) {
      batch.getSavesList().forEach(this::fold);
    }
    if (batch.hasCheckpoint()) {
      read(batch.getCheckpoint());
    }
  }

  private void read(Checkpoint checkpoint) {
    if (checkpoint.getFormat() > FORMAT) {
      throw new IllegalArgumentException(
          "the data folder has format %d, and this Gavel reads up to %d"
              .formatted(checkpoint.getFormat(), FORMAT));
    }
    if (!checkpoint.getNode().equals(node)) {
      throw new IllegalArgumentException(
          "the data folder belongs to %s, not to %s".formatted(checkpoint.getNode(), node));
    }
    checkpoint.getReplicasList().forEach(this::fold);
    checkpointed = true;
    format = checkpoint.getFormat();
    bytesSinceCheckpoint = 0;
  }

  private void fold(ShardSave save) {
    Shard known = shards.get(save.getShard());
    SavedState state = known == null ? SavedState.empty() : known.state();
    state.fold(budget.fit(save));
    budget.spillExcess(save, state);
    shards.put(save.getShard(), new Shard(state, save.getKeyspace()));
  }
}
