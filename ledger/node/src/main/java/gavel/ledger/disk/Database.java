package gavel.ledger.disk;

import gavel.ports.Store;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The applied state of all of a node's shards, each in its own numbered keyspace. Writes take
 * effect in order and in the background. A crash keeps some prefix of them that includes the last
 * durable one, and what the next start finds is itself durable. Any failure to read or write stops
 * the node.
 */
public interface Database {
  /** Stands for a deletion among changes. Compared by identity. */
  @SuppressWarnings("MutablePublicArray")
  byte[] DELETED = new byte[0];

  @SuppressWarnings("ReferenceEquality")
  static boolean isDeleted(byte[] value) {
    return value == DELETED;
  }

  byte @Nullable [] get(long keyspace, byte[] key);

  /** The keys from {@code from} up to {@code to} (or the end), as they are at this moment. */
  Cursor cursor(long keyspace, byte[] from, byte @Nullable [] to);

  /** The keyspaces that hold any key. */
  List<Long> keyspaces();

  /**
   * Makes all the changes or none, then runs {@code done} on the node's loop.
   *
   * @param durable whether this and all earlier writes must be on disk before {@code done} runs.
   *     Later writes do not wait for that.
   */
  void write(List<Changes> changes, boolean durable, Runnable done);

  /**
   * Adds pairs, in key order, to a keyspace that is new and gets no other writes, and then runs
   * {@code done} on the node's loop. They are read off the loop. With the {@code last} the whole
   * keyspace becomes readable and durable in one step.
   */
  void load(Changes sorted, boolean last, Runnable done);

  /**
   * Runs slow work with a {@link Cursor} off the loop, and then {@code done} on it. Each keeps the
   * order of the calls. Close such a cursor this way too, behind any read that is waiting.
   */
  void inBackground(Runnable work, Runnable done);

  /**
   * Runs work off the loop on a keyspace as it stands between two writes, and then {@code done} on
   * the loop. A database whose writes can overlap background work must override this.
   */
  default void read(long keyspace, Consumer<Store> work, Runnable done) {
    var store =
        new ReadOnlyStore(key -> get(keyspace, key), (from, to) -> cursor(keyspace, from, to));
    inBackground(() -> work.accept(store), done);
  }

  /** Deletes a whole keyspace, after earlier writes. */
  void clear(long keyspace);

  /** Gives the disk back, in the background, what durable deletions between two keys have freed. */
  default void reclaim(long keyspace, byte[] from, byte[] to) {}

  /** Of the disk, as it was lately. It never waits, and gives zeros if it does not know. */
  default Space space() {
    return new Space(0, 0);
  }

  /** In bytes. */
  record Space(long free, long size) {}

  /** New values, or {@link #DELETED}, for distinct keys of one keyspace. */
  record Changes(long keyspace, Iterable<Map.Entry<byte[], byte[]>> pairs) {}

  /** Walks pairs in key order. It starts before the first. */
  interface Cursor extends AutoCloseable {
    boolean next();

    byte[] key();

    byte[] value();

    @Override
    void close();
  }
}
