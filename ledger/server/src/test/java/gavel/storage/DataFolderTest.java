package gavel.storage;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.ledger.disk.Database;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
  private static final Set<PosixFilePermission> OPEN = PosixFilePermissions.fromString("rwxr-xr-x");

  @TempDir Path root;

  @Test
  void anExistingFolderIsClosedToOtherUsers() throws IOException {
    List<String> parts = List.of("", "log", "state", "damaged");
    for (String part : parts) {
      Files.setPosixFilePermissions(Files.createDirectories(root.resolve(part)), OPEN);
    }
    new DataFolder(root).close();
    assertPrivate(parts);
  }

  @Test
  void whatIsMadeInASharedFolderIsPrivate() throws IOException {
    Files.createDirectory(Files.setPosixFilePermissions(root, OPEN).resolve("another program's"));
    RocksDatabase.loadLibrary();
    try (var folder = new DataFolder(root)) {
      folder.markDamaged("by the test");
      folder.setAside();
      new RocksDatabase(folder.state(), Runnable::run, _ -> {}).close();
    }
    assertPrivate(List.of("log", "state", "damaged"));
    assertThat(Files.getPosixFilePermissions(root)).isEqualTo(OPEN);
  }

  @Test
  void nothingThatWasSetAsideIsEverReplaced() throws IOException {
    // Where 0.4.0 put it.
    Files.writeString(Files.createDirectories(root.resolve("damaged/log")).resolve("segment"), "0");
    try (var folder = new DataFolder(root)) {
      for (String time : List.of("1", "2")) {
        Files.writeString(folder.log().resolve("segment"), time);
        folder.markDamaged("by the test");
        folder.setAside();
      }
    }

    assertThat(root.resolve("damaged/log/segment")).hasContent("0");
    assertThat(root.resolve("damaged/1/log/segment")).hasContent("1");
    assertThat(root.resolve("damaged/2/log/segment")).hasContent("2");
    assertThat(root.resolve("log")).isEmptyDirectory();
  }

  @Test
  void tablesThatADamagedManifestForgetsAreSetAsideToo() throws Exception {
    RocksDatabase.loadLibrary();
    try (var folder = new DataFolder(root)) {
      Path manifest;
      long beforeTheTable;
      try (var database = new RocksDatabase(folder.state(), Runnable::run, _ -> {})) {
        manifest =
            folder.state().resolve(Files.readString(folder.state().resolve("CURRENT")).strip());
        beforeTheTable = Files.size(manifest);
        var flushed = new CountDownLatch(1);
        var pair = Map.entry(new byte[] {1}, new byte[] {2});
        database.write(List.of(new Database.Changes(1, List.of(pair))), true, flushed::countDown);
        flushed.await();
      }
      try (var cut = FileChannel.open(manifest, WRITE)) {
        cut.truncate(beforeTheTable);
      }

      folder.keepStateAsFound();
      new RocksDatabase(folder.state(), Runnable::run, _ -> {}).close();
      assertThat(folder.state()).isDirectoryNotContaining("glob:**.sst");
      folder.markDamaged("by the test");

      assertThat(folder.setAside().resolve("state")).isDirectoryContaining("glob:**.sst");
    }
  }

  private void assertPrivate(List<String> parts) throws IOException {
    for (String part : parts) {
      assertThat(Files.getPosixFilePermissions(root.resolve(part)))
          .as(part)
          .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }
  }
}
