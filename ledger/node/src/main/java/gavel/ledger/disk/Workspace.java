package gavel.ledger.disk;

import gavel.ports.Loop;
import gavel.ports.Store;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keyspaces for one thread that may wait for the disk, as a restore's do. */
public final class Workspace {
  /** Where that thread takes its tasks from. Any thread may add one. */
  public interface Tasks {
    void add(Runnable task);

    /** Null if there is none, now or after waiting a moment. */
    @Nullable Runnable next(boolean waiting);
  }

  private final Tasks tasks;
  private final Keyspaces keyspaces;

  /** Several workspaces may share a database, if each is numbered from another millisecond. */
  public Workspace(Database shared, Tasks tasks, long numberFrom) {
    this.tasks = tasks;
    keyspaces = new Keyspaces(new Inline(), new View(shared), List.of());
    keyspaces.numberFrom(numberFrom);
  }

  public Keyspaces keyspaces() {
    return keyspaces;
  }

  /** Starts work, and returns once it has called back. */
  public void await(Consumer<Runnable> work) {
    boolean[] done = {false};
    work.accept(() -> done[0] = true);
    while (!done[0]) {
      Runnable task = tasks.next(true);
      if (task != null) {
        task.run();
      }
    }
  }

  /** Hands the database what has built up, without waiting for it. */
  public void keepUp() {
    for (Runnable task = tasks.next(false); task != null; task = tasks.next(false)) {
      task.run();
    }
  }

  /** Call between steps: it waits for the disk when too much is held in memory. */
  public void breathe() {
    if (keyspaces.isBehind()) {
      await(keyspaces::makeDurable);
    }
  }

  /** A loop with no clock, whose tasks run only inside {@link #await}. */
  private final class Inline implements Loop {
    @Override
    public long nanos() {
      return 0;
    }

    @Override
    public long wallMillis() {
      return 0;
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      tasks.add(task);
    }
  }

  /** Calls back on this workspace's thread, and hides the others' keyspaces. */
  private final class View implements Database {
    private final Database shared;

    View(Database shared) {
      this.shared = shared;
    }

    @Override
    public byte @Nullable [] get(long keyspace, byte[] key) {
      return shared.get(keyspace, key);
    }

    @Override
    public Cursor cursor(long keyspace, byte[] from, byte @Nullable [] to) {
      return shared.cursor(keyspace, from, to);
    }

    @Override
    public List<Long> keyspaces() {
      return List.of();
    }

    @Override
    public void write(List<Changes> changes, boolean durable, Runnable done) {
      shared.write(changes, durable, () -> tasks.add(done));
    }

    @Override
    public void load(Changes sorted, boolean last, Runnable done) {
      synchronized (shared) {
        shared.load(sorted, last, () -> tasks.add(done));
      }
    }

    @Override
    public void inBackground(Runnable work, Runnable done) {
      shared.inBackground(work, () -> tasks.add(done));
    }

    @Override
    public void read(long keyspace, Consumer<Store> work, Runnable done) {
      shared.read(keyspace, work, () -> tasks.add(done));
    }

    @Override
    public void clear(long keyspace) {
      synchronized (shared) {
        shared.clear(keyspace);
      }
    }
  }
}
