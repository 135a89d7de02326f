package gavel.accounts;

import gavel.ports.Deadlines;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the books to one cluster. A restore has a new id, and so has a rehearsal of one. What tells
 * them apart is that the real cluster goes on calling during a rehearsal. So a newcomer takes over
 * only if the served cluster stays silent while it asks, and is otherwise barred for good. An
 * operator's pin overrules all of that. Called inside a transaction.
 */
final class ServedCluster {
  static final String HEADER = "Gavel-Cluster";

  /** Earlier releases ignore it. A cluster that is here and is not served is barred. */
  static final String TABLE =
      "CREATE TABLE IF NOT EXISTS clusters (id TEXT PRIMARY KEY, served INTEGER NOT NULL) STRICT";

  /** The most that one call adds, so that a pause of this process does not pass for silence. */
  private static final long STEP_MILLIS = 1000;

  private static final Logger LOG = LoggerFactory.getLogger(ServedCluster.class);

  private record Newcomer(long calledAt, long waitedMillis) {}

  private final SqliteDatabase database;
  private final String pin;
  private final LongSupplier millis;
  private final Map<String, Newcomer> newcomers = new HashMap<>();

  /** {@code pin} is the only id to serve, or "". */
  ServedCluster(SqliteDatabase database, String pin, LongSupplier millis) {
    this.database = database;
    this.pin = pin;
    this.millis = millis;
  }

  /**
   * Takes note of a call. A ledger with no id sends "", and is served until one with an id calls.
   */
  boolean admits(String id) throws SQLException {
    if (!pin.isEmpty() && !pin.equals(id)) {
      return false;
    }
    String served = served();
    if (id.isEmpty()) {
      return served == null;
    }
    if (!id.equals(served)) {
      if (served != null && pin.isEmpty() && (isBarred(id) || !hasWaited(id))) {
        return false;
      }
      database.update("UPDATE clusters SET served = 0");
      database.update("INSERT OR REPLACE INTO clusters VALUES (?, 1)", id);
      newcomers.remove(id);
      LOG.atInfo().addKeyValue("cluster", id).log("serving a new cluster");
    }
    for (String rival : newcomers.keySet()) {
      database.update("INSERT OR IGNORE INTO clusters VALUES (?, 0)", rival);
      LOG.atWarn().addKeyValue("cluster", rival).log("barring a cluster that ran beside this one");
    }
    newcomers.clear();
    return true;
  }

  /** Takes note of an announcement, which keeps the books but takes them from no other cluster. */
  boolean hears(String id) throws SQLException {
    String served = served();
    return (served == null || served.equals(id) || pin.equals(id)) && admits(id);
  }

  private @Nullable String served() throws SQLException {
    return database.first("SELECT id FROM clusters WHERE served", row -> row.getString(1));
  }

  private boolean isBarred(String id) throws SQLException {
    return !database.rows("SELECT 1 FROM clusters WHERE id = ?", row -> true, id).isEmpty();
  }

  private boolean hasWaited(String id) {
    long now = millis.getAsLong();
    Newcomer last = newcomers.getOrDefault(id, new Newcomer(now, 0));
    long waited = last.waitedMillis + Math.min(now - last.calledAt, STEP_MILLIS);
    newcomers.put(id, new Newcomer(now, waited));
    return waited >= Deadlines.BOOKS_SILENCE;
  }
}
