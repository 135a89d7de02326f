package gavel.catalogue;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/** Reads a column of ids, which must differ, and which spreadsheets like to turn into numbers. */
final class Ids {
  private static final Pattern MANGLED =
      Pattern.compile(
          "(?i)\\d([.,]\\d+)?E\\+\\d+|\\d\\d?-(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)");

  private static final Pattern NOT_AN_ID =
      Pattern.compile("(?i)(grand |sub-? ?)?totals?:?|n/a|nan|null|[^\\p{L}\\p{N}]+");

  private final Table table;
  private final Field field;
  private final boolean anyCase;
  private final Map<String, Integer> rows = new HashMap<>();

  Ids(Table table, Field field, boolean anyCase) {
    this.table = table;
    this.field = field;
    this.anyCase = anyCase;
  }

  /** The row's id, or the empty text if it has none or is at fault. */
  String of(Row row) {
    String id = table.value(row, field, cell -> read(cell, row));
    return id == null ? "" : id;
  }

  private String read(Cell cell, Row row) throws Unreadable {
    String id = cell.bare();
    if (NOT_AN_ID.matcher(id).matches()) {
      throw new Unreadable("is not an id; delete any row of totals or notes");
    }
    if (cell.kind() == Cell.Kind.DATE || MANGLED.matcher(id).matches()) {
      throw new Unreadable(
          "was changed by the spreadsheet; format the column as text and retype it");
    }
    Integer earlier = rows.putIfAbsent(anyCase ? id.toUpperCase(Locale.ROOT) : id, row.number());
    if (earlier != null) {
      throw new Unreadable("is already in row " + earlier);
    }
    return id;
  }
}
