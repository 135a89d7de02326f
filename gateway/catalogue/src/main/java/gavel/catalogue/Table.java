package gavel.catalogue;

import gavel.protocol.NamedValue;
import gavel.protocol.auction.FileMarks;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A file's rows under its header, and the faults found in them so far. */
final class Table {
  /**
   * The mark with which the export of results keeps a spreadsheet from running text as a formula.
   */
  private static final Pattern EXPORT_GUARD =
      Pattern.compile("(^|[;\\t\\n])'(?=[\\p{Z}\\s\"]*+[-=+@＝＋－＠])");

  /** Turns a cell that is not empty into a value. */
  interface Reader<T> {
    @Nullable T read(SheetCell cell) throws Unreadable;
  }

  private final Row header;
  private final List<Row> rows;
  private final List<Row> above;
  private final Hints hints;
  private final Headings headings;
  private final List<String> ignoredSheets;
  private final String assumedEncoding;
  private final Faults faults;
  private final Columns columns;
  private final boolean export;
  private final Set<String> lotsAsNumbers = new LinkedHashSet<>();
  private final Set<String> biddersAsNumbers = new LinkedHashSet<>();
  private @Nullable TextShape shape;

  private Table(
      List<Row> all,
      Row header,
      Headings headings,
      Hints hints,
      @Nullable TextFile text,
      List<String> ignoredSheets)
      throws BadFile {
    this.header = header;
    this.hints = hints;
    this.headings = headings;
    this.ignoredSheets = ignoredSheets;
    assumedEncoding = text == null ? "" : text.assumedEncoding();
    above = List.copyOf(all.subList(0, all.indexOf(header)));
    rows =
        new Layout(headings, header)
            .data(all).stream()
                .filter(row -> !(row.hidden() && Boolean.FALSE.equals(hints.withHidden())))
                .toList();
    faults = new Faults(header);
    columns = new Columns(header, rows, text != null, headings, faults);
    export = Platform.GAVEL.wrote(header);
  }

  static Table read(byte[] file, Hints hints, Headings headings) throws BadFile {
    TextFile text = Workbook.isOne(file) ? null : TextFile.read(file, hints.encoding(), headings);
    Workbook.Chosen sheet =
        text == null
            ? Workbook.read(file, hints.sheet(), headings)
            : new Workbook.Chosen(text.rows(), List.of());
    List<Row> all = sheet.rows();
    Row header = headings.findOrGuess(all);
    if (header == null) {
      throw headings.notFound();
    }
    var table = new Table(all, header, headings, hints, text, sheet.others());
    table.requireNoFaults();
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

  /**
   * Refuses the rows above the header that may be data: those with an id and something else, which
   * pass the test. Any other is a title, or a label such as "Sale:" with its value.
   */
  void refuseDataAbove(Field id, Predicate<Row> test) {
    for (Row row : above) {
      String name = "row " + row.number();
      String first = cell(row, id).text();
      boolean alone = row.filled() == 1 && !(header.filled() == 1 && first.matches("\\S*\\d\\S*"));
      boolean title = alone || first.isEmpty() || first.endsWith(":");
      if (!title && test.test(row) && !hints.columns().skips(name)) {
        add(
            Fault.ofRow(
                row.number(),
                "the row is above the header in row %d; move it below, or skip \"%s\""
                    .formatted(header.number(), name)));
        faults.ask(new Question(name, Faults.shorten(row.shown()), "", List.of()));
      }
    }
  }

  void refuseSplitAmounts(List<Field> amounts) {
    if (shape != null) {
      shape.refuseSplitAmounts(
          amounts.stream().flatMap(field -> columns.of(field.name()).stream()).toList());
    }
  }

  /** Whether this cell ends a text file, with no line end after it. */
  boolean stopsIn(Row row, Field field) {
    return shape != null && shape.stopsIn(row, columns.of(field.name()));
  }

  /** A filter hides rows that are still meant, and a person hides those that are not. */
  private void refuseHidden(Row row) {
    add(
        Fault.ofRow(
            row.number(),
            "the row is hidden; show or delete it, or say whether to skip or import hidden rows"));
  }

  /** Notes an id of a lot, or else of a bidder, that a spreadsheet may have respelt. */
  void markAsNumber(boolean lot, String id) {
    (lot ? lotsAsNumbers : biddersAsNumbers).add(id);
  }

  /** What a ledger must know of the file, besides its rows. */
  FileMarks marks() {
    return FileMarks.newBuilder()
        .setOnEdits(hints.edits())
        .addAllLotsAsNumbers(lotsAsNumbers)
        .addAllBiddersAsNumbers(biddersAsNumbers)
        .build();
  }

  List<Row> rows() {
    return rows;
  }

  List<Row> above() {
    return above;
  }

  /** What a row above the header says of a field, as in "Currency: EUR"; or empty. */
  String labelled(Row row, Field field) {
    List<String> texts =
        row.cells().stream()
            .flatMap(cell -> Stream.of(cell.text().split(":", 2)))
            .map(String::strip)
            .filter(text -> !text.isEmpty())
            .toList();
    for (int i = 0; i + 1 < texts.size(); i++) {
      if (field.equals(headings.known(texts.get(i)))) {
        return texts.get(i + 1);
      }
    }
    return "";
  }

  List<String> ignoredSheets() {
    return ignoredSheets;
  }

  /** Whether the file cannot say which of its cells a spreadsheet held as numbers. */
  boolean isText() {
    return shape != null;
  }

  Columns columns() {
    return columns;
  }

  /** What the text was read as, if neither the file nor the user said; or empty. */
  String assumedEncoding() {
    return assumedEncoding;
  }

  boolean isExport() {
    return export;
  }

  boolean has(Field field) {
    return count(field) > 0;
  }

  /** How many columns a repeated field has. */
  int count(Field field) {
    return columns.of(field.name()).size();
  }

  Row header() {
    return header;
  }

  SheetCell cell(Row row, Field field) {
    List<Integer> found = columns.of(field.name());
    return found.isEmpty() ? SheetCell.EMPTY : row.cell(found.getFirst());
  }

  /** Every cell of these fields. */
  Stream<SheetCell> cells(List<Field> fields) {
    return fields.stream()
        .filter(this::has)
        .flatMap(field -> rows.stream().map(row -> cell(row, field)));
  }

  /** The field's value, or null if the cell is empty or at fault. */
  <T> @Nullable T value(Row row, Field field, Reader<T> reader) {
    List<Integer> found = columns.of(field.name());
    return found.isEmpty() ? null : value(row, found.getFirst(), field, reader);
  }

  /** Text that is shown on one line, though its cell may have been wrapped by hand. */
  String line(Row row, Field field) {
    return text(row, field).replace('\n', ' ').replace('\t', ' ');
  }

  String text(Row row, Field field) {
    String text = value(row, field, SheetCell::text);
    return text == null ? "" : text;
  }

  /** The text, unless it only says that there is none. */
  static String unlessNone(String text) {
    return Placeholders.saysNone(text) ? "" : text;
  }

  /** The names under which a field's columns are saved: as headed, or in their usual spelling. */
  List<String> names(Field field, boolean usual) {
    return columns.of(field.name()).stream()
        .map(column -> columns.heading(column).replaceAll("[\\s:]+", " ").strip())
        .map(name -> usual ? field.usualSpelling(name) : name)
        .toList();
  }

  /** The cells of such a field that are not empty, each as a line with its name. */
  List<String> namedValues(Row row, Field field, List<String> names, Reader<String> reader) {
    var lines = new ArrayList<String>();
    for (int i = 0; i < names.size(); i++) {
      String text = value(row, columns.of(field.name()).get(i), field, reader);
      if (text != null && !text.isBlank()) {
        lines.add(new NamedValue(names.get(i), text.replaceAll("\\s+", " ")).line());
      }
    }
    return lines;
  }

  /** The texts of a repeated field. */
  List<String> texts(Row row, Field field) {
    var texts = new ArrayList<String>();
    for (int column : columns.of(field.name())) {
      String text = value(row, column, field, SheetCell::text);
      if (text != null) {
        texts.add(text);
      }
    }
    return texts;
  }

  <T> @Nullable T value(Row row, int column, Field field, Reader<T> reader) {
    SheetCell cell = row.cell(column);
    try {
      if (cell.kind() == SheetCell.Kind.ERROR) {
        throw new Unreadable("is a formula without a result");
      }
      if (cell.kind() == SheetCell.Kind.COVERED) {
        throw new Unreadable("is merged with another column; unmerge it");
      }
      if (cell.text().indexOf('\uFFFD') >= 0) {
        throw new Unreadable(
            "has a character that cannot be read; retype it, or give the encoding");
      }
      if (cell.isEmpty() && field.use() == Field.Use.REQUIRED) {
        throw new Unreadable("must be filled in");
      }
      if (export && cell.kind() == SheetCell.Kind.TEXT) {
        cell = new SheetCell(cell.kind(), EXPORT_GUARD.matcher(cell.text()).replaceAll("$1"));
      }
      return cell.isEmpty() ? null : reader.read(cell);
    } catch (Unreadable e) {
      refuse(row, column, String.valueOf(e.getMessage()));
      return null;
    }
  }

  /** Records a fault. The message is a sentence whose subject is the cell's value. */
  void refuse(Row row, Field field, String message) {
    refuse(row, columns.of(field.name()).getFirst(), message);
  }

  void refuse(Row row, int column, String message) {
    faults.refuse(row, column, message);
  }

  /** A fault in the column of the field with this name, or in the row if there is none. */
  Fault fault(Row row, String field, String message) {
    List<Integer> found = columns.blamedFor(field);
    return found.isEmpty()
        ? Fault.ofRow(row.number(), message)
        : faults.at(row, found.getFirst(), message);
  }

  void add(Fault fault) {
    faults.add(fault);
  }

  void requireNoFaults() throws BadFile {
    if (hints.judged()) {
      faults.requireNone(assumedEncoding);
    }
  }
}
