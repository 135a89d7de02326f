package gavel.accounts;

import gavel.ports.SettlementSink.Position;
import java.security.SecureRandom;
import java.sql.SQLException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The books record each start of the receiver under a random id. A count of bookings alone would
 * not show a loss, since books that were put back from a copy soon grow past it again.
 */
final class Runs {
  /** In an answer, where the books stand. In a webhook, a position that they must have passed. */
  static final String HEADER = "Gavel-Books";

  /** Earlier releases ignore it, so it needs no format of its own. */
  static final String TABLE =
      "CREATE TABLE IF NOT EXISTS runs (number INTEGER PRIMARY KEY,"
          + " id INTEGER NOT NULL UNIQUE, began_after INTEGER NOT NULL) STRICT";

  private static final Pattern FORM = Pattern.compile("run=(\\d{1,18}), bookings=(\\d{1,18})");
  private static final long ID_BOUND = 1_000_000_000_000_000_000L;

  private final SqliteDatabase database;
  private final long id = new SecureRandom().nextLong(ID_BOUND);

  /** Begins a run. */
  Runs(SqliteDatabase database) throws SQLException {
    this.database = database;
    database.update("INSERT INTO runs (id, began_after) VALUES (?, ?)", id, bookings());
  }

  Position position() throws SQLException {
    return new Position(id, bookings());
  }

  /** Whether these books have all that was booked up to that position. */
  boolean passedThrough(Position position) throws SQLException {
    Long reached =
        database.first(
            "SELECT coalesce(next.began_after, ?) FROM runs"
                + " LEFT JOIN runs AS next ON next.number = runs.number + 1 WHERE runs.id = ?",
            row -> row.getLong(1),
            bookings(),
            position.run());
    return reached != null && reached >= position.bookings();
  }

  private long bookings() throws SQLException {
    return database.rows("SELECT max(number) FROM bookings", row -> row.getLong(1)).getFirst();
  }

  static String header(Position position) {
    return "run=" + position.run() + ", bookings=" + position.bookings();
  }

  static @Nullable Position parse(String header) {
    Matcher parts = FORM.matcher(header);
    return parts.matches()
        ? new Position(Long.parseLong(parts.group(1)), Long.parseLong(parts.group(2)))
        : null;
  }
}
