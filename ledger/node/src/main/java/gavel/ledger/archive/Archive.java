package gavel.ledger.archive;

import gavel.ledger.disk.Workspace;
import gavel.ports.Background;
import gavel.ports.ObjectStore;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * A node's way to its archive.
 *
 * @param workspaces for a background job that replays a shard on the node's disk
 * @param keepMillis how far back a restore can go
 * @param segmentBytes the most entries in one segment
 * @param partBytes the size of each object of a snapshot
 * @param replayBytes the most log that a restore replays for a shard whose state is smaller
 */
public record Archive(
    ObjectStore store,
    Background background,
    OrderedRestore.Loader loader,
    Supplier<Workspace> workspaces,
    ColdStore cold,
    long keepMillis,
    int segmentBytes,
    int partBytes,
    long replayBytes) {
  public static final int DEFAULT_DAYS = 7;

  public Archive {
    store = new RepeatedReads(store);
  }

  public static Archive of(
      ObjectStore store,
      Background background,
      OrderedRestore.Loader loader,
      Supplier<Workspace> workspaces,
      ColdStore cold,
      int days) {
    return new Archive(
        store,
        background,
        loader,
        workspaces,
        cold,
        Duration.ofDays(days).toMillis(),
        16 << 20,
        4 << 20,
        128 << 20);
  }

  /** Even an idle shard gets a snapshot this often, so that it keeps no old segment alive. */
  long snapshotMillis() {
    return Math.min(keepMillis / 4, Duration.ofDays(1).toMillis());
  }

  /** A restore may go back to a snapshot from before the time to keep. */
  long keepUnusedMillis() {
    return keepMillis + snapshotMillis();
  }

  Shelf shelfOf(String cluster) {
    return new Shelf(store, cluster, cold.edition());
  }

  long expiryMillis() {
    return snapshotMillis() / 4;
  }

  /** No new run rests on anything older, which could expire before that run is seen. */
  long freshMillis() {
    return keepMillis / 2;
  }

  /**
   * After how much log a shard takes a snapshot. A restore replays far more slowly than it loads,
   * so a node that has time to spare takes one much sooner. See journal/archive.md.
   */
  long bytesBetweenSnapshots(long lastSnapshotBytes, boolean inALull) {
    return inALull
        ? Math.max(replayBytes / 32, lastSnapshotBytes / 8)
        : Math.max(replayBytes, lastSnapshotBytes);
  }

  /** Fetching a segment takes a restore about as long as replaying this much. */
  long segmentCostBytes() {
    return replayBytes / 131_072;
  }
}
