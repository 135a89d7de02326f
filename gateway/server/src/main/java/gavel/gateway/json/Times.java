package gavel.gateway.json;

import gavel.catalogue.LocalTimes;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;

/** RFC 3339 times, and local times in a sale's zone. */
public final class Times {
  private static final DateTimeFormatter UTC =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter();
  private static final Instant EARLIEST = Instant.parse("2000-01-01T00:00:00Z");
  private static final Instant LATEST = Instant.parse("3000-01-01T00:00:00Z");

  private record Formatted(long unixMillis, String text) {}

  /**
   * The answers to a batch of bids repeat the same two times. Threads share this without a lock,
   * since an entry is immutable and a lost one is only formatted again.
   */
  private static final @Nullable Formatted[] RECENT = new Formatted[61];

  private Times() {}

  /** UTC, always with milliseconds. */
  public static String format(long unixMillis) {
    int slot = Math.floorMod(unixMillis, RECENT.length);
    Formatted recent = RECENT[slot];
    if (recent == null || recent.unixMillis() != unixMillis) {
      recent = new Formatted(unixMillis, UTC.format(Instant.ofEpochMilli(unixMillis)));
      RECENT[slot] = recent;
    }
    return recent.text();
  }

  /**
   * Reads a time with an offset, or a local time in the zone.
   *
   * @param name what to call the value in an error
   * @throws Problem 400 if the text does not name exactly one instant
   */
  public static long parse(String name, String text, @Nullable ZoneId zone) {
    Instant instant;
    try {
      instant =
          switch (DateTimeFormatter.ISO_DATE_TIME.parseBest(
              text, OffsetDateTime::from, LocalDateTime::from)) {
            case LocalDateTime local -> resolve(name, local, zone);
            case Object withOffset -> ((OffsetDateTime) withOffset).toInstant();
          };
    } catch (DateTimeParseException e) {
      throw Problem.invalid(name + " must be a time such as 2030-07-01T18:00:00.000Z");
    }
    if (instant.isBefore(EARLIEST) || !instant.isBefore(LATEST)) {
      throw Problem.invalid(name + " must be between the years 2000 and 2999");
    }
    return instant.toEpochMilli();
  }

  private static Instant resolve(String name, LocalDateTime local, @Nullable ZoneId zone) {
    if (zone == null) {
      throw Problem.invalid(name + " has no offset, and the sale has no time_zone");
    }
    try {
      return LocalTimes.resolve(local, zone);
    } catch (DateTimeException e) {
      throw Problem.invalid(name + ": " + local + " " + e.getMessage());
    }
  }
}
