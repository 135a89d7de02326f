package gavel.catalogue;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** One row of a file, numbered from 1 as a spreadsheet shows it. */
record Row(int number, List<Cell> cells, boolean hidden) {
  private static final int MAX_ROWS = 200_000;
  static final int MAX_CELLS = 8_000_000;

  /** Reads a sheet's rows, leaving out the empty ones. */
  static List<Row> collect(Stream<Row> source) throws BadFile {
    var rows = new ArrayList<Row>();
    long cells = 0;
    for (var each = source.iterator(); each.hasNext(); ) {
      Row row = each.next();
      if (!row.isEmpty()) {
        rows.add(row);
        cells += row.cells.size();
      }
      if (rows.size() > MAX_ROWS || cells > MAX_CELLS) {
        throw new BadFile(
            row.number,
            "a file may have %d rows and %d cells; split it".formatted(MAX_ROWS, MAX_CELLS));
      }
    }
    return rows;
  }

  Cell cell(int column) {
    return column < cells.size() ? cells.get(column) : Cell.EMPTY;
  }

  boolean isEmpty() {
    return cells.stream().allMatch(Cell::isEmpty);
  }
}
