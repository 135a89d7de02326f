package gavel.accounts;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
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

  /** No checkpoint can pass a reader of older books, as a backup is. A commit syncs the log too. */
  @Test
  void aStartSyncsTheLogThoughABackupIsReading() throws Exception {
    String url = "jdbc:sqlite:" + folder.resolve(SqliteDatabase.FILE);
    try (SqliteDatabase earlier = SqliteDatabase.open(folder);
        Connection backup = DriverManager.getConnection(url);
        Statement reading = backup.createStatement()) {
      backup.setAutoCommit(false);
      reading.execute("SELECT count(*) FROM bookings");
      earlier.update("INSERT INTO announced VALUES ('since the backup began')");
      long before = commitsSeenBy(earlier);

      SqliteDatabase.open(folder).close();

      assertThat(commitsSeenBy(earlier)).isGreaterThan(before);
    }
  }

  private static long commitsSeenBy(SqliteDatabase database) throws SQLException {
    return database.rows("PRAGMA data_version", row -> row.getLong(1)).getFirst();
  }

  private static String mode(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }
}
