package gavel.catalogue;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashSet;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a date with a time of day, as people and spreadsheets write them. */
final class ClosingTimes {
  private static final int MAX_CHARS = 80;
  private static final int DAY = 24 * 60 * 60;
  private static final Pattern DATE_AND_TIME =
      Pattern.compile(
          "(?i)'?(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*\\.?,?\\h+)?(?<date>.+?)(?:,?\\h+(?:at\\h+)?|T)"
              + "(?<hour>\\d\\d?)(?=[:.]\\d\\d|\\h*[ap]\\.?m)"
              + "(?:[:.](?<minute>\\d\\d)(?::(?<second>\\d\\d)(?:[.,](?<fraction>\\d{1,9}))?)?)?"
              + "\\h*(?:(?<half>[ap])\\.?m\\.?)?"
              + "\\h*(?<utc>z|utc|gmt)?(?<offset>[+-]\\d\\d?(?::?\\d\\d)?)?"
              + "(?<named>(?<=\\h)(?-i:[A-Z]{1,4}T))?");
  private static final Pattern YEAR_FIRST = Pattern.compile("(\\d{4})[-/.](\\d\\d?)[-/.](\\d\\d?)");
  private static final Pattern YEAR_LAST =
      Pattern.compile("'?(\\d\\d?)[-/.](\\d\\d?)[-/.](\\d{4}|\\d\\d)\\b");
  private static final Pattern DAY_AND_NAME =
      Pattern.compile(
          "(?i)(\\d\\d?)(?:st|nd|rd|th|\\.)?[-\\h]+([a-z]{3,})[-,.\\h]+(\\d{4}|\\d\\d)");
  private static final Pattern NAME_AND_DAY =
      Pattern.compile("(?i)([a-z]{3,})[-.\\h]+(\\d\\d?)(?:st|nd|rd|th)?[-,\\h]+(\\d{4})");

  private final @Nullable ZoneId zone;
  private final @Nullable Boolean dayFirst;

  /** Whether 01.07.2030 is surely in July. */
  private final boolean dotsAreDayFirst;

  private final boolean told;

  /** Whether a date with a day after the twelfth is text, such as 13/07/2030. */
  private final boolean hasUnconverted;

  /** Whether a workbook's dates share a day and differ in month, as a run of swapped days does. */
  private final boolean monthly;

  /**
   * Takes the order of day and month from the hints, or else from the days after the twelfth. One
   * such cell may be a slip, so it does not settle several others.
   */
  ClosingTimes(Stream<SheetCell> cells, @Nullable ZoneId zone, Hints hints) {
    this.zone = zone;
    int days = 0;
    int months = 0;
    int doubtful = 0;
    Set<Integer> savedMonths = new HashSet<>();
    Set<Integer> savedDays = new HashSet<>();
    for (var each = cells.iterator(); each.hasNext(); ) {
      SheetCell cell = each.next();
      Matcher date = YEAR_FIRST.matcher(cell.text());
      if (cell.kind() == SheetCell.Kind.DATE && date.lookingAt()) {
        savedMonths.add(number(date, 2));
        savedDays.add(number(date, 3));
      } else if (date.usePattern(YEAR_LAST).lookingAt() && number(date, 1) != number(date, 2)) {
        Boolean shown = showsDayFirst(number(date, 1), number(date, 2));
        days += Boolean.TRUE.equals(shown) ? 1 : 0;
        months += Boolean.FALSE.equals(shown) ? 1 : 0;
        doubtful += shown == null ? 1 : 0;
      }
    }
    hasUnconverted = days + months > 0;
    monthly = savedDays.size() == 1 && savedMonths.size() > 1;
    told = hints.dayFirst() != null;
    boolean settled = (days == 0) != (months == 0) && (days + months > 1 || doubtful <= 1);
    dayFirst = (told || !settled) ? hints.dayFirst() : Boolean.valueOf(days > 0);
    boolean american = zone != null && zone.getId().matches("(America|US|Canada)/.*");
    dotsAreDayFirst = months == 0 && (days > 0 || !american);
  }

  /**
   * A spreadsheet that expects the month first turns 11/07 into a date in November, and leaves
   * 13/07 as text. If it leaves none, it may yet show them in another order than the user's.
   */
  void requireUnswapped(SheetCell cell) throws Unreadable {
    boolean otherOrder = told && cell.dayFirst() != null && !cell.dayFirst().equals(dayFirst);
    if (!(hasUnconverted || otherOrder || monthly) || cell.kind() != SheetCell.Kind.DATE) {
      return;
    }
    Matcher date = YEAR_FIRST.matcher(cell.text());
    if (date.lookingAt() && number(date, 3) <= 12 && number(date, 3) != number(date, 2)) {
      throw new Unreadable(
          "may have had its day and month swapped by the spreadsheet, which " + signOfSwap());
    }
  }

  private String signOfSwap() {
    if (hasUnconverted) {
      return "left other dates as text; check the column, and make all of it dates or all of it text";
    }
    return monthly
        ? "has them whole months apart; check the column, and retype it as text"
        : "shows them in the other order; check the column, and show its months by name";
  }

  /** Unix milliseconds. A time without an offset must agree with the zone that the file states. */
  long read(String text, StatedZone stated) throws Unreadable {
    Matcher parts = DATE_AND_TIME.matcher(text);
    if (text.length() > MAX_CHARS || !parts.matches()) {
      throw notATime();
    }
    LocalDateTime local;
    ZoneId where;
    try {
      local = LocalDateTime.of(date(parts.group("date")), time(parts));
      where = zone(parts);
    } catch (DateTimeException e) {
      throw notATime();
    }
    Instant instant;
    try {
      instant = LocalTimes.resolve(local, where);
    } catch (DateTimeException e) {
      throw new Unreadable(String.valueOf(e.getMessage()));
    }
    if (parts.group("utc") == null && parts.group("offset") == null) {
      String named = Objects.requireNonNullElse(parts.group("named"), "");
      stated.and(StatedZone.in(named)).require(instant.atZone(where));
    } else if (where instanceof ZoneOffset offset && mayBeASpan(parts, local, offset)) {
      throw new Unreadable(
          "could be a span of time; give one time, or write UTC before the offset");
    }
    return instant.toEpochMilli();
  }

  /** As 10:00-11:00 and 7pm-9 are, unless the sale's own zone has that offset. */
  private boolean mayBeASpan(Matcher parts, LocalDateTime local, ZoneOffset offset) {
    return parts.group("utc") == null
        && parts.group("second") == null
        && parts.group().charAt(parts.start("hour") - 1) != 'T'
        && -offset.getTotalSeconds()
            > local.toLocalTime().toSecondOfDay() % (parts.group("half") == null ? DAY : DAY / 2)
        && !(zone != null && zone.getRules().isValidOffset(local, offset));
  }

  private ZoneId zone(Matcher parts) throws Unreadable {
    if (parts.group("offset") != null) {
      return ZoneOffset.of(parts.group("offset"));
    }
    if (parts.group("utc") != null) {
      return ZoneOffset.UTC;
    }
    if (zone == null) {
      throw new Unreadable("is a local time; give a zone such as Europe/London, or add an offset");
    }
    return zone;
  }

  private static LocalTime time(Matcher parts) throws Unreadable {
    int hour = Integer.parseInt(parts.group("hour"));
    String half = parts.group("half");
    if (half != null) {
      if (hour < 1 || hour > 12) {
        throw notATime();
      }
      hour = hour % 12 + (half.equalsIgnoreCase("p") ? 12 : 0);
    }
    String fraction = Objects.requireNonNullElse(parts.group("fraction"), "") + "000000000";
    return LocalTime.of(
        hour,
        Integer.parseInt(Objects.requireNonNullElse(parts.group("minute"), "0")),
        Integer.parseInt(Objects.requireNonNullElse(parts.group("second"), "0")),
        Integer.parseInt(fraction.substring(0, 9)));
  }

  private LocalDate date(String text) throws Unreadable {
    Matcher date = YEAR_FIRST.matcher(text);
    if (date.matches()) {
      return LocalDate.of(number(date, 1), number(date, 2), number(date, 3));
    }
    if (date.usePattern(DAY_AND_NAME).matches()) {
      return LocalDate.of(year(date), month(date.group(2)), number(date, 1));
    }
    if (date.usePattern(NAME_AND_DAY).matches()) {
      return LocalDate.of(year(date), month(date.group(1)), number(date, 2));
    }
    if (!date.usePattern(YEAR_LAST).matches()) {
      throw notATime();
    }
    int first = number(date, 1);
    int second = number(date, 2);
    Boolean order = told ? dayFirst : showsDayFirst(first, second);
    if (order == null) {
      order = text.contains(".") ? dotted() : dayFirst;
    }
    if (order == null && first != second) {
      throw new Unreadable("could have its day or its month first; say that dates are dmy or mdy");
    }
    return Boolean.FALSE.equals(order)
        ? LocalDate.of(year(date), first, second)
        : LocalDate.of(year(date), second, first);
  }

  private @Nullable Boolean dotted() {
    return dotsAreDayFirst ? Boolean.TRUE : null;
  }

  private static @Nullable Boolean showsDayFirst(int first, int second) {
    return (first > 12 || second > 12) ? Boolean.valueOf(first > 12) : null;
  }

  private static Month month(String name) throws Unreadable {
    for (Month month : Month.values()) {
      if (month.name().startsWith(name.toUpperCase(Locale.ROOT))) {
        return month;
      }
    }
    throw notATime();
  }

  private static int year(Matcher date) {
    return number(date, 3) + (date.group(3).length() == 2 ? 2000 : 0);
  }

  private static int number(Matcher date, int group) {
    return Integer.parseInt(date.group(group));
  }

  private static Unreadable notATime() {
    return new Unreadable("is not a date with a time of day, such as 2030-07-01 19:00");
  }
}
