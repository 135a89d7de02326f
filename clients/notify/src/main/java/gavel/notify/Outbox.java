package gavel.notify;

import gavel.files.Folders;
import gavel.notify.Notice.Channel;
import gavel.notify.Notice.Kind;
import gavel.sqlite.Sqlite;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.sqlite.SQLiteConfig;

/**
 * All that the notifier remembers, in one SQLite file. The feed's cursor moves in the transaction
 * that saves what its page calls for, and a notice goes only once it has been handed over. It holds
 * no name or address, so an erasure has nothing to find here.
 */
final class Outbox implements AutoCloseable {
  private static final String FILE = "notices.db";

  /** What was sent is dated by this machine's clock, and events by the cluster's. */
  private static final long CLOCK_SLACK_MS = 3_600_000;

  private static final String KEY = "sale, lot, bidder, kind, channel";
  private static final String IS_KEY = " WHERE (" + KEY + ") = (?, ?, ?, ?, ?)";
  private static final String SCHEMA =
      """
      CREATE TABLE IF NOT EXISTS feed (house TEXT, since INTEGER, cursor TEXT) STRICT;
      CREATE TABLE IF NOT EXISTS unapproved (sale TEXT, bidder TEXT,
        PRIMARY KEY (sale, bidder)) STRICT, WITHOUT ROWID;
      CREATE INDEX IF NOT EXISTS unapproved_bidders ON unapproved (bidder);
      CREATE TABLE IF NOT EXISTS house_approvals (bidder TEXT PRIMARY KEY, at INTEGER) STRICT;
      CREATE TABLE IF NOT EXISTS let_in_by_house (bidder TEXT, sale TEXT,
        PRIMARY KEY (bidder, sale)) STRICT, WITHOUT ROWID;
      CREATE TABLE IF NOT EXISTS aside (number INTEGER PRIMARY KEY, sale TEXT, event TEXT) STRICT;
      CREATE INDEX IF NOT EXISTS sales_aside ON aside (sale, number);
      CREATE TABLE IF NOT EXISTS interests (sale TEXT, lot TEXT, bidder TEXT, how TEXT,
        PRIMARY KEY (sale, lot, bidder, how)) STRICT, WITHOUT ROWID;
      CREATE TABLE IF NOT EXISTS notices (sale TEXT, lot TEXT, bidder TEXT, kind TEXT, channel TEXT,
        cause TEXT, latest TEXT, at INTEGER, due INTEGER, attempts INTEGER,
        PRIMARY KEY (sale, lot, bidder, kind, channel)) STRICT, WITHOUT ROWID;
      CREATE INDEX IF NOT EXISTS turns ON notices (channel, due);
      CREATE INDEX IF NOT EXISTS urgent ON notices (channel, due) WHERE kind = 'OUTBID';
      CREATE TABLE IF NOT EXISTS told (sale TEXT, lot TEXT, bidder TEXT, kind TEXT, channel TEXT,
        gist TEXT, at INTEGER, PRIMARY KEY (sale, lot, bidder, kind, channel)) STRICT, WITHOUT ROWID;
      """;

  /** Why a lot concerns a bidder. */
  enum Interest {
    BID,
    /** A maximum in a sealed book, which may yet be cancelled. */
    HELD,
    WATCH,
    /** They had no bid that Gavel took from them directly, as in the room. */
    BOUGHT
  }

  interface Work {
    void run() throws SQLException;
  }

  /** When it first ran. Earlier events call for no notice. */
  final long since;

  private final Sqlite db;
  private final Set<Channel> channels;

  Outbox(Path folder, String house, Set<Channel> channels, long now) throws IOException {
    this.channels = channels;
    Path file = Folders.create(folder).resolve(FILE);
    var config = new SQLiteConfig();
    // Two notifiers on one file would each send everything.
    config.setLockingMode(SQLiteConfig.LockingMode.EXCLUSIVE);
    config.setJournalMode(SQLiteConfig.JournalMode.WAL);
    config.setSynchronous(SQLiteConfig.SynchronousMode.FULL);
    config.setGetGeneratedKeys(false);
    try {
      db = new Sqlite(config.createConnection("jdbc:sqlite:" + file.toUri()));
      db.script(SCHEMA);
      db.update(
          "INSERT INTO feed SELECT ?, ?, '' WHERE NOT EXISTS (SELECT 1 FROM feed)", house, now);
      Long first = db.first("SELECT since FROM feed WHERE house = ?", row -> row.getLong(1), house);
      if (first == null) {
        db.close();
        throw new IOException(folder + " is another house's; give each its own --data");
      }
      since = first;
    } catch (SQLException e) {
      throw new IOException(
          "cannot open " + file + ", which another notifier may be using: " + e.getMessage(), e);
    }
  }

  /** Every change is made inside this. */
  synchronized void change(Work work) throws SQLException {
    db.transaction(
        () -> {
          work.run();
          return true;
        });
  }

  synchronized String cursor() throws SQLException {
    return db.rows("SELECT cursor FROM feed", row -> row.getString(1)).getFirst();
  }

  void setCursor(String cursor) throws SQLException {
    db.update("UPDATE feed SET cursor = ?", cursor);
  }

  /** Keeps an event of a sale that cannot be read just now, behind any others of that sale. */
  void putAside(String sale, String event) throws SQLException {
    db.update("INSERT INTO aside (sale, event) VALUES (?, ?)", sale, event);
  }

  synchronized List<String> salesAside() throws SQLException {
    return db.rows("SELECT DISTINCT sale FROM aside", row -> row.getString(1));
  }

  synchronized List<String> firstAside(String sale, int most) throws SQLException {
    String sql = "SELECT event FROM aside WHERE sale = ? ORDER BY number LIMIT ?";
    return db.rows(sql, row -> row.getString(1), sale, most);
  }

  void dropFirstAside(String sale, int count) throws SQLException {
    String first = "SELECT number FROM aside WHERE sale = ? ORDER BY number LIMIT ?";
    db.update("DELETE FROM aside WHERE number IN (" + first + ")", sale, count);
  }

  void forget(String sale) throws SQLException {
    for (String table : List.of("unapproved", "let_in_by_house", "interests", "notices", "told")) {
      db.update("DELETE FROM " + table + " WHERE sale = ?", sale);
    }
  }

  /** The house's approval has another feed, so it may have been read first. */
  void noteUnapproved(String sale, String bidder, long at) throws SQLException {
    db.update("INSERT OR IGNORE INTO unapproved VALUES (?, ?)", sale, bidder);
    String sql = "SELECT at FROM house_approvals WHERE bidder = ? AND at >= ?";
    for (long approvedAt : db.rows(sql, row -> row.getLong(1), bidder, at)) {
      add(sale, "", bidder, Kind.APPROVED, "", approvedAt, approvedAt);
    }
  }

  /** One that has been noted before calls for nothing. */
  void noteHouseApproval(String bidder, long at) throws SQLException {
    String isNew =
        "INSERT INTO house_approvals VALUES (?1, ?2)"
            + " ON CONFLICT DO UPDATE SET at = ?2 WHERE at < ?2 RETURNING 1";
    if (!db.rows(isNew, _ -> true, bidder, at).isEmpty()) {
      String waits = "SELECT sale FROM unapproved WHERE bidder = ?";
      for (String sale : db.rows(waits, row -> row.getString(1), bidder)) {
        // They have been waiting again since any earlier notice.
        db.update(
            "DELETE FROM told WHERE (sale, lot, bidder, kind) = (?, '', ?, 'APPROVED')",
            sale,
            bidder);
        add(sale, "", bidder, Kind.APPROVED, "", at, at);
      }
    }
  }

  /** They wait again where only the house had approved them. One that is outdated does nothing. */
  void noteHouseWithdrawal(String bidder, long at) throws SQLException {
    String sql =
        "DELETE FROM let_in_by_house WHERE bidder = ?1"
            + " AND ?2 > (SELECT at FROM house_approvals WHERE bidder = ?1) RETURNING sale";
    for (String sale : db.rows(sql, row -> row.getString(1), bidder, at)) {
      noteUnapproved(sale, bidder, at);
    }
  }

  /** Returns whether they had been waiting, or declined. */
  boolean noteApproved(String sale, String bidder) throws SQLException {
    db.update("DELETE FROM let_in_by_house WHERE (bidder, sale) = (?, ?)", bidder, sale);
    String sql = "DELETE FROM unapproved WHERE (sale, bidder) = (?, ?) RETURNING 1";
    return !db.rows(sql, _ -> true, sale, bidder).isEmpty();
  }

  void addInterest(String sale, String lot, String bidder, Interest how) throws SQLException {
    db.update("INSERT OR IGNORE INTO interests VALUES (?, ?, ?, ?)", sale, lot, bidder, how.name());
  }

  /** Whoever bid on a lot has bid on the next offering of its goods. */
  void carryBidders(String sale, String from, String to) throws SQLException {
    db.update(
        "INSERT OR IGNORE INTO interests SELECT sale, ?, bidder, how FROM interests"
            + " WHERE (sale, lot, how) = (?, ?, 'BID')",
        to,
        sale,
        from);
  }

  /** Has each result that was sent from this time on compared with how things stand. */
  void reviewResultsSince(long time, String cause) throws SQLException {
    db.update(
        "INSERT INTO notices SELECT "
            + KEY
            + ", ?2, ?2, at, at, 0 FROM told WHERE kind = 'RESULT' AND at >= ?1"
            + " ON CONFLICT DO UPDATE SET latest = ?2",
        time - CLOCK_SLACK_MS,
        cause);
  }

  /** Its reminders go too, unless the lot concerns the bidder in another way. */
  void dropInterest(String sale, String lot, String bidder, Interest how) throws SQLException {
    String theirs = " WHERE (sale, lot, bidder) = (?, ?, ?)";
    db.update("DELETE FROM interests" + theirs + " AND how = ?", sale, lot, bidder, how.name());
    if (db.rows("SELECT 1 FROM interests" + theirs, _ -> true, sale, lot, bidder).isEmpty()) {
      String reminders = " AND kind IN ('CLOSING_SOON', 'COMING_UP')";
      db.update("DELETE FROM notices" + theirs + reminders, sale, lot, bidder);
    }
  }

  boolean hasBid(String sale, String lot, String bidder) throws SQLException {
    String sql = "SELECT 1 FROM interests WHERE (sale, lot, bidder, how) = (?, ?, ?, 'BID')";
    return !db.rows(sql, _ -> true, sale, lot, bidder).isEmpty();
  }

  Set<String> interested(String sale, String lot, Interest... ways) throws SQLException {
    Set<String> bidders = new HashSet<>();
    for (Interest how : ways) {
      String sql = "SELECT bidder FROM interests WHERE (sale, lot, how) = (?, ?, ?)";
      bidders.addAll(db.rows(sql, row -> row.getString(1), sale, lot, how.name()));
    }
    return bidders;
  }

  /** One that waits already keeps its id and its turn. */
  void add(String sale, String lot, String bidder, Kind kind, String cause, long at, long due)
      throws SQLException {
    for (Channel channel : channels) {
      db.update(
          "INSERT INTO notices VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?6, ?7, ?8, 0)"
              + " ON CONFLICT DO UPDATE SET latest = ?6, at = ?7 WHERE kind != 'CLOSING_SOON'",
          with(new Notice.Key(sale, lot, bidder, kind, channel), cause, at, due));
    }
  }

  /** Each has all that its sender needs, who so never waits for the disk. */
  synchronized List<Notice> due(Channel channel, boolean onlyUrgent, long now, int most)
      throws SQLException {
    return db.rows(
        "SELECT sale, lot, bidder, kind, cause, latest, notices.at, attempts, gist, told.at"
            + " FROM notices LEFT JOIN told USING ("
            + KEY
            + ")"
            + (onlyUrgent ? " WHERE kind = 'OUTBID' AND" : " WHERE")
            + " channel = ? AND due <= ? ORDER BY due LIMIT ?",
        row -> {
          Kind kind = Kind.valueOf(row.getString(4));
          var key =
              new Notice.Key(row.getString(1), row.getString(2), row.getString(3), kind, channel);
          String gist = row.getString(9);
          var told = gist == null ? null : new Notice.Told(gist, row.getLong(10));
          return new Notice(
              key, row.getString(5), row.getString(6), row.getLong(7), row.getInt(8), told);
        },
        channel.name(),
        now,
        most);
  }

  /** A message here is one that has been handed over. */
  void record(Notice notice, Verdict verdict, long now) throws SQLException {
    Notice.Key key = notice.key();
    switch (verdict) {
      case Verdict.Later(long due) -> postpone(key, due, 0);
      case Verdict.Failed(long due) -> postpone(key, due, notice.attempts() + 1);
      case Verdict.Drop _ -> remove(notice);
      case Message sent -> {
        db.update(
            "INSERT OR REPLACE INTO told VALUES (?, ?, ?, ?, ?, ?, ?)",
            with(key, sent.gist(), now));
        if (notice.isHouseApproval()) {
          noteApproved(key.sale(), key.bidder());
          db.update("INSERT INTO let_in_by_house VALUES (?, ?)", key.bidder(), key.sale());
        }
        remove(notice);
      }
    }
  }

  private void postpone(Notice.Key key, long due, int attempts) throws SQLException {
    String sql =
        "UPDATE notices SET due = ?6, attempts = ?7 WHERE (" + KEY + ") = (?1, ?2, ?3, ?4, ?5)";
    db.update(sql, with(key, due, attempts));
  }

  /** An event that came while it was being decided is the cause of another. */
  private void remove(Notice notice) throws SQLException {
    db.update(
        "DELETE FROM notices" + IS_KEY + " AND latest = ?", with(notice.key(), notice.latest()));
    db.update("UPDATE notices SET cause = latest, attempts = 0" + IS_KEY, with(notice.key()));
  }

  private static Object[] with(Notice.Key key, Object... more) {
    List<Object> values =
        new ArrayList<>(
            List.of(key.sale(), key.lot(), key.bidder(), key.kind().name(), key.channel().name()));
    values.addAll(List.of(more));
    return values.toArray();
  }

  @Override
  public synchronized void close() throws SQLException {
    db.close();
  }
}
