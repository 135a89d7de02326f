package gavel.ledger.disk;

import com.google.protobuf.ByteString;
import gavel.ports.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One keyspace of the database, with the changes that have not reached it yet held in memory. */
public final class Keyspace implements Store {
  /** The key under which a shard's keyspace says how far it has applied its log. */
  public static final ByteString APPLIED = ByteString.copyFrom(new byte[] {0});

  private final long id;
  private final Database database;
  private final Keyspaces keyspaces;
  private final List<LateWrites> lateWrites = new ArrayList<>();
  private Unwritten fresh = new Unwritten();
  private Unwritten writing = new Unwritten();

  Keyspace(long id, Database database, Keyspaces keyspaces) {
    this.id = id;
    this.database = database;
    this.keyspaces = keyspaces;
  }

  public long id() {
    return id;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] value = fresh.get(key);
    if (value == null) {
      value = writing.get(key);
    }
    if (value == null) {
      return database.get(id, key);
    }
    return Database.isDeleted(value) ? null : value;
  }

  @Override
  public void put(byte[] key, byte[] value) {
    boolean first = fresh.isEmpty();
    keyspaces.changed(this, first, key.length + value.length, fresh.put(key, value));
  }

  @Override
  public void delete(byte[] key) {
    put(key, Database.DELETED);
  }

  @Override
  public void scan(byte[] from, byte[] to, Visitor visitor) {
    var written = new OverlayCursor(database.cursor(id, from, to), writing.between(from, to));
    try (var cursor = new OverlayCursor(written, fresh.between(from, to))) {
      boolean wanted = true;
      while (wanted && cursor.next()) {
        wanted = visitor.visit(cursor.key(), cursor.value());
      }
    }
  }

  @Override
  public void beforeSaving(LateWrites writes) {
    lateWrites.add(writes);
  }

  /** Has the state machine write what it has put off. Not for use in the middle of an entry. */
  public void settle() {
    settle(Integer.MAX_VALUE);
  }

  /** The same for some rows. Returns whether none is left. */
  boolean settle(int rows) {
    lateWrites.removeIf(writes -> writes.writeUpTo(rows));
    return lateWrites.isEmpty();
  }

  /** Every pair as it is now, whatever is written later. */
  public Database.Cursor snapshot() {
    return snapshot(new byte[0]);
  }

  Database.Cursor snapshot(byte[] from) {
    settle();
    var changes = new TreeMap<byte[], byte[]>(Arrays::compareUnsigned);
    writing.copyTo(changes);
    fresh.copyTo(changes);
    return new OverlayCursor(
        database.cursor(id, from, null), changes.tailMap(from).entrySet().iterator());
  }

  /** The packs that lie beside it, if it holds this shard's state. */
  public ShardPacks packs(int shard) {
    return keyspaces.packs(shard);
  }

  byte @Nullable [] getWritten(byte[] key) {
    return database.get(id, key);
  }

  /** Runs {@code done} once the disk has every change so far. */
  void whenDurable(Runnable done) {
    keyspaces.makeDurable(done);
  }

  /** Runs {@code done} once the database has every change so far, which may be at once. */
  public void whenWritten(Runnable done) {
    if (fresh.isEmpty() && writing.isEmpty()) {
      done.run();
    } else {
      keyspaces.afterNextWrite(done);
    }
  }

  /** See {@link Database#reclaim}. */
  void reclaim(byte[] from, byte[] to) {
    keyspaces.makeDurable(() -> database.reclaim(id, from, to));
  }

  /** Reads what the database has, as {@link Database#read} describes. */
  public void readWritten(Consumer<Store> work, Runnable done) {
    database.read(id, work, done);
  }

  Database.Changes startWrite() {
    writing = fresh;
    fresh = new Unwritten();
    return new Database.Changes(id, writing.writes());
  }

  void finishWrite() {
    writing = new Unwritten();
  }
}
