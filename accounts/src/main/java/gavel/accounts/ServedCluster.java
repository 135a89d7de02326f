package gavel.accounts;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the books to one cluster. A restore has a new id, and so has a rehearsal of one. Only an
 * operator can tell them apart, so another cluster is served only on an operator's word.
 */
public final class ServedCluster {
  static final String HEADER = "Gavel-Cluster";

  /** A cluster that is here and is not served has been replaced, or was barred by 0.5.0. */
  static final String TABLE =
      "CREATE TABLE IF NOT EXISTS clusters (id TEXT PRIMARY KEY, served INTEGER NOT NULL) STRICT";

  private static final Logger LOG = LoggerFactory.getLogger(ServedCluster.class);

  private final SqliteDatabase database;
  private final String pin;

  /** {@code pin} is the only id to serve, or "". */
  ServedCluster(SqliteDatabase database, String pin) {
    this.database = database;
    this.pin = pin;
  }

  /** Gives the books in a folder to a restored cluster, if this user can write them. */
  public static void handOver(Path folder, String id) throws IOException {
    if (Files.isWritable(folder) && Files.isWritable(folder.resolve(SqliteDatabase.FILE))) {
      try (var books = SqliteDatabase.open(folder)) {
        books.transaction(() -> new ServedCluster(books, id).admits(id));
      } catch (SQLException e) {
        throw new IOException("cannot write the books in " + folder + ": " + e.getMessage(), e);
      }
    }
  }

  /**
   * Called inside a transaction. A ledger with no id sends "", and is served until one with an id
   * calls.
   */
  boolean admits(String id) throws SQLException {
    String served = served();
    String wanted = pin.isEmpty() ? served : pin;
    if (wanted != null && !wanted.equals(id)) {
      return false;
    }
    if (!id.isEmpty() && !id.equals(served)) {
      database.update("UPDATE clusters SET served = 0");
      database.update("INSERT OR REPLACE INTO clusters VALUES (?, 1)", id);
      LOG.atInfo().addKeyValue("cluster", id).log("serving a new cluster");
    }
    return true;
  }

  private @Nullable String served() throws SQLException {
    return database.first("SELECT id FROM clusters WHERE served", row -> row.getString(1));
  }
}
