package gavel.catalogue;

import gavel.auction.Limits;
import gavel.protocol.auction.SaleView;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a file's amounts, written in major units, as minor units. Nothing is rounded or guessed.
 */
final class Amounts {
  private static final BigDecimal MOST = BigDecimal.valueOf(Limits.MAX_AMOUNT);
  private static final int MAX_CHARS = 50;
  private static final Pattern PARTS =
      Pattern.compile(
          "'?([\\p{L}\\p{Sc}]+\\.?)?\\h*(\\d(?:[\\d.,'’\\h]*\\d)?)(?:[.,][-–]{1,2})?\\h*([\\p{L}\\p{Sc}]+\\.?)?");
  private static final Pattern WITH_POINT = figures("[,'’\\h]", "\\.");
  private static final Pattern WITH_COMMA = figures("[.'’\\h]", ",");
  private static final Pattern RANGE = Pattern.compile("(?<![.,-])[-–—](?=.*\\d)|\\bto\\b");
  private static final Pattern NOTHING =
      Pattern.compile("(?i)\\p{Sc}?\\h*[-–—]|n/?[ar]|none|nil|null|no reserve");

  private final Currencies currency;
  private final int digits;

  /** A catalogue repeats a few hundred amounts. */
  private final Map<Cell, Long> known = new HashMap<>();

  private final boolean told;
  private final @Nullable Boolean decimalComma;

  /** Whether 1,200 is twelve hundred: nothing suggests a decimal comma, nor three decimals. */
  private final boolean commaGroups;

  /**
   * Takes the decimal mark from the hints, or else from those cells that can be read only one way.
   */
  Amounts(Table table, List<Field> fields, SaleView sale, Hints hints) {
    currency = new Currencies(sale.getTerms().getCurrency());
    digits = sale.getMinorDigits();
    told = hints.decimalComma() != null;
    List<Boolean> shown =
        table
            .cells(fields)
            .distinct()
            .flatMap(Amounts::ends)
            .map(Amounts::showsDecimalComma)
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    decimalComma = (told || shown.size() != 1) ? hints.decimalComma() : shown.getFirst();
    commaGroups = shown.isEmpty() && digits < 3;
    for (Field field : fields) {
      String mark = Currencies.in(table.cell(table.header(), field).text());
      if (mark != null && !currency.isOurs(mark)) {
        table.refuse(table.header(), field, foreign());
      }
    }
  }

  /**
   * Whole units in groups of three (or two, as in India) with one kind of mark, then a fraction.
   */
  private static Pattern figures(String group, String decimal) {
    return Pattern.compile(
        "(\\d+|[1-9]\\d{0,2}(" + group + ")(?:\\d{2,3}\\2)*\\d{3})(?:" + decimal + "(\\d+))?");
  }

  /** The two ends of a range such as 200-300, or else the cell itself. */
  static Stream<Cell> ends(Cell cell) {
    return cell.kind() == Cell.Kind.TEXT && cell.text().length() <= MAX_CHARS
        ? RANGE.splitAsStream(cell.text()).map(Cell::of)
        : Stream.of(cell);
  }

  /** An amount that may be left out with a dash or a word. */
  @Nullable Long optional(Cell cell) throws Unreadable {
    Long minor = known.get(cell);
    if (minor != null) {
      return minor;
    }
    return NOTHING.matcher(cell.text()).matches() ? null : read(cell);
  }

  long read(Cell cell) throws Unreadable {
    Long minor = known.get(cell);
    if (minor == null) {
      minor = parse(cell);
      known.put(cell, minor);
    }
    return minor;
  }

  private long parse(Cell cell) throws Unreadable {
    Matcher parts = PARTS.matcher(cell.text());
    if (cell.text().length() > MAX_CHARS || !parts.matches()) {
      throw cell.text().contains("E+")
          ? new Unreadable("may have lost digits; format the column as a number and save again")
          : notAnAmount();
    }
    if (cell.unit().equals("%")) {
      throw new Unreadable("is formatted as a percentage, not an amount");
    }
    if (!cell.unit().isEmpty() && !currency.isOurs(cell.unit())) {
      throw new Unreadable(foreign() + "; correct the amount or the cell's format");
    }
    requireOurs(parts.group(1));
    requireOurs(parts.group(3));
    String figures = parts.group(2);
    BigDecimal major = cell.kind() == Cell.Kind.NUMBER ? new BigDecimal(figures) : major(figures);
    BigDecimal minor = major.movePointRight(digits).stripTrailingZeros();
    if (minor.scale() > 0) {
      throw new Unreadable("has more decimal places than " + currency.code());
    }
    if (minor.compareTo(MOST) > 0) {
      throw new Unreadable("is too large");
    }
    return minor.longValueExact();
  }

  private BigDecimal major(String figures) throws Unreadable {
    BigDecimal point = reading(WITH_POINT, figures);
    BigDecimal comma = reading(WITH_COMMA, figures);
    boolean twoWays = point != null && comma != null && point.compareTo(comma) != 0;
    BigDecimal value;
    if (decimalComma != null && (told || twoWays)) {
      value = decimalComma ? comma : point;
    } else if (twoWays && !(commaGroups && figures.contains(","))) {
      throw new Unreadable(
          "could be %s or %s; say whether the decimal mark is a point or a comma"
              .formatted(point, comma));
    } else {
      value = point != null ? point : comma;
    }
    if (value == null) {
      throw notAnAmount();
    }
    return value;
  }

  private static @Nullable Boolean showsDecimalComma(Cell cell) {
    if (cell.kind() != Cell.Kind.TEXT || cell.text().length() > MAX_CHARS) {
      return null;
    }
    Matcher parts = PARTS.matcher(cell.text());
    if (!parts.matches()) {
      return null;
    }
    boolean point = WITH_POINT.matcher(parts.group(2)).matches();
    boolean comma = WITH_COMMA.matcher(parts.group(2)).matches();
    return point == comma ? null : comma;
  }

  private static @Nullable BigDecimal reading(Pattern style, String figures) {
    Matcher parts = style.matcher(figures);
    if (!parts.matches()) {
      return null;
    }
    String whole =
        parts.group(2) == null ? parts.group(1) : parts.group(1).replace(parts.group(2), "");
    return new BigDecimal(parts.group(3) == null ? whole : whole + "." + parts.group(3));
  }

  private void requireOurs(@Nullable String mark) throws Unreadable {
    if (mark != null && !currency.isOurs(mark)) {
      throw Currencies.isMark(mark) ? new Unreadable(foreign()) : notAnAmount();
    }
  }

  private String foreign() {
    return "is not in the sale's currency, " + currency.code();
  }

  private Unreadable notAnAmount() {
    return new Unreadable(
        "is not an amount such as "
            + (Boolean.TRUE.equals(decimalComma) ? "1.200,50" : "1,200.50"));
  }
}
