package gavel.simulator;

import gavel.ledger.disk.Database;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A state database in memory, which forgets any suffix of its undurable writes in a crash. */
final class SimDatabase implements Database {
  /** What outlives a process. */
  static final class Contents {
    private final Map<Long, NavigableMap<byte[], byte[]>> spaces = new TreeMap<>();

    /** For each write since the last durable one, the changes that take it back. */
    private final List<List<Changes>> undo = new ArrayList<>();

    void interrupt(World world) {
      int kept = world.chance(0.5) ? 0 : world.between(0, undo.size());
      while (undo.size() > kept) {
        undo.removeLast().reversed().forEach(this::apply);
      }
      // Undurable writes live only in the process, so whatever outlived it is on the disk.
      undo.clear();
    }

    Contents copy() {
      Contents copy = new Contents();
      spaces.forEach((id, pairs) -> copy.spaces.put(id, new TreeMap<>(pairs)));
      copy.undo.addAll(undo);
      return copy;
    }

    private NavigableMap<byte[], byte[]> space(long id) {
      return spaces.computeIfAbsent(id, _ -> noPairs());
    }

    private void write(List<Changes> changes) {
      undo.add(changes.stream().map(this::apply).toList());
    }

    /** Returns the opposite changes. */
    @SuppressWarnings("ReferenceEquality") // A deletion is marked by identity.
    private Changes apply(Changes changes) {
      NavigableMap<byte[], byte[]> space = space(changes.space());
      NavigableMap<byte[], byte[]> before = noPairs();
      for (var pair : changes.pairs()) {
        byte[] key = pair.getKey();
        byte[] old =
            Database.isDeleted(pair.getValue())
                ? space.remove(key)
                : space.put(key, pair.getValue());
        before.putIfAbsent(key, old == null ? DELETED : old);
      }
      return new Changes(changes.space(), before.entrySet());
    }
  }

  private final SimDisk disk;
  private final Contents contents;
  private final SimProcess process;
  private final Queue<Runnable> queued = new ArrayDeque<>();

  SimDatabase(SimDisk disk, Contents contents, SimProcess process) {
    this.disk = disk;
    this.contents = contents;
    this.process = process;
  }

  @Override
  public byte @Nullable [] get(long space, byte[] key) {
    return contents.space(space).get(key);
  }

  @Override
  public Cursor cursor(long space, byte[] from, byte @Nullable [] to) {
    var all = contents.space(space);
    Iterator<Map.Entry<byte[], byte[]>> pairs =
        new TreeMap<>(to == null ? all.tailMap(from) : all.subMap(from, to)).entrySet().iterator();
    return new Cursor() {
      private Map.Entry<byte[], byte[]> pair = Map.entry(from, from);

      @Override
      public boolean next() {
        boolean more = pairs.hasNext();
        if (more) {
          pair = pairs.next();
        }
        return more;
      }

      @Override
      public byte[] key() {
        return pair.getKey();
      }

      @Override
      public byte[] value() {
        return pair.getValue();
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public List<Long> spaces() {
    return contents.spaces.keySet().stream().filter(id -> !contents.space(id).isEmpty()).toList();
  }

  @Override
  public void write(List<Changes> changes, boolean durable, Runnable done) {
    inOrder(
        () -> {
          contents.write(changes);
          if (durable) {
            contents.undo.clear();
          }
          process.execute(done);
        });
  }

  @Override
  public void clear(long space) {
    inOrder(
        () -> {
          NavigableMap<byte[], byte[]> deletions = noPairs();
          contents.space(space).keySet().forEach(key -> deletions.put(key, DELETED));
          contents.write(List.of(new Changes(space, deletions.entrySet())));
        });
  }

  private void inOrder(Runnable write) {
    queued.add(write);
    disk.later(process, () -> queued.remove().run());
  }

  private static NavigableMap<byte[], byte[]> noPairs() {
    return new TreeMap<>(Arrays::compareUnsigned);
  }
}
