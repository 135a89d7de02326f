package gavel.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** Files that only their owner may read. */
final class PrivateFiles {
  private PrivateFiles() {}

  /** Replaces the file whole: a reader or a power cut finds the old text or the new. */
  static void write(Path file, String text) throws IOException {
    // Temporary files are created with mode 0600.
    Path draft = Files.createTempFile(file.toAbsolutePath().resolveSibling("."), ".draft", null);
    Files.writeString(draft, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
