package gavel.catalogue;

import java.util.List;
import java.util.regex.Pattern;

/** Refuses the rows of a text file whose separators or quote marks may not mean what they do. */
final class TextShape {
  private static final Pattern THOUSANDS =
      Pattern.compile("\\D*[1-9]\\d{0,2},\\d{3}(\\.\\d+)?\\D*");
  private static final Pattern NO_AMOUNT_APART = halves("[1-9]\\d{0,2},0\\d\\d");
  private static final Pattern UNDER_TEN_THOUSAND = halves("[1-9],\\d{3}");
  private static final Pattern UNDER_HUNDRED_THOUSAND = halves("[1-9]\\d?,\\d{3}");

  private final Table table;
  private final TextFile file;
  private final Row header;
  private final List<Row> rows;

  TextShape(Table table, TextFile file) {
    this.table = table;
    this.file = file;
    header = table.header();
    rows = table.rows();
  }

  /** Last columns without headings count only if the header and every row are equally wide. */
  static int columns(Row header, List<Row> rows) {
    return rows.stream().allMatch(row -> row.width() == header.width())
        ? header.width()
        : header.cells().size();
  }

  void check() {
    refuseOverflow();
    refuseCutOff();
    rows.forEach(this::refuseSwallowedRows);
  }

  /**
   * An unquoted 1,200 pushes no cell past the header if its row left the last cells out. So two
   * cells that look like its halves are refused, unless the file shows that its rows are full. Nor
   * is a row full that reaches a column without a heading.
   */
  void refuseSplitAmounts(List<Integer> amounts) {
    if (file.separator() != ',') {
      return;
    }
    boolean ragged = rows.stream().anyMatch(this::isShort);
    Pattern likely = ragged ? UNDER_HUNDRED_THOUSAND : UNDER_TEN_THOUSAND;
    boolean mayBeShort =
        ragged
            || rows.stream()
                .allMatch(row -> amounts.stream().anyMatch(column -> splits(row, column, likely)));
    for (Row row : rows) {
      for (int column : amounts) {
        if (row.width() <= header.width()
            && ((mayBeShort && splits(row, column, likely))
                || (row.cells().size() > header.cells().size()
                    && splits(
                        row, column, amounts.contains(column + 1) ? UNDER_TEN_THOUSAND : THOUSANDS))
                || (amounts.contains(column + 1) && splits(row, column, NO_AMOUNT_APART)))) {
          table.refuse(
              row,
              column,
              "and the next cell could be the one amount %s; put that in quotes, or write this as %s.00"
                  .formatted(joined(row, column), row.cell(column).text()));
        }
      }
    }
  }

  /** An unquoted 1,200 would otherwise be read as 1, and push 200 into the next column. */
  private void refuseOverflow() {
    int usual = usualWidth();
    int columns = columns(header, rows);
    for (Row row : rows) {
      if (row.cells().size() > columns) {
        int column = header.cells().size();
        while (row.cell(column).isEmpty() && column < row.cells().size() - 1) {
          column++;
        }
        table.refuse(
            row, column, "is beyond the last heading; a cell with a separator needs quotes");
      } else if (row.width() > usual) {
        table.add(
            Fault.ofRow(
                row.number(),
                "the row has %d cells and the header %d; quote any cell with a separator, such as \"1,200\", or delete the separators at the end"
                    .formatted(row.width(), header.width())));
      }
    }
  }

  /**
   * Some programs end every row but the header with a separator. It takes two rows to show that,
   * and one of them must have no cells that could be the halves of an amount.
   */
  private int usualWidth() {
    int least = rows.stream().mapToInt(Row::width).min().orElseThrow();
    boolean habit =
        least > header.width()
            && rows.size() > 1
            && (file.separator() != ',' || !rows.stream().allMatch(TextShape::maySplitAnAmount));
    return habit ? least : header.width();
  }

  boolean stopsIn(Row row, List<Integer> columns) {
    return row.number() == file.unendedRow() && columns.contains(row.width() - 1);
  }

  private void refuseCutOff() {
    Row last = rows.getLast();
    if (last.number() == file.unendedRow()
        && rows.size() > 1
        && isShort(last)
        && rows.stream().filter(this::isShort).count() == 1) {
      table.add(
          Fault.ofRow(
              last.number(),
              "the file stops in the middle of this row; if it is whole, end the line"));
    }
  }

  /** A stray quote mark takes in everything up to the next one, such as the inch mark in 12". */
  private void refuseSwallowedRows(Row row) {
    for (int column = 0; column < row.cells().size(); column++) {
      String text = row.cell(column).text();
      if (text.indexOf('\n') < 0) {
        continue;
      }
      List<Integer> counts = text.lines().filter(line -> !line.isBlank()).map(this::cuts).toList();
      if (counts.size() > 1
          && counts.getFirst() == header.width() - 1 - column
          && counts.getLast() == column + header.width() - row.width()
          && counts.getLast() > 0) {
        table.refuse(
            row, column, "seems to run on into the rows below; delete the quote mark before it");
      }
    }
  }

  /** The separators in a line, without those that a space shows to be punctuation. */
  private int cuts(String line) {
    int cuts = 0;
    for (int i = 0; i < line.length(); i++) {
      if (line.charAt(i) == file.separator() && !line.startsWith(" ", i + 1)) {
        cuts++;
      }
    }
    return cuts;
  }

  private boolean isShort(Row row) {
    return row.width() < header.cells().size();
  }

  private static boolean maySplitAnAmount(Row row) {
    for (int column = 0; column < row.cells().size(); column++) {
      if (THOUSANDS.matcher(joined(row, column)).matches()) {
        return true;
      }
    }
    return false;
  }

  private static Pattern halves(String whole) {
    return Pattern.compile("\\D*" + whole + "(\\.\\d+)?");
  }

  private static boolean splits(Row row, int column, Pattern halves) {
    return halves.matcher(joined(row, column)).matches();
  }

  private static String joined(Row row, int column) {
    return row.cell(column).text() + "," + row.cell(column + 1).text();
  }
}
