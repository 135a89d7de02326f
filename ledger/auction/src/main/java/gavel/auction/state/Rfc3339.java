package gavel.auction.state;

import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;

/** Times as refusals quote them. */
public final class Rfc3339 {
  private static final DateTimeFormatter FORMAT =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  private Rfc3339() {}

  public static String of(long millis) {
    return FORMAT.format(Instant.ofEpochMilli(millis));
  }
}
