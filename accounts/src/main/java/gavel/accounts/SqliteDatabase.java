package gavel.accounts;

import static java.nio.charset.StandardCharsets.UTF_8;

import gavel.files.Folders;
import gavel.sqlite.Sqlite;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;
import org.sqlite.SQLiteConfig;

/** One connection to the receiver's SQLite file, for one thread at a time. */
final class SqliteDatabase extends Sqlite {
  static final String FILE = "accounts.db";

  private static final int FORMAT = 1;

  /** Who made each booking. Earlier releases ignore it, so it needs no format of its own. */
  private static final String SENDERS =
      "CREATE TABLE IF NOT EXISTS senders (booking INTEGER PRIMARY KEY REFERENCES bookings,"
          + " shard INTEGER NOT NULL, token INTEGER NOT NULL) STRICT";

  /** Which recovery was confirmed in each epoch. Earlier releases ignore it too. */
  private static final String RECOVERIES =
      "CREATE TABLE IF NOT EXISTS recoveries (shard INTEGER, first_token INTEGER,"
          + " recovery INTEGER NOT NULL, PRIMARY KEY (shard, first_token)) STRICT";

  /** The clusters whose ledgers have said where they are. A house's own receiver has none. */
  private static final String ANNOUNCED =
      "CREATE TABLE IF NOT EXISTS announced (cluster TEXT PRIMARY KEY) STRICT";

  private SqliteDatabase(Connection connection) {
    super(connection);
  }

  static SqliteDatabase open(Path folder) throws IOException {
    Path file = Folders.create(folder).resolve(FILE);
    var config = new SQLiteConfig();
    config.setJournalMode(SQLiteConfig.JournalMode.WAL);
    config.setSynchronous(SQLiteConfig.SynchronousMode.FULL);
    config.setGetGeneratedKeys(false);
    try (InputStream schema = SqliteDatabase.class.getResourceAsStream("schema.sql")) {
      var database = new SqliteDatabase(config.createConnection("jdbc:sqlite:" + file.toUri()));
      database.prepare(new String(schema.readAllBytes(), UTF_8));
      Folders.makePrivate(folder, Set.of(FILE, FILE + "-wal", FILE + "-shm"));
      return database;
    } catch (SQLException e) {
      throw new IOException("cannot open " + file + ": " + e.getMessage(), e);
    }
  }

  /** Opens books that must already be there, changes nothing, and refuses any that are damaged. */
  static SqliteDatabase openToRead(Path folder) throws IOException, SQLException {
    var config = new SQLiteConfig();
    config.setReadOnly(true);
    // SQLite makes files beside the books even to read them, unless it is told that nothing writes.
    boolean isSealedCopy =
        !Files.isWritable(folder) && Files.notExists(folder.resolve(FILE + "-wal"));
    String uri = folder.resolve(FILE).toUri() + (isSealedCopy ? "?immutable=1" : "");
    var database = new SqliteDatabase(config.createConnection("jdbc:sqlite:" + uri));
    try {
      requireFormat(database.format());
      String verdict = database.rows("PRAGMA integrity_check", row -> row.getString(1)).getFirst();
      if (!verdict.equals("ok")
          || WriteAheadLog.hidesCommits(folder.resolve(FILE + "-wal"), database)) {
        throw new SQLException("they are damaged");
      }
      return database;
    } catch (IOException | SQLException e) {
      database.close();
      throw e;
    }
  }

  private int format() throws SQLException {
    return rows("PRAGMA user_version", row -> row.getInt(1)).getFirst();
  }

  private static void requireFormat(int format) throws SQLException {
    if (format != FORMAT) {
      throw new SQLException("its format is " + format + ", and this version reads " + FORMAT);
    }
  }

  private void prepare(String schema) throws SQLException {
    int format = format();
    if (format == 0) {
      transaction(() -> script(schema));
    } else {
      requireFormat(format);
    }
    script(SENDERS);
    script(RECOVERIES);
    script(ANNOUNCED);
    script(Runs.TABLE);
    script(ServedCluster.TABLE);
    // A crash can leave a commit written but not synced, and a repeat would be told it is booked.
    // Any commit syncs the whole log. A checkpoint would not, if a backup blocked it.
    script("PRAGMA user_version = " + FORMAT);
  }
}
