package gavel.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveOwnerTest {
  @TempDir Path archive;

  @Test
  void theLedgersUserMayRestoreAndLeavesNothingBehind() throws IOException {
    Path objects = Files.createDirectory(archive.resolve("cluster"));

    Stores.requireLedgersUser(archive.toString(), "cluster");

    assertThat(objects).isEmptyDirectory();
  }

  @Test
  void rootMayNotWriteWhatTheLedgersCouldNotRead() throws IOException {
    assumeTrue(System.getProperty("user.name").equals("root"), "only root can give a folder away");
    Path objects = Files.createDirectory(archive.resolve("cluster"));
    Files.setAttribute(objects, "unix:uid", 10001);

    assertThatThrownBy(() -> Stores.requireLedgersUser(archive.toString(), "cluster"))
        .hasMessageContaining("run this as the ledgers' user");
    assertThat(objects).isEmptyDirectory();
  }
}
