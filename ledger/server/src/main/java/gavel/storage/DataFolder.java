package gavel.storage;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import gavel.files.Folders;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** A ledger node's folder, locked against a second process and closed to other users. */
final class DataFolder implements AutoCloseable {
  private static final String LOCK = "lock";
  private static final String LOG = "log";
  private static final String STATE = "state";
  private static final String AS_FOUND = "as-found";
  private static final String SET_ASIDE = "damaged";
  private static final String MARKER = "DAMAGED";
  private static final String RESTORING = "RESTORING";

  private final Path root;
  private final FileChannel lock;

  DataFolder(Path root) throws IOException {
    this.root = Folders.create(root);
    lock = FileChannel.open(root.resolve(LOCK), CREATE, WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw new IOException("another ledger node is using " + root);
    }
    Folders.create(log());
    Folders.makePrivate(root, Set.of(LOCK, LOG, STATE, SET_ASIDE, MARKER, RESTORING));
    // An operator may only just have made the folder, or copied data into it.
    Folders.sync(root);
    Folders.sync(root.resolve(".."));
  }

  Path log() {
    return root.resolve(LOG);
  }

  Path state() {
    return root.resolve(STATE);
  }

  /**
   * Links the state's files into a second folder until {@link #checksPassed}. As RocksDB opens, it
   * deletes every file that its manifest does not name, even if it is the manifest that is damaged.
   */
  void keepStateAsFound() throws IOException {
    Folders.create(state());
    Path kept = Folders.create(asFound());
    for (Path file : filesIn(state())) {
      Path link = kept.resolve(file.getFileName());
      // One that exists is from an earlier start, which did not finish its checks.
      if (!Files.exists(link)) {
        Files.createLink(link, file);
      }
    }
    Folders.sync(kept);
    Folders.sync(state());
  }

  private void putStateBackAsFound() throws IOException {
    if (Files.exists(asFound())) {
      for (Path link : filesIn(asFound())) {
        Files.move(link, state().resolve(link.getFileName()), ATOMIC_MOVE);
      }
      Folders.sync(state());
      delete(asFound());
    }
  }

  private static List<Path> filesIn(Path folder) throws IOException {
    try (var files = Files.list(folder)) {
      return files.filter(Files::isRegularFile).toList();
    }
  }

  void checksPassed() throws IOException {
    delete(asFound());
  }

  private Path asFound() {
    return state().resolve(AS_FOUND);
  }

  /** Whether damage was found and has not been set aside yet. */
  boolean isMarkedDamaged() {
    return isMarkedDamaged(root);
  }

  static boolean isMarkedDamaged(Path root) {
    return Files.exists(root.resolve(MARKER));
  }

  void markDamaged(String cause) throws IOException {
    Files.writeString(marker(), cause + "\n");
    Folders.sync(root);
  }

  /** For a folder whose damaged data an operator has removed. */
  void unmark() throws IOException {
    Files.deleteIfExists(marker());
    Folders.sync(root);
  }

  /**
   * Moves the log and the state to a new numbered folder under {@code damaged/}, and returns that.
   * Nothing there is ever replaced. The marker moves last, so the next start finishes after a
   * crash.
   */
  Path setAside() throws IOException {
    Path all = Folders.create(root.resolve(SET_ASIDE));
    int number = 1;
    while (Files.exists(all.resolve(Integer.toString(number)))) {
      number++;
    }
    Path kept = Folders.create(all.resolve(Integer.toString(number)));
    Folders.sync(all);
    putStateBackAsFound();
    for (Path part : List.of(log(), state(), marker())) {
      if (Files.exists(part)) {
        Files.move(part, kept.resolve(part.getFileName()));
        Folders.sync(kept);
        Folders.sync(root);
      }
    }
    Folders.create(log());
    return kept;
  }

  static boolean isBeingRestored(Path root) {
    return Files.exists(root.resolve(RESTORING));
  }

  /** Marks the folder as unfit to start on, and deletes what an earlier attempt left. */
  void beginRestore() throws IOException {
    Files.writeString(root.resolve(RESTORING), "");
    Folders.sync(root);
    delete(state());
    delete(log());
    Folders.create(log());
  }

  void endRestore() throws IOException {
    Folders.sync(root);
    Files.deleteIfExists(root.resolve(RESTORING));
    Folders.sync(root);
  }

  private Path marker() {
    return root.resolve(MARKER);
  }

  static void delete(Path tree) throws IOException {
    if (Files.exists(tree)) {
      try (var paths = Files.walk(tree)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
