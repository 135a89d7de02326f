package gavel.ledger.disk;

import com.google.protobuf.InvalidProtocolBufferException;
import gavel.consensus.SavedState;
import gavel.ports.Store;
import gavel.protocol.disk.Applied;
import gavel.protocol.disk.Batch;
import gavel.protocol.raft.Entry;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * A random number that a log and its state database share, so that neither is used beside another
 * folder's. The two cannot be written at once. So the state takes the number, then the log, and
 * then the state notes that the log has it: a crash at any point leaves a pair that passes.
 */
public final class FolderId {
  // In the local keyspace, below the keys of the directory's copy.
  private static final byte[] ID = {0, 1};
  private static final byte[] LOGGED = {0, 2};

  private static final String MIXED = "the log and the state are not of one data folder";

  private FolderId() {}

  /**
   * Call before anything changes the database.
   *
   * @throws DamagedDiskException if the log and the state are of different folders
   */
  static void check(long ofLog, Database state) {
    boolean paired =
        ofLog == 0
            ? state.get(Keyspaces.LOCAL, LOGGED) == null
            : Arrays.equals(bytes(ofLog), state.get(Keyspaces.LOCAL, ID))
                || state.keyspaces().isEmpty();
    if (!paired) {
      throw new DamagedDiskException(MIXED);
    }
  }

  /**
   * For a folder from before 0.5.0, which has no number. A shard's state records the stamp of the
   * last batch that it applied, and its own log has the same stamp at that place.
   */
  static void checkStamp(SavedState log, Applied applied) {
    Entry last = log.lastCommandThrough(applied.getIndex()).orElse(null);
    try {
      if (last != null && Batch.parseFrom(last.getCommand()).getStamp() != applied.getStamp()) {
        throw new DamagedDiskException(MIXED);
      }
    } catch (InvalidProtocolBufferException e) {
      throw new DamagedDiskException("the log has an unreadable entry", e);
    }
  }

  /** Takes whichever steps are left. It must make the first change to the database. */
  public static void pair(
      Recovered recovered,
      Store local,
      Keyspaces keyspaces,
      WalWriter walWriter,
      RandomGenerator random) {
    if (local.get(LOGGED) != null) {
      return;
    }
    byte[] saved = local.get(ID);
    long known = saved == null ? recovered.folder() : ByteBuffer.wrap(saved).getLong();
    long id = known == 0 ? random.nextLong() | 1 : known;
    local.put(ID, bytes(id));
    keyspaces.makeDurable(() -> walWriter.addFolder(id, () -> local.put(LOGGED, new byte[] {1})));
  }

  private static byte[] bytes(long id) {
    return ByteBuffer.allocate(Long.BYTES).putLong(id).array();
  }
}
