package gavel.catalogue;

import gavel.auction.state.SizeLimits;
import gavel.protocol.auction.AmountBasis;
import gavel.protocol.auction.SaleView;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a file's amounts, written in major units, as minor units. Nothing is rounded or guessed.
 */
final class Amounts {
  static final Field CURRENCY = Field.of("currency", Field.Use.CHECKED, "Currency, Currency Code");

  private static final BigDecimal MOST = BigDecimal.valueOf(SizeLimits.MAX_AMOUNT);
  private static final int MAX_CHARS = 50;
  private static final Pattern PARTS =
      Pattern.compile(
          "'?([\\p{L}\\p{Sc}]+\\.?)?\\h*(\\d(?:[\\d.,'’\\h]*\\d)?)(?:[.,][-–]{1,2})?\\h*([\\p{L}\\p{Sc}]+\\.?)?");
  private static final Pattern WITH_POINT = figures("[,'’\\h]", "\\.");
  private static final Pattern WITH_COMMA = figures("[.'’\\h]", ",");
  private static final Pattern RANGE = Pattern.compile("(?<![.,-])[-–—](?=.*\\d)|\\bto\\b");
  private static final Pattern UNDER_A_THOUSAND = Pattern.compile("[1-9]\\d{0,2}(\\.\\d+)?");
  private static final Pattern MARKED = Pattern.compile("\\d([.,]\\d|,[-–])");
  private static final Pattern GROUPED = Pattern.compile("\\d[.,]\\d{3}");
  private static final Pattern TWO_MARKS = Pattern.compile("\\d[.,]\\d{3}[.,]");
  private static final Pattern CONVERTIBLE = Pattern.compile("\\d+[.,]\\d+");
  private static final Pattern SMALL_WHOLE = Pattern.compile("[1-9]\\d{0,2}");
  private static final Pattern NOTHING =
      Pattern.compile("(?i)\\p{Sc}?\\h*[-–—]|n/?[ar]|none|nil|null|no reserve");

  private final Currencies currency;
  private final int digits;

  /** A catalogue repeats a few hundred amounts. */
  private final Map<SheetCell, Long> known = new HashMap<>();

  private final Table table;
  private final List<Field> fields;

  /** Whether the user said that the decimal mark is a comma. */
  private final @Nullable Boolean told;

  /** The cells that can be read only with a decimal comma, and only with a decimal point. */
  private final List<SheetCell> withComma;

  private final List<SheetCell> withPoint;

  /** A spreadsheet that makes 1.2 of another country's 1.200 leaves its 1.200,50 as text. */
  private final Set<SheetCell> unconverted = new HashSet<>();

  /** Such text in a column without small numbers, which a program may as well have written. */
  private final Set<SheetCell> unsettled = new HashSet<>();

  Amounts(Table table, List<Field> fields, SaleView sale, Hints hints) {
    this.table = table;
    this.fields = fields;
    currency = new Currencies(sale.getTerms().getCurrency());
    digits = sale.getMinorDigits();
    told = hints.decimalComma();
    List<SheetCell> written = table.cells(fields).distinct().flatMap(Amounts::ends).toList();
    withComma = written.stream().filter(cell -> shows(cell, WITH_COMMA, WITH_POINT)).toList();
    withPoint = written.stream().filter(cell -> shows(cell, WITH_POINT, WITH_COMMA)).toList();
    if (written.stream().anyMatch(Amounts::mayHaveLostThousands)) {
      fields.forEach(this::findUnconverted);
    }
    for (Field field : fields) {
      Currencies.unitsOfHeading(table.cell(table.header(), field).text())
          .filter(unit -> !currency.isCalled(unit))
          .findFirst()
          .ifPresent(unit -> table.refuse(table.header(), field, otherUnit(unit)));
    }
    table.refuseSplitAmounts(fields);
    for (Row row : table.above()) {
      String named = table.labelled(row, CURRENCY);
      if (!isOurCurrency(named)) {
        table.add(
            Fault.ofRow(
                row.number(),
                Faults.quote(named) + " is not the sale's currency, " + currency.code()));
      }
    }
  }

  /**
   * What headings and formats say that the amounts are for. Only the sale knows how its lots are
   * priced.
   */
  AmountBasis basis() {
    AmountBasis found = AmountBasis.AS_PRICED;
    for (Field field : fields) {
      String remark = Headings.remark(table.cell(table.header(), field).text());
      Stream<String> formats = table.cells(List.of(field)).map(SheetCell::unit).distinct();
      for (AmountBasis said :
          Stream.concat(Stream.of(remark), formats).flatMap(Remarks::bases).distinct().toList()) {
        if (found != AmountBasis.AS_PRICED && said != found) {
          table.refuse(
              table.header(),
              field,
              "mixes amounts for each piece with amounts for the lot; give them all one way");
        }
        found = said;
      }
    }
    return found;
  }

  /** Whether the file marks thousands with points, as it then may in its ids. */
  boolean groupsWithPoints() {
    return (told != null ? told : !withComma.isEmpty())
        && table
            .cells(fields)
            .anyMatch(cell -> cell.kind() == SheetCell.Kind.TEXT && cell.text().contains("."));
  }

  private boolean isOurCurrency(String named) {
    return named.length() <= MAX_CHARS && Remarks.aboutAmounts(named).allMatch(currency::isCalled);
  }

  private void findUnconverted(Field field) {
    List<SheetCell> column = table.cells(List.of(field)).distinct().toList();
    Stream<SheetCell> texts = column.stream().filter(this::isLeftAsText);
    if (column.stream().anyMatch(Amounts::mayHaveLostThousands)) {
      texts.forEach(unconverted::add);
    } else if (told == null) {
      texts.forEach(unsettled::add);
    }
  }

  /** The largest of a row's amounts that a spreadsheet of any country leaves with its thousands. */
  long largestUnconverted(Row row, Map<Field, Long> read) {
    long largest = 0;
    for (Map.Entry<Field, Long> amount : read.entrySet()) {
      String text = table.cell(row, amount.getKey()).text();
      if (amount.getValue() > largest
          && GROUPED.matcher(text).find()
          && !CONVERTIBLE.matcher(text).matches()) {
        largest = amount.getValue();
      }
    }
    return largest;
  }

  /**
   * Refuses a bare number that would still be within {@code most} if a spreadsheet had made 25 of
   * its 25,000.
   */
  void requireThousands(Row row, Field field, long amount, long most) {
    SheetCell cell = table.cell(row, field);
    if (amount > 0
        && amount <= most / 1000
        && cell.unit().isEmpty()
        && (mayHaveLostThousands(cell) || SMALL_WHOLE.matcher(cell.text()).matches())) {
      table.refuse(
          row,
          field,
          "is so far below the lot's other amounts that a spreadsheet may have misread its"
              + " thousands; correct it, or write it with its currency");
    }
  }

  /** Refuses a row with amounts whose own column names another currency. */
  void requireOurCurrency(Row row) {
    if (table.has(CURRENCY)
        && fields.stream().anyMatch(field -> !table.cell(row, field).isEmpty())) {
      if (!isOurCurrency(table.cell(row, CURRENCY).text())) {
        table.refuse(row, CURRENCY, "is not the sale's currency, " + currency.code());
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
  static Stream<SheetCell> ends(SheetCell cell) {
    return cell.kind() == SheetCell.Kind.TEXT && cell.text().length() <= MAX_CHARS
        ? RANGE.splitAsStream(cell.text()).map(SheetCell::of)
        : Stream.of(cell);
  }

  /** An amount that may be left out with a dash or a word. */
  @Nullable Long optional(SheetCell cell) throws Unreadable {
    Long minor = known.get(cell);
    if (minor != null) {
      return minor;
    }
    return NOTHING.matcher(cell.text()).matches() ? null : read(cell);
  }

  long read(SheetCell cell) throws Unreadable {
    Long minor = known.get(cell);
    if (minor == null) {
      minor = parse(cell);
      known.put(cell, minor);
    }
    return minor;
  }

  private long parse(SheetCell cell) throws Unreadable {
    Matcher parts = PARTS.matcher(cell.text());
    if (cell.text().length() > MAX_CHARS || !parts.matches()) {
      throw cell.text().contains("E+")
          ? new Unreadable("may have lost digits; format the column as a number and save again")
          : notAnAmount();
    }
    if (unconverted.contains(cell) || unsettled.contains(cell)) {
      throw new Unreadable(
          "is text among numbers, so the spreadsheet may have misread the others' thousands;"
              + " check them, and retype this as a number"
              + (unconverted.contains(cell) ? "" : " or give the decimal mark"));
    }
    if (cell.unit().equals("%")) {
      throw new Unreadable("is formatted as a percentage, not an amount");
    }
    String unit = Remarks.withoutBasis(cell.unit()).strip();
    if (!unit.isEmpty() && !Stream.of(unit.split(" +", 0)).allMatch(currency::isCalled)) {
      throw new Unreadable(foreign() + "; correct the amount or the cell's format");
    }
    requireOurs(parts.group(1));
    requireOurs(parts.group(3));
    String figures = figuresOf(parts);
    BigDecimal major =
        cell.kind() == SheetCell.Kind.NUMBER ? new BigDecimal(figures) : major(figures);
    BigDecimal minor = major.movePointRight(digits).stripTrailingZeros();
    if (minor.scale() > 0) {
      throw new Unreadable(tooManyDecimals());
    }
    if (minor.compareTo(MOST) > 0) {
      throw new Unreadable("is too large");
    }
    return minor.longValueExact();
  }

  /** The dash of 250,- stands for decimals, so it shows the decimal mark as 250,00 does. */
  private static String figuresOf(Matcher parts) {
    return parts.group(2) + (parts.group().startsWith(",", parts.end(2)) ? ",00" : "");
  }

  private BigDecimal major(String figures) throws Unreadable {
    BigDecimal point = reading(WITH_POINT, figures);
    BigDecimal comma = reading(WITH_COMMA, figures);
    BigDecimal value;
    if (told != null) {
      value = told ? comma : point;
    } else if (point != null && comma != null && point.compareTo(comma) != 0) {
      value = settle(figures.contains(","), point, comma);
    } else {
      value = point != null ? point : comma;
      if (point == null && comma != null) {
        requireNoPoints();
      }
      if (value != null && hasSpareDecimals(value) && (point == null || !withComma.isEmpty())) {
        throw new Unreadable(tooManyDecimals() + "; correct it, or give the decimal mark");
      }
    }
    if (value == null) {
      throw notAnAmount();
    }
    return value;
  }

  /** A spreadsheet that saves 1.200 as 1.2 and 25.000 as 25 leaves 250,50 as it was. */
  private void requireNoPoints() throws Unreadable {
    if (!withPoint.isEmpty()) {
      throw new Unreadable(
          ("has another decimal mark than %s, so a spreadsheet may have misread the others'"
                  + " thousands; check them, and use one mark throughout")
              .formatted(withPoint.getFirst().text()));
    }
  }

  /**
   * Chooses between the readings of 1,200 or of 1.200. Any other cell may be a slip, so none can
   * make decimals of the thousands in a currency that has no third decimal.
   */
  private BigDecimal settle(boolean hasComma, BigDecimal point, BigDecimal comma)
      throws Unreadable {
    List<SheetCell> forDecimals = hasComma ? withComma : withPoint;
    List<SheetCell> forThousands = hasComma ? withPoint : withComma;
    boolean groups =
        digits < 3 ? hasComma || !forThousands.isEmpty() : provesGrouping(forThousands);
    if (forDecimals.isEmpty() && groups) {
      return hasComma ? point : comma;
    }
    if (digits >= 3 && forThousands.isEmpty() && forDecimals.size() > 1) {
      return hasComma ? comma : point;
    }
    String cause =
        forDecimals.isEmpty() ? "" : ", since the file also has " + forDecimals.getFirst().text();
    throw new Unreadable(
        "could be %s or %s%s; say whether the decimal mark is a point or a comma"
            .formatted(point, comma, cause));
  }

  /** Where three decimals are usual it takes two cells, or one that groups its own thousands. */
  private static boolean provesGrouping(List<SheetCell> witnesses) {
    return witnesses.size() > 1
        || witnesses.stream().anyMatch(cell -> TWO_MARKS.matcher(cell.text()).find());
  }

  /** Whether a cell is a sound amount in one style, and none in the other. */
  private boolean shows(SheetCell cell, Pattern style, Pattern other) {
    if (cell.kind() != SheetCell.Kind.TEXT || cell.text().length() > MAX_CHARS) {
      return false;
    }
    Matcher parts = PARTS.matcher(cell.text());
    if (!parts.matches() || other.matcher(figuresOf(parts)).matches()) {
      return false;
    }
    BigDecimal value = reading(style, figuresOf(parts));
    return value != null && !hasSpareDecimals(value);
  }

  private static boolean mayHaveLostThousands(SheetCell cell) {
    return cell.kind() == SheetCell.Kind.NUMBER && UNDER_A_THOUSAND.matcher(cell.text()).matches();
  }

  private boolean isLeftAsText(SheetCell cell) {
    return (shows(cell, WITH_COMMA, WITH_POINT) || shows(cell, WITH_POINT, WITH_COMMA))
        && MARKED.matcher(cell.text()).find();
  }

  /** As in 25,0000, which is more likely a slip for 25,000 than a way to write 25. */
  private boolean hasSpareDecimals(BigDecimal written) {
    return written.scale() > Math.max(2, digits);
  }

  private String tooManyDecimals() {
    return "has more decimal places than " + currency.code();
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

  private String otherUnit(String word) {
    // Only in capitals is it the lek.
    return Currencies.isMark(word) && !word.matches("[Aa]ll")
        ? foreign()
        : "says %s, which may be another unit; write the amounts in %s, without premium or tax, and take that out"
            .formatted(word, currency.code());
  }

  private Unreadable notAnAmount() {
    boolean comma = told != null ? told : !withComma.isEmpty() && withPoint.isEmpty();
    return new Unreadable("is not an amount such as " + (comma ? "1.200,50" : "1,200.50"));
  }
}
