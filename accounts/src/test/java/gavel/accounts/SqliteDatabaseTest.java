package gavel.accounts;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SqliteDatabaseTest {
  @TempDir Path folder;

  @Test
  void theBooksArePrivateWhetherTheyAreNewOrWereLeftOpen() throws Exception {
    for (int start = 0; start < 2; start++) {
      Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxr-xr-x"));
      try (SqliteDatabase _ = SqliteDatabase.open(folder)) {
        assertThat(mode(folder)).isEqualTo("rwx------");
        for (String ending : List.of("", "-wal", "-shm")) {
          Path file = folder.resolve(SqliteDatabase.FILE + ending);
          assertThat(mode(file)).isEqualTo("rw-------");
          Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
        }
      }
    }
  }

  private static String mode(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }
}
