package gavel.accounts;

import gavel.ports.SettlementSink.BooksRead;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** The rules of booking. Called inside a transaction. */
final class Books {
  /** One request that passed its signature check. */
  record Delivery(Charge charge, String body, Fence fence) {}

  enum Verdict {
    BOOKED,
    ALREADY_BOOKED,
    BODY_DIFFERS,
    FENCED,
    OTHER_CLUSTER,
    RAISED,
    GROWN,
    WHOLE,
    LOST
  }

  private record Posting(String account, String currency, long amount) {}

  private final SqliteDatabase database;

  /** Every held shard asks about the same bookings twice a second. */
  private BooksDigest lastDigest = BooksDigest.OF_NONE;

  Books(SqliteDatabase database) {
    this.database = database;
  }

  Verdict book(Delivery delivery) throws SQLException {
    Charge charge = delivery.charge();
    boolean current = raise(delivery.fence());
    // The id comes before the token: a deposed owner may still learn what is true.
    String known =
        database.first(
            "SELECT body FROM bookings WHERE id = ?", row -> row.getString(1), charge.id());
    if (delivery.body().equals(known)) {
      return Verdict.ALREADY_BOOKED;
    }
    if (known != null) {
      database.update(
          "INSERT OR IGNORE INTO conflicts (id, house, sale, body) VALUES (?, ?, ?, ?)",
          charge.id(),
          charge.house(),
          charge.sale(),
          delivery.body());
      return Verdict.BODY_DIFFERS;
    }
    if (!current) {
      return Verdict.FENCED;
    }
    long number = enter(charge, delivery.body());
    Fence sender = delivery.fence();
    database.update("INSERT INTO senders VALUES (?, ?, ?)", number, sender.shard(), sender.token());
    return Verdict.BOOKED;
  }

  /**
   * Shuts out a recovered shard's earlier owners, if it has read all that they booked. Otherwise
   * they may be alive, and nothing changes. Bookings are numbered from 1 with no gaps.
   */
  Verdict fence(Fence fence, BooksRead read) throws SQLException {
    if (isEpochTaken(fence.shard(), read)) {
      return Verdict.FENCED;
    }
    Long unread =
        database.first(
            "SELECT number FROM bookings LEFT JOIN senders ON booking = number WHERE number > ?"
                + " AND (token IS NULL OR (token < ? AND ? IN (shard, ?))) LIMIT 1",
            row -> row.getLong(1),
            areOurs(read) ? read.bookings() : 0,
            fence.token(),
            fence.shard(),
            Fence.EVERY_SHARD);
    if (unread != null) {
      return Verdict.GROWN;
    }
    if (!raise(fence)) {
      return Verdict.FENCED;
    }
    database.update(
        "INSERT OR IGNORE INTO recoveries VALUES (?, ?, ?)",
        fence.shard(),
        read.firstToken(),
        read.recovery());
    return Verdict.RAISED;
  }

  /** Whether what was read is how these books begin. Otherwise its length says nothing of them. */
  private boolean areOurs(BooksRead read) throws SQLException {
    if (read.digest() == 0) {
      return true;
    }
    String last = "SELECT 1 FROM bookings WHERE number = ?";
    if (database.rows(last, row -> true, read.bookings()).isEmpty()) {
      return false;
    }
    if (lastDigest.bookings() != read.bookings()) {
      lastDigest = BooksDigest.of(database, read.bookings());
    }
    return lastDigest.sum() == read.digest();
  }

  /** A recovery sends nothing until it is confirmed, so a token of its epoch is another's. */
  private boolean isEpochTaken(int shard, BooksRead read) throws SQLException {
    Long holder =
        database.first(
            "SELECT recovery FROM recoveries WHERE shard = ? AND first_token = ?",
            row -> row.getLong(1),
            shard,
            read.firstToken());
    if (holder != null) {
      return holder != read.recovery();
    }
    return !database
        .rows(
            "SELECT 1 FROM fences WHERE token >= ? AND (shard IN (?, ?) OR ?) LIMIT 1",
            row -> true,
            read.firstToken(),
            shard,
            Fence.EVERY_SHARD,
            shard == Fence.EVERY_SHARD)
        .isEmpty();
  }

  /** Remembers the shard's highest token, and says whether this is it. */
  private boolean raise(Fence fence) throws SQLException {
    Long highest =
        database.first(
            "SELECT token FROM fences WHERE shard IN (?, ?) ORDER BY token DESC LIMIT 1",
            row -> row.getLong(1),
            fence.shard(),
            Fence.EVERY_SHARD);
    if (highest == null || fence.token() > highest) {
      database.update("INSERT OR REPLACE INTO fences VALUES (?, ?)", fence.shard(), fence.token());
      return true;
    }
    return fence.token() == highest;
  }

  private long enter(Charge charge, String body) throws SQLException {
    List<Posting> postings = postings(charge);
    long number =
        database
            .rows(
                "INSERT INTO bookings (id, settlement, sequence, house, sale, body)"
                    + " VALUES (?, ?, ?, ?, ?, ?) RETURNING number",
                row -> row.getLong(1),
                charge.id(),
                charge.settlement(),
                charge.sequence(),
                charge.house(),
                charge.sale(),
                body)
            .getFirst();
    for (int line = 0; line < postings.size(); line++) {
      Posting posting = postings.get(line);
      database.update(
          "INSERT INTO postings VALUES (?, ?, ?, ?, ?)",
          number,
          line,
          posting.account(),
          posting.currency(),
          posting.amount());
    }
    return number;
  }

  /**
   * A settlement and its adjustments may arrive in any order. The latest stands: it reverses what
   * was posted before it, and one that is already superseded posts nothing.
   */
  private List<Posting> postings(Charge charge) throws SQLException {
    Long superseding =
        database.first(
            "SELECT number FROM bookings WHERE settlement = ? AND sequence >= ? LIMIT 1",
            row -> row.getLong(1),
            charge.settlement(),
            charge.sequence());
    if (superseding != null) {
      return List.of();
    }
    var postings = new ArrayList<>(reversal(charge.settlement()));
    String currency = charge.currency();
    postings.add(new Posting("buyer:" + charge.buyer(), currency, charge.total()));
    postings.add(new Posting("sellers", currency, -charge.hammer()));
    long premium = charge.premium();
    for (Charge.Line other : charge.otherCharges()) {
      postings.add(new Posting("charge:" + other.code(), currency, -other.amount()));
      premium -= other.amount();
    }
    postings.add(new Posting("premium", currency, -premium));
    postings.add(new Posting("tax", currency, -charge.tax()));
    postings.removeIf(posting -> posting.amount() == 0);
    return postings;
  }

  /** It is read from the postings, since an earlier release may have posted a body otherwise. */
  private List<Posting> reversal(String settlement) throws SQLException {
    return database.rows(
        "SELECT account, currency, -sum(amount) FROM bookings JOIN postings ON booking = number"
            + " WHERE settlement = ? GROUP BY account, currency ORDER BY account, currency",
        row -> new Posting(row.getString(1), row.getString(2), row.getLong(3)),
        settlement);
  }
}
