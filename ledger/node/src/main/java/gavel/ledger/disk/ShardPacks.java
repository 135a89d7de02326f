package gavel.ledger.disk;

import com.google.protobuf.ByteString;
import gavel.ports.Packs;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The packs that a node holds of one shard. They have a keyspace of their own, so that a snapshot
 * which replaces the shard's state leaves them.
 */
public final class ShardPacks implements Packs {
  /** Leads a pack's id, as its key. It follows every key of a shard's state. */
  private static final byte PACK = (byte) 0xff;

  /**
   * Likewise for a short row that says that it is held, since listing the packs would read them.
   */
  private static final byte HELD = 1;

  private static final byte[] AUDITED = {0};
  private static final int MOST_MISSED = 64;

  private final Keyspace keyspace;
  private final Set<ByteString> missed = new LinkedHashSet<>();

  /** The keyspace of the state whose packs are all here, with no others. */
  private long audited;

  private long savedAudit;

  ShardPacks(Keyspace keyspace) {
    this.keyspace = keyspace;
    byte[] saved = keyspace.get(AUDITED);
    audited = saved == null ? 0 : ByteBuffer.wrap(saved).getLong();
    savedAudit = audited;
  }

  /** States have the numbers from 0 up. */
  public static long keyspaceOf(int shard) {
    return Long.MIN_VALUE + shard;
  }

  @Override
  public byte @Nullable [] get(ByteString id) {
    byte[] pack = keyspace.get(key(PACK, id));
    if (pack == null) {
      noteMissed(id);
    }
    return pack;
  }

  /** For any thread. It finds only what the database has. */
  public byte @Nullable [] getWritten(ByteString id) {
    return keyspace.getWritten(key(PACK, id));
  }

  @Override
  public void put(ByteString id, byte[] pack) {
    keyspace.put(key(PACK, id), pack);
    keyspace.put(key(HELD, id), new byte[] {1});
  }

  @Override
  public void delete(ByteString id) {
    keyspace.delete(key(PACK, id));
    keyspace.delete(key(HELD, id));
  }

  public boolean holds(ByteString id) {
    return keyspace.get(key(HELD, id)) != null;
  }

  /** The first ids after this one. */
  public List<ByteString> heldAfter(ByteString id, int most) {
    List<ByteString> ids = new ArrayList<>();
    byte[] last = key(HELD, id);
    keyspace.scan(
        Arrays.copyOf(last, last.length + 1),
        new byte[] {HELD + 1},
        (key, _) -> ids.add(idIn(key)) && ids.size() < most);
    return ids;
  }

  /** A read is waiting for this one. */
  public void noteMissed(ByteString id) {
    if (missed.size() < MOST_MISSED) {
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
      keyspace.put(AUDITED, ByteBuffer.allocate(Long.BYTES).putLong(audited).array());
    }
  }

  public void whenWritten(Runnable done) {
    keyspace.whenWritten(done);
  }

  /** Every pack as it is now, under the key that it has in a backup or in the archive. */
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
