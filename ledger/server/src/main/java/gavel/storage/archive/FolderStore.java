package gavel.storage.archive;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import gavel.files.Draft;
import gavel.files.Folders;
import gavel.ports.ObjectStore;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;

/** Objects as files under a folder, which several machines may share. */
final class FolderStore implements ObjectStore {
  private final Path root;
  private final FolderCalls calls;

  FolderStore(Path root, Duration silence) {
    calls = new FolderCalls(silence);
    this.root = root;
  }

  @Override
  public void prepare() throws IOException {
    calls.make(() -> Folders.create(root));
  }

  /** A folder that has gone may only be unmounted, so it is not made again. */
  private void requireRoot() throws IOException {
    if (!Files.isDirectory(root)) {
      throw new IOException("there is no folder " + root);
    }
  }

  @Override
  public boolean create(String name, ByteString content) throws IOException {
    return calls.make(() -> write(name, content));
  }

  private boolean write(String name, ByteString content) throws IOException {
    requireRoot();
    Path file = root.resolve(name);
    Folders.create(Objects.requireNonNull(file.getParent()));
    try (var draft = new Draft(file)) {
      try (var out = Files.newOutputStream(draft.path())) {
        content.writeTo(out);
      }
      return draft.link();
    }
  }

  @Override
  public ByteString get(String name) throws IOException {
    return calls.make(() -> read(name));
  }

  private ByteString read(String name) throws IOException {
    try {
      return UnsafeByteOperations.unsafeWrap(Files.readAllBytes(root.resolve(name)));
    } catch (NoSuchFileException _) {
      requireRoot();
      throw new DamagedException(name + " is missing");
    }
  }

  @Override
  public boolean has(String name) throws IOException {
    return calls.make(
        () -> {
          boolean found = Files.exists(root.resolve(name));
          requireRoot();
          return found;
        });
  }

  @Override
  public long scarceRoom() throws IOException {
    return calls.make(
        () -> {
          requireRoot();
          long free = root.toFile().getUsableSpace();
          return free < root.toFile().getTotalSpace() / 2 ? free : Long.MAX_VALUE;
        });
  }

  @Override
  public List<String> list(String prefix, String after, int most) throws IOException {
    return calls.makeLong(
        progress -> {
          NavigableSet<String> names = new TreeSet<>();
          collect(prefix, after, most, names, progress);
          requireRoot();
          return List.copyOf(names);
        });
  }

  private void collect(
      String folder, String after, int most, NavigableSet<String> into, Runnable progress)
      throws IOException {
    try (var entries = Files.newDirectoryStream(root.resolve(folder), "[!.]*")) {
      for (Path entry : entries) {
        progress.run();
        String name = folder + entry.getFileName();
        boolean early = (name + "/").compareTo(after) < 0 && !after.startsWith(name + "/");
        if (early || (into.size() == most && name.compareTo(into.last()) > 0)) {
          continue;
        }
        if (Files.isDirectory(entry)) {
          collect(name + "/", after, most, into, progress);
        } else if (name.compareTo(after) > 0) {
          into.add(name);
          if (into.size() > most) {
            into.pollLast();
          }
        }
      }
    } catch (NoSuchFileException _) {
      // No object has that prefix.
    } catch (DirectoryIteratorException e) {
      throw e.getCause();
    }
  }

  @Override
  public void deleteUnfinished(String prefix, long beforeMillis) throws IOException {
    calls.makeLong(
        progress -> {
          removeDrafts(prefix, beforeMillis, progress);
          return prefix;
        });
  }

  private void removeDrafts(String prefix, long beforeMillis, Runnable progress)
      throws IOException {
    try (var folders = Files.newDirectoryStream(root.resolve(prefix), Files::isDirectory)) {
      for (Path folder : folders) {
        progress.run();
        try (var drafts = Files.newDirectoryStream(folder, ".*")) {
          for (Path draft : drafts) {
            if (Files.getLastModifiedTime(draft).toMillis() < beforeMillis) {
              remove(draft);
            }
          }
        } catch (NoSuchFileException _) {
          // Its writer is at work, and the next expiry looks again.
        }
      }
    } catch (NoSuchFileException _) {
      // No object has that prefix.
    } catch (DirectoryIteratorException e) {
      throw e.getCause();
    }
  }

  @Override
  public void delete(String name) throws IOException {
    calls.make(
        () -> {
          remove(root.resolve(name));
          return name;
        });
  }

  private static void remove(Path file) throws IOException {
    Files.deleteIfExists(file);
    try {
      Files.deleteIfExists(Objects.requireNonNull(file.getParent()));
    } catch (DirectoryNotEmptyException _) {
      // It goes with its last object.
    }
  }
}
