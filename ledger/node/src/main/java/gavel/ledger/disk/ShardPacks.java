package gavel.ledger.disk;

import com.google.protobuf.ByteString;
import gavel.ports.PackIds;
import gavel.ports.Packs;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The packs that a node holds of one shard. They have a keyspace of their own, so that a snapshot
 * which replaces the shard's state leaves them.
 */
public final class ShardPacks implements Packs {
  /** Leads a pack's id, as its key. It follows every key of a shard's state. */
  private static final byte PACK = (byte) 0xff;

  /** Likewise for a short row that says where it is, since listing the packs would read them. */
  private static final byte MARK = 1;

  /** Where a replica has a pack. A mark holds the ordinal, and then the place that it was for. */
  public enum Copy {
    /** The store has not given what was thought to be there, or is not the one that had it. */
    DOUBTED,
    HELD,
    /** Held, and seen on the node's shelf in the store. */
    SHELVED,
    /** Only on that shelf. */
    COLD,
    NONE;

    public boolean isOnDisk() {
      return this == HELD || this == SHELVED;
    }

    public boolean isSafe() {
      return isOnDisk() || this == COLD;
    }
  }

  private static final List<Copy> COPIES = List.of(Copy.values());

  private static final byte[] AUDITED = {0};
  private static final int MOST_MISSED = 64;
  private static final int DROPS_A_RECLAIM = 2048;
  private static final int MARKS_A_READ = 1024;

  private final Keyspace keyspace;
  private final long place;
  private final SortedSet<ByteString> dropped = new TreeSet<>(PackIds.ORDER);
  private Function<ByteString, byte @Nullable []> elsewhere = _ -> null;
  private final Set<ByteString> missed = new LinkedHashSet<>();

  /** The keyspace of the state whose packs are all here or cold, with no others. */
  private long audited;

  private long savedAudit;

  private long doubts;
  private boolean listed;

  /** Marks that were made for another place, such as another store or secret, do not count. */
  ShardPacks(Keyspace keyspace, long place) {
    this.keyspace = keyspace;
    this.place = place;
    byte[] saved = keyspace.get(AUDITED);
    audited = saved != null && isForPlace(saved, Long.BYTES) ? ByteBuffer.wrap(saved).getLong() : 0;
    savedAudit = audited;
    if (saved != null && audited == 0) {
      // It must not count again if the node goes back, since marks will have changed.
      keyspace.delete(AUDITED);
    }
  }

  /** States have the numbers from 0 up. */
  public static long keyspaceOf(int shard) {
    return Long.MIN_VALUE + shard;
  }

  @Override
  public byte @Nullable [] get(ByteString id) {
    byte[] pack = keyspace.get(key(PACK, id));
    if (pack == null) {
      expect(id);
      return elsewhere.apply(id);
    }
    return pack;
  }

  /** For a shard that is not running, whose reads may block. */
  public void readThrough(Function<ByteString, byte @Nullable []> elsewhere) {
    this.elsewhere = elsewhere;
  }

  /** For any thread. It finds only what the database has. */
  public byte @Nullable [] getWritten(ByteString id) {
    return keyspace.getWritten(key(PACK, id));
  }

  @Override
  public void put(ByteString id, byte[] pack) {
    keyspace.put(key(PACK, id), pack);
    mark(id, Copy.HELD);
  }

  @Override
  public void delete(ByteString id) {
    keyspace.delete(key(PACK, id));
    keyspace.delete(key(MARK, id));
  }

  /** Whether the pack takes room that it will give up, by going cold. */
  public boolean isLeaving(ByteString id) {
    return place != 0 && holds(id);
  }

  public boolean holds(ByteString id) {
    return copyOf(id).isOnDisk();
  }

  public Copy copyOf(ByteString id) {
    byte[] mark = keyspace.get(key(MARK, id));
    return mark == null ? Copy.NONE : copyIn(mark);
  }

  private Copy copyIn(byte[] mark) {
    Copy copy = COPIES.get(mark[0]);
    return isForPlace(mark, 1) ? copy : copy.isOnDisk() ? Copy.HELD : Copy.DOUBTED;
  }

  private boolean isForPlace(byte[] row, int at) {
    return (row.length == at ? 0 : ByteBuffer.wrap(row).getLong(at)) == place;
  }

  @SuppressWarnings("EnumOrdinal")
  private void mark(ByteString id, Copy copy) {
    var mark = ByteBuffer.allocate(1 + Long.BYTES).put((byte) copy.ordinal()).putLong(place);
    keyspace.put(key(MARK, id), mark.array());
  }

  /** Does nothing unless it is held. */
  public void setShelved(ByteString id, boolean shelved) {
    if (copyOf(id) == (shelved ? Copy.HELD : Copy.SHELVED)) {
      mark(id, shelved ? Copy.SHELVED : Copy.HELD);
    }
  }

  /** Call only once the shelf's copy has been read back. */
  public void dropIfShelved(ByteString id) {
    if (copyOf(id) == Copy.SHELVED) {
      keyspace.delete(key(PACK, id));
      mark(id, Copy.COLD);
      dropped.add(id);
      if (dropped.size() == DROPS_A_RECLAIM) {
        reclaim();
      }
    }
  }

  /** Gives the disk the room of the packs that have been dropped. */
  public void reclaim() {
    if (!dropped.isEmpty()) {
      keyspace.reclaim(key(PACK, dropped.first()), key(PACK, dropped.last()));
      dropped.clear();
    }
  }

  /** For one that is on the shelf, and not held. */
  public void setCold(ByteString id) {
    mark(id, Copy.COLD);
  }

  /** The store has not given a pack. If that was the only copy, the replica now lacks it. */
  public void doubt(ByteString id) {
    if (copyOf(id) == Copy.COLD) {
      mark(id, Copy.DOUBTED);
      doubts++;
      audited = 0;
      saveAudit();
    }
  }

  public List<ByteString> coldAmong(Collection<ByteString> ids) {
    return ids.stream().filter(id -> copyOf(id) == Copy.COLD).toList();
  }

  public boolean isDoubted(ByteString id) {
    return copyOf(id) == Copy.DOUBTED;
  }

  /** Whether this process has looked in its store for the cold ones, if it can have any. */
  public boolean isListed() {
    return listed || place == 0;
  }

  public void setListed() {
    listed = true;
  }

  /** An audit during which this rose has proved nothing. */
  public long doubts() {
    return doubts;
  }

  /** The first after this id of those that have a mark. */
  public SequencedMap<ByteString, Copy> after(ByteString id, int most) {
    SequencedMap<ByteString, Copy> copies = new LinkedHashMap<>();
    byte[] last = key(MARK, id);
    keyspace.scan(
        Arrays.copyOf(last, last.length + 1),
        new byte[] {MARK + 1},
        (key, mark) -> {
          copies.put(idIn(key), copyIn(mark));
          return copies.size() < most;
        });
    return copies;
  }

  @Override
  public void expect(ByteString id) {
    if (missed.size() < MOST_MISSED && !holds(id)) {
      missed.add(id);
    }
  }

  public List<ByteString> takeMissed() {
    List<ByteString> ids = List.copyOf(missed);
    missed.clear();
    return ids;
  }

  /** Applying entries keeps it so. Only a new state needs a new audit. */
  public boolean isAuditedFor(Keyspace state) {
    return audited == state.id();
  }

  public void setAudited(Keyspace state) {
    audited = state.id();
  }

  /** Spares the next start an audit. */
  public void saveAudit() {
    if (savedAudit != audited) {
      savedAudit = audited;
      keyspace.put(
          AUDITED, ByteBuffer.allocate(2 * Long.BYTES).putLong(audited).putLong(place).array());
    }
  }

  public void whenDurable(Runnable done) {
    keyspace.whenDurable(done);
  }

  public void whenWritten(Runnable done) {
    keyspace.whenWritten(done);
  }

  /** The marks as they are now, for {@link #readColdIds}. */
  public Database.Cursor marks() {
    return keyspace.snapshot(new byte[] {MARK});
  }

  /** Reads some marks, and adds up to so many ids. Returns whether any marks may be left. */
  public boolean readColdIds(Database.Cursor marks, List<ByteString> ids, int most) {
    for (int read = 0; read < MARKS_A_READ && ids.size() < most; read++) {
      if (place == 0 || !marks.next() || marks.key()[0] != MARK) {
        return false;
      }
      if (copyIn(marks.value()) == Copy.COLD) {
        ids.add(idIn(marks.key()));
      }
    }
    return true;
  }

  /** The key that a pack has in a backup. */
  public static byte[] keyOf(ByteString id) {
    return key(PACK, id);
  }

  /** Every pack that is held now, under the key that it has in a backup or in the archive. */
  public Database.Cursor snapshot() {
    return keyspace.snapshot(new byte[] {PACK});
  }

  /** Whether a pair of a backup is one of {@link #snapshot}'s. */
  public static boolean isPack(byte[] key) {
    return key.length > 0 && key[0] == PACK;
  }

  public static ByteString idIn(byte[] key) {
    return ByteString.copyFrom(key, 1, key.length - 1);
  }

  Keyspace keyspace() {
    return keyspace;
  }

  private static byte[] key(byte table, ByteString id) {
    byte[] key = new byte[1 + id.size()];
    key[0] = table;
    id.copyTo(key, 1);
    return key;
  }
}
