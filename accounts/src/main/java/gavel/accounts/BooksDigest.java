package gavel.accounts;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.sql.SQLException;

/** Tells a copy of the books from another that is as long. */
record BooksDigest(long bookings, long sum) {
  static final BooksDigest OF_NONE = new BooksDigest(0, 0);

  /** Of the first so many bookings, whatever order they were booked in. */
  static BooksDigest of(SqliteDatabase database, long bookings) throws SQLException {
    MessageDigest sha = sha256();
    long sum =
        database
            .rows(
                "SELECT body FROM bookings WHERE number <= ?",
                row -> ByteBuffer.wrap(sha.digest(row.getBytes(1))).getLong(),
                bookings)
            .stream()
            .mapToLong(Long::longValue)
            .sum();
    return new BooksDigest(bookings, sum);
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
