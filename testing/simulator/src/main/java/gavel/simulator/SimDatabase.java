package gavel.simulator;

import gavel.ledger.disk.Database;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A state database in memory. A crash takes any suffix of its undurable writes, and the loaded
 * pairs that are in no finished file. Writes, flushes, loads and background reads each keep their
 * own order, and overtake one another as the real one's threads do.
 */
final class SimDatabase implements Database {
  /** What outlives a process. */
  static final class Contents {
    private final Map<Long, NavigableMap<byte[], byte[]>> keyspaces = new TreeMap<>();

    /** For each write since the last durable one, the changes that take it back. */
    private final List<List<Changes>> undo = new ArrayList<>();

    void interrupt(World world) {
      keep(world.chance(0.5) ? 0 : world.between(0, undo.size()));
    }

    /** Loses all but so many of the writes that were not durable. */
    void keep(int kept) {
      while (undo.size() > kept) {
        undo.removeLast().reversed().forEach(this::apply);
      }
      // Undurable writes live only in the process, so whatever outlived it is on the disk.
      undo.clear();
    }

    Contents copy() {
      Contents copy = new Contents();
      keyspaces.forEach((id, pairs) -> copy.keyspaces.put(id, new TreeMap<>(pairs)));
      copy.undo.addAll(undo);
      return copy;
    }

    int valueBytes() {
      return keyspaces.values().stream()
          .flatMap(pairs -> pairs.values().stream())
          .mapToInt(value -> value.length)
          .sum();
    }

    private NavigableMap<byte[], byte[]> keyspace(long id) {
      return keyspaces.computeIfAbsent(id, _ -> noPairs());
    }

    private void write(List<Changes> changes) {
      undo.add(changes.stream().map(this::apply).toList());
    }

    /** Returns the opposite changes. */
    @SuppressWarnings("ReferenceEquality") // A deletion is marked by identity.
    private Changes apply(Changes changes) {
      NavigableMap<byte[], byte[]> keyspace = keyspace(changes.keyspace());
      NavigableMap<byte[], byte[]> before = noPairs();
      for (var pair : changes.pairs()) {
        byte[] key = pair.getKey();
        byte[] old =
            Database.isDeleted(pair.getValue())
                ? keyspace.remove(key)
                : keyspace.put(key, pair.getValue());
        before.putIfAbsent(key, old == null ? DELETED : old);
      }
      return new Changes(changes.keyspace(), before.entrySet());
    }
  }

  /** One thread, which comes to each job when the disk does. */
  private final class Worker {
    private final Queue<Runnable> jobs = new ArrayDeque<>();

    void submit(Runnable job) {
      jobs.add(job);
      takeNext();
    }

    /** Puts the thread one job behind for this long. */
    void submitLate(Runnable job, long nanos) {
      jobs.add(job);
      world.afterNanos(nanos, this::takeNext);
    }

    private void takeNext() {
      disk.later(process, () -> jobs.remove().run());
    }
  }

  private static final double CHUNK_FILLS_A_FILE = 0.3;
  private static final double READ_IS_COLD = 0.05;

  private final World world;
  private final SimDisk disk;
  private final Contents contents;
  private final SimProcess process;
  private final Worker writer = new Worker();
  private final Worker flusher = new Worker();
  private final Worker loader = new Worker();
  private final Worker reader = new Worker();

  /** The keyspaces whose last pairs have yet to come. */
  private final Set<Long> loading = new HashSet<>();

  /** By keyspace, the loaded pairs that cannot be read yet, and that die with the process. */
  private final Map<Long, NavigableMap<byte[], byte[]>> unfinishedFiles = new TreeMap<>();

  private boolean inBackground;

  SimDatabase(World world, SimDisk disk, Contents contents, SimProcess process) {
    this.world = world;
    this.disk = disk;
    this.contents = contents;
    this.process = process;
  }

  @Override
  public byte @Nullable [] get(long keyspace, byte[] key) {
    return contents.keyspace(keyspace).get(key);
  }

  @Override
  public Cursor cursor(long keyspace, byte[] from, byte @Nullable [] to) {
    return new CopiedRange(contents.keyspace(keyspace), from, to) {
      private boolean closed;
      private boolean readInBackground;

      @Override
      public boolean next() {
        if (closed) {
          throw new IllegalStateException("a closed cursor was read");
        }
        readInBackground |= inBackground;
        return super.next();
      }

      @Override
      public void close() {
        // Any of those jobs may read it, though in most runs they find that they need not.
        if (readInBackground && !inBackground && !reader.jobs.isEmpty()) {
          throw new IllegalStateException("a cursor was closed ahead of a waiting read");
        }
        closed = true;
      }
    };
  }

  @Override
  public List<Long> keyspaces() {
    return contents.keyspaces.keySet().stream()
        .filter(id -> !contents.keyspace(id).isEmpty())
        .toList();
  }

  @Override
  public void write(List<Changes> changes, boolean durable, Runnable done) {
    writer.submit(
        () -> {
          contents.write(changes);
          if (durable) {
            flusher.submit(() -> flush(done));
          } else {
            process.execute(done);
          }
        });
  }

  private void flush(Runnable done) {
    contents.undo.clear();
    process.execute(done);
  }

  /** A finished file is durable at once, and unlike a flush it saves nothing else. */
  @Override
  public void load(Changes sorted, boolean last, Runnable done) {
    long keyspace = sorted.keyspace();
    if (last) {
      loading.remove(keyspace);
    } else {
      loading.add(keyspace);
    }
    loader.submit(
        () -> {
          var file = unfinishedFiles.computeIfAbsent(keyspace, _ -> noPairs());
          for (var pair : sorted.pairs()) {
            if (file.ceilingKey(pair.getKey()) != null) {
              throw new IllegalStateException("loaded pairs are out of order");
            }
            file.put(pair.getKey(), pair.getValue());
          }
          if (last || (disk.chunksFillFiles && world.chance(CHUNK_FILLS_A_FILE))) {
            contents.apply(new Changes(keyspace, file.entrySet()));
            unfinishedFiles.remove(keyspace);
            if (!last) {
              disk.onHalfLoaded.run();
              disk.onHalfLoaded = () -> {};
            }
          }
          process.execute(done);
        });
  }

  @Override
  public Space space() {
    return disk.space;
  }

  @Override
  public void inBackground(Runnable work, Runnable done) {
    reader.submitLate(
        () -> {
          inBackground = true;
          work.run();
          inBackground = false;
          process.execute(done);
        },
        world.chance(READ_IS_COLD) ? world.spread(World.MILLI, 500 * World.MILLI) : 0);
  }

  @Override
  public void clear(long keyspace) {
    if (loading.remove(keyspace)) {
      loader.submit(
          () -> {
            unfinishedFiles.remove(keyspace);
            delete(keyspace);
          });
    } else {
      writer.submit(() -> delete(keyspace));
    }
  }

  private void delete(long keyspace) {
    NavigableMap<byte[], byte[]> deletions = noPairs();
    contents.keyspace(keyspace).keySet().forEach(key -> deletions.put(key, DELETED));
    contents.write(List.of(new Changes(keyspace, deletions.entrySet())));
  }

  private static NavigableMap<byte[], byte[]> noPairs() {
    return new TreeMap<>(Arrays::compareUnsigned);
  }
}
