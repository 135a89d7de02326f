package gavel.accounts;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import gavel.protocol.auction.Settlement;
import gavel.sqlite.Sqlite;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** What an accounts system has booked, for reconciling a cluster that has lost history with it. */
public final class Bookings {
  private interface Question<T> {
    T put(SqliteDatabase database) throws SQLException;
  }

  private Bookings() {}

  /**
   * Reads the bundled receiver's data folder, or a file with one webhook body on each line. An
   * adjustment comes after the settlement that it corrects.
   */
  public static List<Settlement> read(Path source) throws IOException {
    List<Settlement> bookings = Files.isDirectory(source) ? fromFolder(source) : fromLines(source);
    bookings.sort(Comparator.comparingLong(Settlement::getSequence));
    return bookings;
  }

  /** The highest fencing token that the bundled receiver has seen. A file has none, and gives 0. */
  public static long highestToken(Path source) throws IOException {
    return Files.isDirectory(source) ? ask(source, database -> highestToken(database)) : 0;
  }

  static long highestToken(SqliteDatabase books) throws SQLException {
    return books.rows("SELECT max(token) FROM fences", row -> row.getLong(1)).getFirst();
  }

  /** See {@link LatestBookings}. */
  public static Map<Integer, Instant> latest(Path folder) throws IOException {
    return ask(folder, database -> LatestBookings.in(database, 0));
  }

  /** Likewise. */
  public static int ownReceivers(Path folder) throws IOException {
    return ask(folder, LatestBookings::ownReceivers);
  }

  /** Of the bundled receiver's first so many bookings. A file gives 0. */
  public static long digest(Path source, long bookings) throws IOException {
    return Files.isDirectory(source)
        ? ask(source, database -> BooksDigest.of(database, bookings).sum())
        : 0;
  }

  private static List<Settlement> fromFolder(Path folder) throws IOException {
    return rows(folder, "SELECT body FROM bookings", row -> parse(row.getString(1)));
  }

  private static <T> List<T> rows(Path folder, String sql, Sqlite.RowReader<T> reader)
      throws IOException {
    return ask(folder, database -> database.rows(sql, reader));
  }

  private static <T> T ask(Path folder, Question<T> question) throws IOException {
    if (!Files.exists(folder.resolve(SqliteDatabase.FILE))) {
      throw new NoSuchFileException(folder.resolve(SqliteDatabase.FILE).toString());
    }
    try (SqliteDatabase database = SqliteDatabase.openToRead(folder)) {
      return question.put(database);
    } catch (SQLException | IllegalArgumentException e) {
      throw new IOException("cannot read the bookings in " + folder + ": " + e.getMessage(), e);
    }
  }

  private static List<Settlement> fromLines(Path file) throws IOException {
    List<Settlement> bookings = new ArrayList<>();
    // Decoded a line at a time, so that bytes that are not UTF-8 have a line number too.
    try (BufferedReader lines = Files.newBufferedReader(file, ISO_8859_1)) {
      int number = 1;
      for (String line; (line = lines.readLine()) != null; number++) {
        try {
          if (!line.isBlank()) {
            bookings.add(parse(UTF_8.newDecoder().decode(ISO_8859_1.encode(line)).toString()));
          }
        } catch (IllegalArgumentException | CharacterCodingException e) {
          throw new IOException(
              "line %d of %s is not a settlement: %s"
                  .formatted(
                      number,
                      file,
                      e instanceof CharacterCodingException ? "it is not UTF-8" : e.getMessage()),
              e);
        }
      }
    }
    return bookings;
  }

  private static Settlement parse(String body) {
    return Charge.parse(body).toSettlement();
  }
}
