package gavel.catalogue;

import static java.util.stream.Collectors.joining;

import java.util.List;

/**
 * One row of a file, numbered from 1 as a spreadsheet shows it.
 *
 * @param cells as far as the last that holds something
 * @param width how many cells it was written with
 */
record Row(int number, List<SheetCell> cells, int width, boolean hidden) {
  SheetCell cell(int column) {
    return column < cells.size() ? cells.get(column) : SheetCell.EMPTY;
  }

  long filled() {
    return cells.stream().filter(cell -> !cell.isEmpty()).count();
  }

  /** Its cells, for a message. */
  String shown() {
    return cells.stream()
        .filter(cell -> !cell.isEmpty())
        .map(SheetCell::shown)
        .collect(joining(", "));
  }

  long chars() {
    return cells.stream().mapToLong(cell -> cell.text().length()).sum();
  }
}
