package gavel.ledger.disk;

import gavel.ports.Store;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One space of the database, with the changes that have not reached it yet held in memory. */
public final class Space implements Store {
  private final long id;
  private final Database database;
  private final Spaces spaces;
  private Unwritten fresh = new Unwritten();
  private Unwritten writing = new Unwritten();

  Space(long id, Database database, Spaces spaces) {
    this.id = id;
    this.database = database;
    this.spaces = spaces;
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
    spaces.changed(this, fresh.writes().isEmpty(), key.length + value.length);
    fresh.put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    put(key, Database.DELETED);
  }

  @Override
  public void scan(byte[] from, byte[] to, Visitor visitor) {
    var written =
        new OverlayCursor(database.cursor(id, from, to), writing.sorted().subMap(from, to));
    try (var cursor = new OverlayCursor(written, fresh.sorted().subMap(from, to))) {
      boolean wanted = true;
      while (wanted && cursor.next()) {
        wanted = visitor.visit(cursor.key(), cursor.value());
      }
    }
  }

  /** Every pair as it is now, whatever is written later. */
  public Database.Cursor snapshot() {
    var changes = new TreeMap<>(writing.sorted());
    changes.putAll(fresh.sorted());
    return new OverlayCursor(database.cursor(id, new byte[0], null), changes);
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
