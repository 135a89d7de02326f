package gavel.ledger.disk;

import com.google.protobuf.ByteString;
import gavel.protocol.disk.WalBatch;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The write-ahead log that all of a node's shards share. Any failure to write stops the node. */
public interface Wal {
  /**
   * Reads every kept batch, oldest first, and leaves them all durable. Called once, before any
   * append. A torn last batch is dropped.
   *
   * @throws DamagedDiskException if anything before the last batch is missing or unreadable
   */
  void replay(Consumer<WalBatch> reader);

  /** During a {@link #replay}: keeps bytes for later, off the heap if this log has files. */
  default Supplier<ByteString> spill(ByteString bytes) {
    return () -> bytes;
  }

  /**
   * Writes and syncs a batch, then runs {@code synced} on the node's loop. One append runs at a
   * time. A batch that has a checkpoint starts a new segment.
   */
  void append(WalBatch batch, Runnable synced);

  /** The room that a batch takes in a segment. */
  long footprint(WalBatch batch);

  /** Drops all but the newest segments, after the append in progress. */
  void keepNewest(int segments);
}
