package gavel.accounts;

import java.math.BigInteger;
import java.sql.SQLException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.util.RawValue;

/**
 * What staff can read of one house's sale. It has its own connection, so it never slows booking.
 */
final class Reports implements AutoCloseable {
  static final int PAGE = 1000;

  /** Begins a cursor, which counts the sale's own rows so as to tell nothing of other houses. */
  static final String CURSOR = "n";

  /** A list, by its name in the path and in the answer. */
  enum Listing {
    SETTLEMENTS("settlements", "bookings WHERE id = settlement AND"),
    ADJUSTMENTS("adjustments", "bookings WHERE id != settlement AND"),
    CONFLICTS("conflicts", "conflicts WHERE");

    private final String label;
    private final String sql;

    Listing(String label, String source) {
      this.label = label;
      this.sql =
          "SELECT body FROM %s house = ? AND sale = ? ORDER BY number LIMIT ? OFFSET ?"
              .formatted(source);
    }
  }

  record Balance(String account, String currency, BigInteger balance) {}

  private final SqliteDatabase database;

  Reports(SqliteDatabase database) {
    this.database = database;
  }

  synchronized Map<String, @Nullable Object> page(
      Listing listing, String house, String sale, long after) throws SQLException {
    List<String> entries =
        database.rows(listing.sql, row -> row.getString(1), house, sale, PAGE + 1, after);
    var page = new LinkedHashMap<String, @Nullable Object>();
    page.put(listing.label, entries.stream().limit(PAGE).map(RawValue::new).toList());
    page.put("next", entries.size() > PAGE ? CURSOR + (after + PAGE) : null);
    return page;
  }

  /** The amounts' halves are added apart, since SQLite's sum fails beyond 64 bits. */
  synchronized Map<String, List<Balance>> balances(String house, String sale) throws SQLException {
    return Map.of(
        "balances",
        database.rows(
            "SELECT account, currency, sum(amount >> 32), sum(amount & 0xffffffff)"
                + " FROM bookings JOIN postings ON booking = number"
                + " WHERE house = ? AND sale = ? GROUP BY 1, 2 ORDER BY 1, 2",
            row ->
                new Balance(
                    row.getString(1),
                    row.getString(2),
                    BigInteger.valueOf(row.getLong(3))
                        .shiftLeft(32)
                        .add(BigInteger.valueOf(row.getLong(4)))),
            house,
            sale));
  }

  synchronized long highestToken() throws SQLException {
    return Bookings.highestToken(database);
  }

  synchronized int ownReceivers() throws SQLException {
    return LatestBookings.ownReceivers(database);
  }

  synchronized Map<Integer, Instant> latest(int firstShard) throws SQLException {
    return LatestBookings.in(database, firstShard);
  }

  @Override
  public synchronized void close() throws SQLException {
    database.close();
  }
}
