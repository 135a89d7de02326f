package gavel.simulator;

import gavel.ledger.disk.Database;
import gavel.ledger.disk.Workspace;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A database that does everything at once, so that a restore can run within one event. */
final class MemoryDatabase implements Database {
  private final Map<Long, NavigableMap<byte[], byte[]>> keyspaces = new TreeMap<>();

  Workspace workspace(long numberFrom) {
    Queue<Runnable> queue = new ArrayDeque<>();
    var tasks =
        new Workspace.Tasks() {
          @Override
          public void add(Runnable task) {
            queue.add(task);
          }

          @Override
          public @Nullable Runnable next(boolean waiting) {
            return waiting ? queue.remove() : queue.poll();
          }
        };
    return new Workspace(this, tasks, numberFrom);
  }

  NavigableMap<byte[], byte[]> pairs(long keyspace) {
    return keyspaces.computeIfAbsent(keyspace, _ -> new TreeMap<>(Arrays::compareUnsigned));
  }

  @Override
  public byte @Nullable [] get(long keyspace, byte[] key) {
    return pairs(keyspace).get(key);
  }

  @Override
  public Cursor cursor(long keyspace, byte[] from, byte @Nullable [] to) {
    return new CopiedRange(pairs(keyspace), from, to);
  }

  @Override
  public List<Long> keyspaces() {
    return List.copyOf(keyspaces.keySet());
  }

  @Override
  public void write(List<Changes> changes, boolean durable, Runnable done) {
    for (Changes some : changes) {
      for (var pair : some.pairs()) {
        pairs(some.keyspace())
            .compute(
                pair.getKey(),
                (_, _) -> Database.isDeleted(pair.getValue()) ? null : pair.getValue());
      }
    }
    done.run();
  }

  @Override
  public void load(Changes sorted, boolean last, Runnable done) {
    write(List.of(sorted), last, done);
  }

  @Override
  public void inBackground(Runnable work, Runnable done) {
    work.run();
    done.run();
  }

  @Override
  public void clear(long keyspace) {
    keyspaces.remove(keyspace);
  }
}
