package gavel.storage;

import gavel.files.Draft;
import gavel.ledger.Restore;
import gavel.ledger.disk.Keyspaces;
import gavel.ledger.peers.Generations;
import gavel.ports.Affiliations;
import gavel.ports.Loop;
import gavel.protocol.disk.WalBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;

/** Runs a {@link Restore} into an empty data folder, on the calling thread. */
public final class RestoredFolder implements AutoCloseable {
  private static final String ID_FILE = "restored-as";

  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final Path root;
  private final String node;
  private final String clusterId = Affiliations.drawId(new SecureRandom());
  private final DataFolder folder;
  private final RocksDatabase database;
  private final Keyspaces keyspaces;
  private final Restore restore;
  private boolean finished;

  public RestoredFolder(Path root, String node) throws IOException {
    if (!isEmpty(root)) {
      throw new IOException(root + " is not empty; a restore never overwrites data");
    }
    this.root = root;
    this.node = node;
    RocksDatabase.loadLibrary();
    folder = new DataFolder(root);
    folder.unmark();
    database = new RocksDatabase(folder.state(), tasks::add, this::fail);
    keyspaces = new Keyspaces(new Inline(), database, List.of());
    keyspaces.numberFrom(System.currentTimeMillis());
    restore = new Restore(node, clusterId, keyspaces);
  }

  /** Whether a folder holds no ledger's data. */
  public static boolean isEmpty(Path root) {
    return !Files.exists(root.resolve("log")) && !Files.exists(root.resolve("state"));
  }

  /** The id that a restore gave this folder, if one made it. A node may be running on it. */
  public static Optional<String> restoredAs(Path root) throws IOException {
    Path file = root.resolve(ID_FILE);
    return isEmpty(root) || !Files.exists(file)
        ? Optional.empty()
        : Optional.of(Files.readString(file).strip());
  }

  public String clusterId() {
    return clusterId;
  }

  public Restore restore() {
    return restore;
  }

  /** Call between steps: it waits for the disk when too much is held in memory. */
  public void breathe() {
    if (keyspaces.isBehind()) {
      await(keyspaces::makeDurable);
    }
  }

  /** Makes the folder one that a ledger node can start on. */
  public void finish() throws IOException {
    await(keyspaces::makeDurable);
    try (var draft = new Draft(root.resolve(ID_FILE))) {
      Files.writeString(draft.path(), clusterId + "\n");
      draft.replace();
    }
    WalBatch first =
        restore.finish(new SecureRandom().nextLong() | 1).toBuilder()
            .putGenerations(node, Generations.firstAt(System.currentTimeMillis()))
            .build();
    try (var log = new SegmentLog(folder.log(), 0, tasks::add, this::fail)) {
      log.replay(_ -> {});
      await(done -> log.append(first, done));
    }
    NodeWitness.leaveForRestored(root, first.getMark());
    finished = true;
  }

  private void await(Consumer<Runnable> work) {
    boolean[] done = {false};
    work.accept(() -> done[0] = true);
    try {
      while (!done[0]) {
        tasks.take().run();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("the restore was interrupted", e);
    }
  }

  private void fail(Throwable failure) {
    tasks.add(
        () -> {
          throw new UncheckedIOException(
              new IOException("could not write the restored data: " + failure, failure));
        });
  }

  /** Leaves the folder empty again unless the restore finished. */
  @Override
  public void close() throws IOException {
    database.close();
    if (!finished) {
      DataFolder.delete(folder.state());
      DataFolder.delete(folder.log());
    }
    folder.close();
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
}
