package gavel.catalogue;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.dhatim.fastexcel.reader.CellAddress;
import org.jspecify.annotations.Nullable;

/** A file's rows under its header, and the faults found in them so far. */
final class Table {
  private static final int MAX_FAULTS = 10_000;
  private static final int QUOTED_CHARS = 40;
  private static final Pattern THOUSANDS =
      Pattern.compile("\\D*[1-9]\\d{0,2},\\d{3}(\\.\\d+)?\\D*");

  /** Turns a cell that is not empty into a value. */
  interface Reader<T> {
    @Nullable T read(Cell cell) throws Unreadable;
  }

  private final Row header;
  private final List<Row> rows;
  private final Map<String, List<Integer>> columns = new HashMap<>();
  private final List<String> ignored = new ArrayList<>();
  private final List<Fault> faults = new ArrayList<>();
  private int unlisted;

  private Table(Row header, List<Row> rows) {
    this.header = header;
    this.rows = rows;
  }

  static Table read(byte[] file, Hints hints, Headings headings) throws BadFile {
    TextFile text = Workbook.isOne(file) ? null : TextFile.read(file, hints.encoding(), headings);
    List<Row> all = text == null ? Workbook.read(file, hints.sheet(), headings) : text.rows();
    Row header = headings.find(all);
    if (header == null) {
      throw headings.notFound();
    }
    // Files that were joined, or printed in pages, repeat their header.
    var table =
        new Table(
            header,
            all.stream()
                .filter(row -> row.number() > header.number())
                .filter(row -> !row.cells().equals(header.cells()))
                .filter(row -> !(row.hidden() && Boolean.FALSE.equals(hints.withHidden())))
                .toList());
    table.findColumns(headings);
    if (table.rows.isEmpty()) {
      throw new BadFile(header.number(), "there is nothing under the header");
    }
    if (text != null) {
      table.refuseOverflow(text.separator());
    }
    if (hints.withHidden() == null) {
      table.rows.stream().filter(Row::hidden).forEach(table::refuseHidden);
    }
    return table;
  }

  private void findColumns(Headings headings) throws BadFile {
    for (int column = 0; column < header.cells().size(); column++) {
      String heading = header.cell(column).text();
      Field field = headings.match(heading);
      if (field == null && !heading.isEmpty()) {
        ignored.add(heading);
      } else if (field != null) {
        List<Integer> found = columns.computeIfAbsent(field.name(), _ -> new ArrayList<>());
        if (!found.isEmpty() && field.use() != Field.Use.REPEATED) {
          String first = header.cell(found.getFirst()).text();
          refuse(header, column, "means the same as the column \"" + first + "\"; rename one");
        }
        found.add(column);
      }
    }
    for (int column = 0; column < header.cells().size(); column++) {
      Field meant = headings.resembled(header.cell(column).text());
      if (meant != null && !has(meant)) {
        refuse(
            header,
            column,
            "may be the %s; call it just that, or something else".formatted(meant.label()));
      }
    }
    for (Field field : headings.missing(header)) {
      add(Fault.ofRow(header.number(), "a column must be headed one of " + field.headings()));
    }
    requireNoFaults();
  }

  /** An unquoted 1,200 would otherwise be read as 1, and push 200 into the next column. */
  private void refuseOverflow(char separator) {
    int named = header.cells().size();
    while (header.cell(named - 1).isEmpty()) {
      named--;
    }
    int usual = usualWidth(separator);
    for (Row row : rows) {
      int column = named;
      while (column < row.cells().size() && row.cell(column).isEmpty()) {
        column++;
      }
      if (column < row.cells().size()) {
        refuse(row, column, "is beyond the last heading; a cell with a separator needs quotes");
      } else if (row.cells().size() > usual) {
        add(
            Fault.ofRow(
                row.number(),
                "the row has %d cells and the header %d; quote any cell with a separator, such as \"1,200\", or delete the separators at the end"
                    .formatted(row.cells().size(), header.cells().size())));
      }
    }
  }

  /**
   * Some programs end every row but the header with a separator. It takes two rows to show that,
   * and one of them must have no cells that could be the halves of an amount.
   */
  private int usualWidth(char separator) {
    int least = rows.stream().mapToInt(row -> row.cells().size()).min().orElseThrow();
    boolean habit =
        least > header.cells().size()
            && rows.size() > 1
            && (separator != ',' || !rows.stream().allMatch(Table::maySplitAnAmount));
    return habit ? least : header.cells().size();
  }

  private static boolean maySplitAnAmount(Row row) {
    for (int column = 1; column < row.cells().size(); column++) {
      if (THOUSANDS
          .matcher(row.cell(column - 1).text() + "," + row.cell(column).text())
          .matches()) {
        return true;
      }
    }
    return false;
  }

  /** A filter hides rows that are still meant, and a person hides those that are not. */
  private void refuseHidden(Row row) {
    add(
        Fault.ofRow(
            row.number(),
            "the row is hidden; show or delete it, or say whether to skip or import hidden rows"));
  }

  List<Row> rows() {
    return rows;
  }

  List<String> ignored() {
    return ignored;
  }

  boolean has(Field field) {
    return columns.containsKey(field.name());
  }

  /** How many columns a repeated field has. */
  int count(Field field) {
    return columns.getOrDefault(field.name(), List.of()).size();
  }

  Row header() {
    return header;
  }

  Cell cell(Row row, Field field) {
    List<Integer> found = columns.get(field.name());
    return found == null ? Cell.EMPTY : row.cell(found.getFirst());
  }

  /** Every cell of these fields. */
  Stream<Cell> cells(List<Field> fields) {
    return fields.stream()
        .filter(this::has)
        .flatMap(field -> rows.stream().map(row -> cell(row, field)));
  }

  /** The field's value, or null if the cell is empty or at fault. */
  <T> @Nullable T value(Row row, Field field, Reader<T> reader) {
    List<Integer> found = columns.get(field.name());
    return found == null ? null : value(row, found.getFirst(), field, reader);
  }

  /** Text that is shown on one line, though its cell may have been wrapped by hand. */
  String line(Row row, Field field) {
    return text(row, field).replace('\n', ' ').replace('\t', ' ');
  }

  String text(Row row, Field field) {
    String text = value(row, field, Cell::text);
    return text == null ? "" : text;
  }

  /** The texts of a repeated field. */
  List<String> texts(Row row, Field field) {
    var texts = new ArrayList<String>();
    for (int column : columns.getOrDefault(field.name(), List.of())) {
      String text = value(row, column, field, Cell::text);
      if (text != null) {
        texts.add(text);
      }
    }
    return texts;
  }

  private <T> @Nullable T value(Row row, int column, Field field, Reader<T> reader) {
    Cell cell = row.cell(column);
    try {
      if (cell.kind() == Cell.Kind.ERROR) {
        throw new Unreadable("is a formula without a result");
      }
      if (cell.kind() == Cell.Kind.COVERED) {
        throw new Unreadable("is merged with another column; unmerge it");
      }
      if (cell.text().indexOf('\uFFFD') >= 0) {
        throw new Unreadable(
            "has a character that cannot be read; retype it, or give the encoding");
      }
      if (cell.isEmpty() && field.use() == Field.Use.REQUIRED) {
        throw new Unreadable("must be filled in");
      }
      return cell.isEmpty() ? null : reader.read(cell);
    } catch (Unreadable e) {
      refuse(row, column, String.valueOf(e.getMessage()));
      return null;
    }
  }

  /** Records a fault. The message is a sentence whose subject is the cell's value. */
  void refuse(Row row, Field field, String message) {
    refuse(row, columns.getOrDefault(field.name(), List.of()).getFirst(), message);
  }

  private void refuse(Row row, int column, String message) {
    String text = row.cell(column).shown();
    String shown = text.length() > QUOTED_CHARS ? text.substring(0, QUOTED_CHARS) + "..." : text;
    add(fault(row, column, (text.isEmpty() ? "this cell " : "\"" + shown + "\" ") + message));
  }

  /** A fault in the column of the field with this name, or in the row if there is none. */
  Fault fault(Row row, String field, String message) {
    List<Integer> found = columns.get(field);
    return found == null
        ? Fault.ofRow(row.number(), message)
        : fault(row, found.getFirst(), message);
  }

  private Fault fault(Row row, int column, String message) {
    String address = new CellAddress(row.number() - 1, column).toString();
    return new Fault(row.number(), header.cell(column).text(), address, message);
  }

  void add(Fault fault) {
    if (faults.size() < MAX_FAULTS) {
      faults.add(fault);
    } else {
      unlisted++;
    }
  }

  void requireNoFaults() throws BadFile {
    if (!faults.isEmpty()) {
      faults.sort(Comparator.comparingInt(Fault::row));
      if (unlisted > 0) {
        faults.add(Fault.ofRow(0, unlisted + " more faults are not listed"));
      }
      throw new BadFile(faults);
    }
  }
}
