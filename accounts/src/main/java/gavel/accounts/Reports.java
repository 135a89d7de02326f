package gavel.accounts;

import java.sql.SQLException;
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
          "SELECT number, body FROM %s house = ? AND sale = ? AND number > ? ORDER BY number LIMIT ?"
              .formatted(source);
    }
  }

  record Balance(String account, String currency, long balance) {}

  private record Entry(long number, String body) {}

  private final Database database;

  Reports(Database database) {
    this.database = database;
  }

  synchronized Map<String, @Nullable Object> page(
      Listing listing, String house, String sale, long after) throws SQLException {
    List<Entry> entries =
        database.rows(
            listing.sql,
            row -> new Entry(row.getLong(1), row.getString(2)),
            house,
            sale,
            after,
            PAGE + 1);
    var page = new LinkedHashMap<String, @Nullable Object>();
    page.put(
        listing.label,
        entries.stream().limit(PAGE).map(each -> new RawValue(each.body())).toList());
    page.put("next", entries.size() > PAGE ? Long.toString(entries.get(PAGE - 1).number()) : null);
    return page;
  }

  synchronized Map<String, List<Balance>> balances(String house, String sale) throws SQLException {
    return Map.of(
        "balances",
        database.rows(
            "SELECT account, currency, sum(amount) FROM bookings JOIN postings ON booking = number"
                + " WHERE house = ? AND sale = ? GROUP BY 1, 2 ORDER BY 1, 2",
            row -> new Balance(row.getString(1), row.getString(2), row.getLong(3)),
            house,
            sale));
  }

  @Override
  public synchronized void close() throws SQLException {
    database.close();
  }
}
