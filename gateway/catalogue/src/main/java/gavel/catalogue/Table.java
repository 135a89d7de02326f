package gavel.catalogue;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.dhatim.fastexcel.reader.CellAddress;
import org.jspecify.annotations.Nullable;

/** A file's rows under its header, and the faults found in them so far. */
final class Table {
  private static final int MAX_FAULTS = 10_000;
  private static final int QUOTED_CHARS = 40;

  /** Only the export of a sale's results has this column. */
  private static final String OF_EXPORT = "settlement_status";

  /** The mark with which that export keeps a spreadsheet from running text as a formula. */
  private static final Pattern EXPORT_GUARD =
      Pattern.compile("(^|[;\\t\\n])'(?=[\\p{Z}\\s\"]*+[-=+@＝＋－＠])");

  /** Turns a cell that is not empty into a value. */
  interface Reader<T> {
    @Nullable T read(Cell cell) throws Unreadable;
  }

  private final Row header;
  private final List<Row> rows;
  private final Map<String, List<Integer>> columns = new HashMap<>();
  private final SortedSet<Integer> ignored = new TreeSet<>();
  private final List<Fault> faults = new ArrayList<>();
  private final boolean export;
  private int unlisted;
  private @Nullable TextShape shape;

  private Table(Row header, List<Row> rows) {
    this.header = header;
    this.rows = rows;
    export = header.cells().contains(Cell.of(OF_EXPORT));
  }

  static Table read(byte[] file, Hints hints, Headings headings) throws BadFile {
    TextFile text = Workbook.isOne(file) ? null : TextFile.read(file, hints.encoding(), headings);
    List<Row> all = text == null ? Workbook.read(file, hints.sheet(), headings) : text.rows();
    Row header = headings.find(all);
    if (header == null) {
      throw headings.notFound();
    }
    var table =
        new Table(
            header,
            new Layout(headings, header)
                .data(all).stream()
                    .filter(row -> !(row.hidden() && Boolean.FALSE.equals(hints.withHidden())))
                    .toList());
    table.findColumns(headings);
    if (table.rows.isEmpty()) {
      throw new BadFile(header.number(), "there is nothing under the header");
    }
    if (text != null) {
      table.shape = new TextShape(table, text);
      table.shape.check();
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
      if (!heading.isEmpty() && (field == null || field.use() == Field.Use.CHECKED)) {
        ignored.add(column);
      }
      if (field != null) {
        List<Integer> found = columns.computeIfAbsent(field.name(), _ -> new ArrayList<>());
        if (!found.isEmpty() && field.use() != Field.Use.REPEATED) {
          String first = header.cell(found.getFirst()).text();
          refuse(header, column, "means the same as the column \"" + first + "\"; rename one");
        }
        found.add(column);
        if (field.use() == Field.Use.REPEATED && Headings.number(heading) > found.size()) {
          refuse(
              header,
              column,
              "would be saved as number " + found.size() + "; put the columns before it first");
        }
      }
    }
    findUnheaded(headings);
    for (int column = 0; column < header.cells().size(); column++) {
      Field meant = headings.resembled(header.cell(column).text());
      if (meant != null && !has(meant)) {
        refuseNearMiss(column, meant);
      }
    }
    for (Field field : headings.missing(header)) {
      add(Fault.ofRow(header.number(), "a column must be headed one of " + field.headings()));
    }
    requireNoFaults();
  }

  /** A column with data and no heading is left out, unless it is under a field's merged heading. */
  private void findUnheaded(Headings headings) {
    var filled = new BitSet();
    for (Row row : rows) {
      for (int column = 0; column < row.cells().size(); column++) {
        if (!row.cell(column).isEmpty()) {
          filled.set(column);
        }
      }
    }
    int start = 0;
    for (int column = 0; column < filled.length(); column++) {
      start = header.cell(column).kind() == Cell.Kind.COVERED ? start : column;
      if (filled.get(column) && header.cell(column).isEmpty()) {
        ignored.add(column);
        if (headings.match(header.cell(start).text()) != null) {
          refuse(header, start, "is merged over several columns; give each its own heading");
        }
      }
    }
  }

  private void refuseNearMiss(int column, Field meant) {
    refuseHeading(
        column, "may be the %s; call it just that, or something else".formatted(meant.label()));
  }

  void refuseHeading(int column, String why) {
    refuse(header, column, why);
  }

  void refuseSplitAmounts(List<Field> amounts) {
    if (shape != null) {
      shape.refuseSplitAmounts(
          amounts.stream()
              .flatMap(field -> columns.getOrDefault(field.name(), List.of()).stream())
              .toList());
    }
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

  /** The columns that nothing is saved from. */
  SortedSet<Integer> ignored() {
    return ignored;
  }

  void ignore(Field... unused) {
    for (Field field : unused) {
      ignored.addAll(columns.getOrDefault(field.name(), List.of()));
    }
  }

  /** A column's heading, or its letter if it has none. */
  String name(int column) {
    String heading = header.cell(column).text();
    return heading.isEmpty() ? "column " + CellAddress.convertNumToColString(column) : heading;
  }

  boolean isExport() {
    return export;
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
      if (export && cell.kind() == Cell.Kind.TEXT) {
        cell = new Cell(cell.kind(), EXPORT_GUARD.matcher(cell.text()).replaceAll("$1"));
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

  void refuse(Row row, int column, String message) {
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
