package gavel.catalogue;

import gavel.auction.state.SizeLimits;
import gavel.auction.state.Spellings;
import gavel.protocol.auction.SaleView;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Reads a column of ids or codes, which spreadsheets like to turn into numbers. An apostrophe tells
 * a spreadsheet to keep one as text, so what follows it is taken as it stands.
 */
final class Ids {
  private static final String MONTH = "(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)";

  private static final String DRESSED =
      "is a number that its format shows with more; format the column as text and retype it";
  private static final String CHANGED =
      "was changed by the spreadsheet; format the column as text and retype it";

  static final Pattern EXPONENT = Pattern.compile("(?i)\\d([.,]\\d+)?E\\+\\d+");

  /** What becomes of a long number, of 1-2, 1-45, 1/2 and 1.10, and of 3 A. */
  private static final Pattern MANGLED =
      Pattern.compile(
          String.join(
              "|",
              EXPONENT.pattern(),
              "\\d\\d?-" + MONTH,
              MONTH + "-\\d\\d",
              "\\d\\d?/\\d\\d?/(19|20)?\\d\\d",
              "\\d\\d\\.\\d\\d\\.(19|20)?\\d\\d",
              "(19|20)\\d\\d-[01]\\d-[0-3]\\d",
              "\\d\\d\\. \\p{L}{3}",
              "\\d\\d?:\\d\\d(:\\d\\d)? [ap]m"),
          Pattern.CASE_INSENSITIVE);

  /** A spreadsheet keeps 15 digits of a number. */
  private static final Pattern ROUNDED = Pattern.compile("0*[1-9]\\d{15,}");

  private static final Pattern NUMBER = Pattern.compile("\\d+([.,]\\d+)?");

  /** Such as 101,102 or 712 345 678, which may be one number with its thousands marked, or not. */
  private static final Pattern LONG_GROUPED =
      Pattern.compile("\\d{3}[,' ]\\d{3}|\\d{1,3}([,' ]\\d{3}){2,5}");

  private static final Pattern POINT_GROUPED = Pattern.compile("[1-9]\\d{0,2}(\\.\\d{3}){1,5}");

  private static final Pattern NOT_AN_ID =
      Pattern.compile("(?i)(grand |sub-? ?)?totals?:?|n/a|nan|null|[^\\p{L}\\p{N}]+");

  private static final Pattern COUNT =
      Pattern.compile(
          "(?i)((grand )?total |(total )?(number|no\\.?) of )(lots|items|bidders|clients)\\b.*");

  /** A bidder's id may be a firm's name, so only a lot's is refused for having the word in it. */
  private static final Pattern TOTAL_OF_LOTS =
      Pattern.compile("(?i)(.* )?(sub-?)?totals?([ :].*)?");

  private final Table table;
  private final Field field;
  private final boolean lots;
  private final boolean allGuarded;
  private final boolean pointsGroup;

  /** Whether an id such as 1.10 or 007 shows that no spreadsheet made numbers of the column. */
  private final boolean keptAsText;

  private final Map<String, Integer> rows = new HashMap<>();

  Ids(Table table, Field field, Amounts amounts, boolean lots) {
    this.table = table;
    this.field = field;
    this.lots = lots;
    pointsGroup = amounts.groupsWithPoints();
    List<SheetCell> filled = table.cells(List.of(field)).filter(cell -> !cell.isEmpty()).toList();
    allGuarded = filled.stream().allMatch(cell -> cell.text().startsWith("'"));
    keptAsText =
        filled.stream()
            .anyMatch(cell -> hasSpareZeros(cell.text()) && cell.bare().equals(cell.text()));
  }

  /** The row's id, or the empty text if it has none or is at fault. */
  String of(Row row) {
    String id = table.value(row, field, cell -> read(cell, row));
    return id == null ? "" : id;
  }

  /** A placeholder that lots and a bidder shared would make the bidder their seller. */
  String seller(SheetCell cell) throws Unreadable {
    if (Placeholders.saysUndecided(cell.text()) && !table.isExport()) {
      throw new Unreadable(
          "names no seller; clear it or skip the column, or put an apostrophe first if it is a code");
    }
    return code(cell);
  }

  /** An id or code that many rows may share, and that a spreadsheet may have changed. */
  private String code(SheetCell cell) throws Unreadable {
    if (table.isExport()) {
      return unchanged(cell, cell.text());
    }
    if (isGuarded(cell)) {
      return unchanged(cell, cell.text().substring(1));
    }
    if (LONG_GROUPED.matcher(cell.text()).matches()
        || (pointsGroup && POINT_GROUPED.matcher(cell.text()).matches())) {
      throw new Unreadable(
          "may be %s with its thousands marked; write that, or put an apostrophe first to keep it as it is"
              .formatted(cell.bare().replace(".", "")));
    }
    return unchanged(cell, cell.bare());
  }

  /** A name such as 't Hooft keeps its apostrophe, unless the whole column has them. */
  private boolean isGuarded(SheetCell cell) {
    String text = cell.text();
    return text.length() > 1
        && text.charAt(0) == '\''
        && (allGuarded
            || !Character.isLetter(text.codePointAt(1))
            || isPlaceholder(text.substring(1)));
  }

  private static boolean isPlaceholder(String text) {
    return Placeholders.saysNone(text) || Placeholders.saysUndecided(text);
  }

  /** Whether the row's id is a number that a spreadsheet may have written in its own way. */
  boolean mayBeRespelt(Row row) {
    SheetCell cell = table.cell(row, field);
    return cell.kind() == SheetCell.Kind.NUMBER
        || !cell.bare().equals(cell.text())
        || (table.isText() && !keptAsText && NUMBER.matcher(cell.text()).matches());
  }

  private static boolean hasSpareZeros(String id) {
    return NUMBER.matcher(id).matches() && !Spellings.trimmed(Spellings.unpadded(id)).equals(id);
  }

  private String unchanged(SheetCell cell, String id) throws Unreadable {
    // Garbled text is there for all to see, but a garbled id is silently another's.
    if (!table.assumedEncoding().isEmpty() && !TextFile.isAscii(id)) {
      throw new Unreadable(
          "may be misread, for the file is not Unicode; give its encoding, which is %s if this is right, or save it as UTF-8"
              .formatted(table.assumedEncoding()));
    }
    if (cell.dressed()) {
      throw new Unreadable(DRESSED);
    }
    if (cell.kind() == SheetCell.Kind.DATE
        || (MANGLED.matcher(id).matches() && !isGuarded(cell) && !table.isExport())
        || (cell.kind() == SheetCell.Kind.NUMBER && ROUNDED.matcher(id).matches())) {
      throw new Unreadable(CHANGED);
    }
    return id;
  }

  /** An id that the sale has already, so that many rows may name it. */
  String reference(Row row) {
    String id = table.value(row, field, this::code);
    if (id != null && mayBeRespelt(row)) {
      table.markAsNumber(lots, id);
    }
    return id == null ? "" : id;
  }

  /** The same for a list whose ledger, before format 7, does not ask whether 1.1 was once 1.10. */
  String reference(Row row, SaleView sale) {
    String id = reference(row);
    if (!sale.getGatesFiles() && mayBeRespelt(row) && id.matches("\\d+[.,]\\d+")) {
      table.refuse(row, field, "may have lost a zero in the spreadsheet; put an apostrophe first");
    }
    return id;
  }

  /** Text that is kept as it is shown, such as a stock number. A date in figures may be meant. */
  static String asShown(SheetCell cell, boolean mayBeDate) throws Unreadable {
    boolean changed =
        switch (cell.kind()) {
          case DATE -> !mayBeDate;
          case NUMBER -> ROUNDED.matcher(cell.text()).matches();
          default -> EXPONENT.matcher(cell.text()).matches();
        };
    if (changed || cell.dressed()) {
      throw new Unreadable(cell.dressed() ? DRESSED : CHANGED);
    }
    return cell.text();
  }

  private String read(SheetCell cell, Row row) throws Unreadable {
    if (cell.text().codePointCount(0, cell.text().length()) > SizeLimits.MAX_ID) {
      throw new Unreadable("is over " + SizeLimits.MAX_ID + " characters");
    }
    String id = code(cell);
    if (NOT_AN_ID.matcher(id).matches()
        || (!isGuarded(cell) && isPlaceholder(id))
        || COUNT.matcher(id).matches()
        || (lots && TOTAL_OF_LOTS.matcher(id).matches())) {
      throw new Unreadable("is not an id; delete any row of totals or notes");
    }
    if (table.header().width() == 1 && id.endsWith(";")) {
      throw new Unreadable("ends with a separator that the header lacks; delete it");
    }
    // Of bidders' ids, only those that are numbers can have been respelt.
    String key = lots ? id.toUpperCase(Locale.ROOT) : id;
    boolean padded = lots || id.chars().allMatch(Character::isDigit);
    Integer earlier = rows.putIfAbsent(padded ? Spellings.unpadded(key) : key, row.number());
    if (earlier != null) {
      throw new Unreadable("is already in row " + earlier);
    }
    return id;
  }
}
