package gavel.catalogue;

import gavel.auction.state.SizeLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Collects a sheet's rows that are not empty, and counts each cell before it is kept. */
final class Rows {
  static final int MAX_COLUMNS = 16_384;
  static final int MAX_CELLS = 8_000_000;
  static final int MAX_ROW_CHARS = 1_000_000;

  /** A workbook stores a repeated text once, so its size says little about this. */
  private static final int MAX_CHARS = 64_000_000;

  /** With the empty cells between full ones. No text file can have more. */
  private static final int MAX_PLACES = 32 << 20;

  /** Leaves room for titles and repeated headers. */
  private static final int MAX_ROWS = SizeLimits.MAX_IMPORT + SizeLimits.MAX_IMPORT / 4;

  private final List<Row> rows = new ArrayList<>();
  private final List<SheetCell> cells = new ArrayList<>();
  private int number;
  private long rowChars;
  private long chars;
  private long filled;
  private long places;

  static BadFile tooMany(int row) {
    return tooLarge(
        row, "a file may have %,d rows under its header; split it", SizeLimits.MAX_IMPORT);
  }

  static BadFile tooLarge(int row, String message, int most) {
    return new BadFile(row, String.format(Locale.ROOT, message, most));
  }

  void begin(int number) {
    this.number = number;
    cells.clear();
    rowChars = 0;
  }

  void put(int column, String written) throws BadFile {
    count(written.length());
    keep(column, SheetCell.of(written));
  }

  void put(int column, SheetCell cell) throws BadFile {
    count(cell.text().length());
    keep(column, cell);
  }

  void end(int width, boolean hidden) throws BadFile {
    if (!cells.isEmpty()) {
      rows.add(new Row(number, List.copyOf(cells), width, hidden));
    }
    if (rows.size() > MAX_ROWS) {
      throw tooMany(number);
    }
  }

  List<Row> list() {
    return rows;
  }

  private void count(int length) throws BadFile {
    rowChars += length;
    chars += length;
    if (rowChars > MAX_ROW_CHARS) {
      throw tooLarge(number, "a row may have %,d characters", MAX_ROW_CHARS);
    }
    if (chars > MAX_CHARS) {
      throw tooLarge(number, "a file's cells may have %,d characters in all; split it", MAX_CHARS);
    }
  }

  private void keep(int column, SheetCell cell) throws BadFile {
    if (cell.equals(SheetCell.EMPTY)) {
      return;
    }
    if (column >= MAX_COLUMNS) {
      throw tooLarge(number, "a file may have %,d columns", MAX_COLUMNS);
    }
    if (++filled > MAX_CELLS) {
      throw tooLarge(number, "a file may have %,d cells that are not empty; split it", MAX_CELLS);
    }
    places += column + 1 - cells.size();
    if (places > MAX_PLACES) {
      throw new BadFile(number, "the cells lie too far apart; delete the empty columns");
    }
    while (cells.size() < column) {
      cells.add(SheetCell.EMPTY);
    }
    cells.add(cell);
  }
}
