package gavel.ledger.disk;

import com.google.protobuf.InvalidProtocolBufferException;
import gavel.consensus.Raft;
import gavel.consensus.SavedState;
import gavel.protocol.disk.Applied;
import gavel.protocol.disk.ShardSave;
import gavel.protocol.raft.Entry;
import gavel.protocol.raft.Save;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Limits the memory that a replay spends on entries which the database has already applied, and
 * which only a lagging replica could want. Past the limit they are emptied as they are read, and
 * dropped at the end: until then a later save may replace them, or need their terms.
 *
 * <p>Entries that the database lacks have a limit of their own, past which they are spilled.
 */
final class ReplayBudget {
  /** About what the heap needs to refer to spilled bytes. */
  private static final int WORTH_SPILLING_BYTES = 160;

  private final Database database;
  private final Wal wal;
  private final Map<Long, Applied> appliedByKeyspace = new HashMap<>();
  private final Set<Long> emptiedKeyspaces = new HashSet<>();
  private long room;
  private long unappliedRoom;

  ReplayBudget(Disk disk, long bytes) {
    this.database = disk.database();
    this.wal = disk.wal();
    this.room = bytes;
    this.unappliedRoom = bytes * 3 / 2;
  }

  /** The save, without the commands that are neither needed nor affordable. */
  Save fit(ShardSave logged) {
    long applied = applied(logged.getKeyspace()).getIndex();
    Save.Builder save = logged.getSave().toBuilder();
    for (int i = 0; i < save.getEntriesCount() && save.getEntries(i).getIndex() <= applied; i++) {
      Entry entry = save.getEntries(i);
      room -= Raft.heapBytes(entry);
      if (room < 0 && entry.hasCommand()) {
        save.setEntries(i, entry.toBuilder().clearCommand());
        emptiedKeyspaces.add(logged.getKeyspace());
      }
    }
    return save.build();
  }

  /** Call once the save has been folded into this state. */
  void spillExcess(ShardSave logged, SavedState state) {
    long applied = applied(logged.getKeyspace()).getIndex();
    for (Entry entry : logged.getSave().getEntriesList()) {
      if (entry.getIndex() > applied) {
        unappliedRoom -= Raft.heapBytes(entry);
        if (unappliedRoom < 0 && entry.getCommand().size() > WORTH_SPILLING_BYTES) {
          state.spill(entry.getIndex(), wal.spill(entry.getCommand()));
        }
      }
    }
  }

  /**
   * Call for each shard after its last save. A log that its state does not fit is left as it is.
   */
  void dropEmptied(Recovered.Shard shard) {
    long applied = applied(shard.keyspace()).getIndex();
    if (emptiedKeyspaces.contains(shard.keyspace())
        && shard.state().baseIndex() < applied
        && applied <= shard.state().lastIndex()) {
      shard.state().startAfter(applied);
    }
  }

  Applied applied(long keyspace) {
    return appliedByKeyspace.computeIfAbsent(keyspace, this::readApplied);
  }

  private Applied readApplied(long keyspace) {
    byte[] saved = database.get(keyspace, Keyspace.APPLIED.toByteArray());
    try {
      return saved == null ? Applied.getDefaultInstance() : Applied.parseFrom(saved);
    } catch (InvalidProtocolBufferException e) {
      throw new DamagedDiskException("space " + keyspace + " has an unreadable applied index", e);
    }
  }
}
