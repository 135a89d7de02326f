package gavel.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;

/** A ledger node's folder, locked against a second process. */
final class DataFolder implements AutoCloseable {
  private static final String STATE = "state";

  private final Path root;
  private final FileChannel lock;

  DataFolder(Path root) throws IOException {
    this.root = Files.createDirectories(root);
    lock = FileChannel.open(root.resolve("lock"), CREATE, WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw new IOException("another ledger node is using " + root);
    }
    Files.createDirectories(log());
    SegmentLog.sync(root);
    SegmentLog.sync(root.resolve(".."));
  }

  /** Whether a node has run in the folder before. */
  static boolean hasState(Path root) {
    return Files.exists(root.resolve(STATE));
  }

  Path log() {
    return root.resolve("log");
  }

  Path state() {
    return root.resolve(STATE);
  }

  /** Where the last damaged log and state are kept for an operator to look at. */
  Path setAsideTo() {
    return root.resolve("damaged");
  }

  /** Whether damage was found and has not been set aside yet. */
  boolean isMarkedDamaged() {
    return Files.exists(marker());
  }

  void markDamaged(String cause) throws IOException {
    Files.writeString(marker(), cause + "\n");
    SegmentLog.sync(root);
  }

  /**
   * Leaves the folder empty. A crash part of the way leaves it marked, so the next start ends it.
   */
  void setAside() throws IOException {
    Files.createDirectories(setAsideTo());
    for (Path part : List.of(log(), state(), marker())) {
      if (Files.exists(part)) {
        Path kept = setAsideTo().resolve(part.getFileName());
        delete(kept);
        Files.move(part, kept);
      }
    }
    Files.createDirectories(log());
    SegmentLog.sync(root);
  }

  private Path marker() {
    return root.resolve("DAMAGED");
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
