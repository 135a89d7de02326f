package gavel.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FoldersTest {
  private static final String OPEN = "rwxr-xr-x";
  private static final String PRIVATE = "rwx------";

  @TempDir Path root;

  @Test
  void eachNewFolderIsPrivateAndSyncedIntoItsParent(@TempDir Path scratch) throws IOException {
    Path inner = root.resolve("outer/inner");
    assertThat(Syncs.during(scratch, () -> Folders.create(inner)))
        .containsExactly(root, root.resolve("outer"));
    assertThat(mode(inner)).isEqualTo(PRIVATE);
  }

  @Test
  void aFolderThatHoldsOnlyWhatIsOursBecomesPrivate() throws IOException {
    open(root);
    Path state = open(root.resolve("state"));
    open(root.resolve("lost+found"));
    Folders.makePrivate(root, Set.of("state", "absent"));
    assertThat(mode(state)).isEqualTo(PRIVATE);
    assertThat(mode(root)).isEqualTo(PRIVATE);
  }

  @Test
  void inASharedFolderOnlyWhatIsOursDoes() throws IOException {
    open(root);
    Path state = open(root.resolve("state"));
    Path theirs = open(root.resolve("postgresql"));
    Folders.makePrivate(root, Set.of("state"));
    assertThat(mode(state)).isEqualTo(PRIVATE);
    assertThat(mode(theirs)).isEqualTo(OPEN);
    assertThat(mode(root)).isEqualTo(OPEN);
  }

  private static Path open(Path folder) throws IOException {
    return Files.setPosixFilePermissions(
        Files.createDirectories(folder), PosixFilePermissions.fromString(OPEN));
  }

  static String mode(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }
}
