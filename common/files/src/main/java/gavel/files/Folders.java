package gavel.files;

import static java.nio.file.StandardOpenOption.READ;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.slf4j.LoggerFactory;

/** Folders that only their owner can enter, and whose entries outlive a power cut. */
public final class Folders {
  private static final Set<PosixFilePermission> OWNER =
      PosixFilePermissions.fromString("rwx------");

  /** What a file system keeps at its own root. */
  private static final String LOST_AND_FOUND = "lost+found";

  private Folders() {}

  /** Makes a folder and its parents, where they are missing. */
  public static Path create(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      Path parent = create(requireNonNull(folder.toAbsolutePath().getParent()));
      Files.createDirectories(folder, PosixFilePermissions.asFileAttribute(OWNER));
      sync(parent);
    }
    return folder;
  }

  /**
   * Shuts other users out of the named entries of a folder, and out of the folder itself unless it
   * holds anything else: it may be one that others need, such as {@code /var/lib}.
   */
  public static void makePrivate(Path folder, Set<String> ours) throws IOException {
    boolean shared = false;
    try (var entries = Files.newDirectoryStream(folder)) {
      for (Path entry : entries) {
        String name = entry.getFileName().toString();
        if (ours.contains(name)) {
          shutOthersOut(entry);
        } else {
          shared |= !name.equals(LOST_AND_FOUND);
        }
      }
    }
    if (!shared) {
      shutOthersOut(folder);
    }
  }

  private static void shutOthersOut(Path path) throws IOException {
    try {
      Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(path);
      if (permissions.retainAll(OWNER)) {
        Files.setPosixFilePermissions(path, permissions);
      }
    } catch (NoSuchFileException _) {
      // It has gone since it was listed.
    } catch (FileSystemException e) {
      // Only its owner may change it, and a mounted volume is often root's.
      LoggerFactory.getLogger(Folders.class)
          .atWarn()
          .addKeyValue("cause", e.getMessage())
          .log("could not shut other users out");
    }
  }

  /** Makes every creation, renaming and deletion in a folder durable. */
  public static void sync(Path folder) throws IOException {
    try (var entries = FileChannel.open(folder, READ)) {
      entries.force(true);
    }
  }
}
