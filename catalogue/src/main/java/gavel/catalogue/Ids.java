package gavel.catalogue;

import gavel.auction.Respellings;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/** Reads a column of ids, which must differ, and which spreadsheets like to turn into numbers. */
final class Ids {
  private static final String MONTH = "(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)";

  /** What becomes of a long number, of 1-2, 1-45, 1/2 and 1.10, and of 3 A. */
  private static final Pattern MANGLED =
      Pattern.compile(
          String.join(
              "|",
              "\\d([.,]\\d+)?E\\+\\d+",
              "\\d\\d?-" + MONTH,
              MONTH + "-\\d\\d",
              "\\d\\d?/\\d\\d?/(19|20)\\d\\d",
              "\\d\\d\\. \\p{L}{3}",
              "\\d\\d?:\\d\\d(:\\d\\d)? [ap]m"),
          Pattern.CASE_INSENSITIVE);

  private static final Pattern NOT_AN_ID =
      Pattern.compile("(?i)(grand |sub-? ?)?totals?:?|n/a|nan|null|[^\\p{L}\\p{N}]+");

  private final Table table;
  private final Field field;
  private final boolean lots;
  private final Map<String, Integer> rows = new HashMap<>();

  Ids(Table table, Field field, boolean lots) {
    this.table = table;
    this.field = field;
    this.lots = lots;
  }

  /** The row's id, or the empty text if it has none or is at fault. */
  String of(Row row) {
    String id = table.value(row, field, cell -> read(cell, row));
    return id == null ? "" : id;
  }

  private String read(Cell cell, Row row) throws Unreadable {
    // An apostrophe is how a spreadsheet is told to keep 007 as text.
    String id = cell.text().startsWith("'0") ? cell.text().substring(1) : cell.bare();
    if (NOT_AN_ID.matcher(id).matches()) {
      throw new Unreadable("is not an id; delete any row of totals or notes");
    }
    if (cell.kind() == Cell.Kind.DATE || MANGLED.matcher(id).matches()) {
      throw new Unreadable(
          "was changed by the spreadsheet; format the column as text and retype it");
    }
    // Of bidders' ids, only those that are numbers can have been respelt.
    String key = lots ? id.toUpperCase(Locale.ROOT) : id;
    boolean padded = lots || id.chars().allMatch(Character::isDigit);
    Integer earlier = rows.putIfAbsent(padded ? Respellings.unpadded(key) : key, row.number());
    if (earlier != null) {
      throw new Unreadable("is already in row " + earlier);
    }
    return id;
  }
}
