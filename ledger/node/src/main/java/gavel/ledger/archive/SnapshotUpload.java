package gavel.ledger.archive;

import com.google.protobuf.UnsafeByteOperations;
import gavel.ledger.disk.Database;
import gavel.ledger.disk.JoinedCursor;
import gavel.ledger.replication.ShardState;
import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.ports.ObjectStore;
import gavel.protocol.archive.Run;
import gavel.protocol.directory.Pairs;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A shard's state on its way to the archive, one part at a time. */
final class SnapshotUpload {

  /** One that nothing waits for rests this many times as long as it works. */
  private static final int REST = 4;

  private final LogStream stream;
  private final Database database;
  private final Loop loop;
  private final Database.Cursor rows;

  /** They follow the rows in parts of their own, so that a restore can begin without them. */
  private final Database.@Nullable Cursor packs;

  private final boolean lacksPacks;
  private final String prefix;
  private final long stamp;
  private final boolean awaited;
  private @Nullable Pairs part;
  private int parts;

  /** 0 until they are all stored. */
  private int rowParts;

  private long bytes;
  private long storedAt;
  private long restsUntil;
  private boolean busy;
  private boolean complete;
  private boolean closed;
  private boolean broken;
  private String trouble = "";

  SnapshotUpload(
      LogStream stream,
      Database database,
      Loop loop,
      ShardState state,
      long time,
      boolean awaited) {
    this.stream = stream;
    this.database = database;
    this.loop = loop;
    this.awaited = awaited;
    rows = state.keyspace().snapshot();
    packs = state.machine().lastPack() == 0 ? null : state.packs().snapshot();
    lacksPacks = state.lacksPacks();
    stamp = state.stamp();
    prefix = stream.names.snapshot(time, stream.id, stream.newNumber());
    storedAt = loop.millis();
    restsUntil = storedAt;
  }

  void advance() {
    if (busy || closed || !stream.isOpen() || loop.millis() < restsUntil) {
      return;
    }
    busy = true;
    long began = loop.millis();
    if (part != null) {
      store(part, began);
      return;
    }
    Pairs.Builder next = Pairs.newBuilder();
    Database.Cursor cursor = rowParts == 0 ? rows : Objects.requireNonNull(packs);
    database.inBackground(() -> read(cursor, next), () -> store(next.build(), began));
  }

  private void read(Database.Cursor cursor, Pairs.Builder into) {
    for (int size = 0; size < stream.archive.partBytes(); ) {
      if (!cursor.next()) {
        into.setLast(true);
        return;
      }
      var key = UnsafeByteOperations.unsafeWrap(cursor.key());
      var value = UnsafeByteOperations.unsafeWrap(cursor.value());
      into.addKeys(key).addValues(value);
      size += key.size() + value.size();
    }
  }

  private void store(Pairs pairs, long began) {
    part = pairs;
    String name = ObjectNames.part(prefix, parts);
    String before = parts == 0 ? "" : lastPart();
    ObjectStore store = stream.archive.store();
    stream
        .archive
        .background()
        .run(
            () -> {
              store.create(name, pairs.toByteString());
              return before.isEmpty() || store.has(before);
            },
            whole -> {
              broken = !whole;
              if (whole) {
                stored(pairs, began);
              }
            },
            failure -> {
              busy = false;
              trouble = LogStream.describe(failure);
              stream.failed(failure);
            });
  }

  private void stored(Pairs pairs, long began) {
    busy = false;
    part = null;
    trouble = "";
    parts++;
    bytes += pairs.getSerializedSize();
    storedAt = loop.millis();
    restsUntil = storedAt + (awaited ? 0 : REST * (storedAt - began));
    complete = pairs.getLast() && (packs == null || rowParts > 0);
    if (pairs.getLast() && rowParts == 0) {
      rowParts = parts;
    }
    if (complete) {
      stream.watch(lastPart());
      close();
    }
    advance();
  }

  private String lastPart() {
    return ObjectNames.part(prefix, parts - 1);
  }

  /** Why its last write failed, or "". */
  String trouble() {
    return trouble;
  }

  boolean isComplete() {
    return complete;
  }

  boolean isStuck() {
    return broken
        || (!complete && !stream.isOpen() && loop.millis() - storedAt > Deadlines.STUCK_UPLOAD);
  }

  long bytes() {
    return bytes;
  }

  Run.Snapshot describe() {
    return Run.Snapshot.newBuilder()
        .setPrefix(prefix)
        .setParts(rowParts)
        .setPackParts(parts - rowParts)
        .setStamp(stamp)
        .build();
  }

  boolean lacksPacks() {
    return lacksPacks;
  }

  void close() {
    if (!closed) {
      closed = true;
      database.inBackground(
          (packs == null ? rows : new JoinedCursor(rows, packs))::close, () -> {});
    }
  }
}
