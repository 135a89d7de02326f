package gavel.catalogue;

import gavel.protocol.auction.Change;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Reading;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.SaleView;
import java.util.List;
import java.util.function.BiFunction;

/** What a file lists, one item for each row, and the way back from an item to its cells. */
public final class Listing<T> {
  private static final int CELL_BYTES = 80;

  private final Table table;
  private final List<Row> rows;
  private final List<T> items;
  private final Command command;
  private final long heapBytes;
  private final BiFunction<Preview<T>, List<Change>, List<Preview.Line>> preview;
  private List<Integer> passedOver = List.of();

  Listing(
      Table table,
      List<Row> rows,
      List<T> items,
      Command.Builder command,
      BiFunction<Preview<T>, List<Change>, List<Preview.Line>> preview)
      throws BadFile {
    table.requireNoFaults();
    this.table = table;
    this.rows = rows;
    this.items = items;
    this.preview = preview;
    this.command = command.build();
    heapBytes =
        rows.stream().mapToLong(Listing::heapBytes).sum() + 2L * this.command.getSerializedSize();
  }

  private static long heapBytes(Row row) {
    return 4L * row.cells().size() + CELL_BYTES * row.filled() + 2 * row.chars();
  }

  /** Notes the rows that have no item, and that do not refuse the others. */
  Listing<T> passingOver(List<Integer> others) {
    passedOver = others;
    return this;
  }

  public List<Integer> passedOver() {
    return passedOver;
  }

  public List<T> items() {
    return items;
  }

  /** The body of the command that imports the items. */
  public Command command() {
    return command;
  }

  /** Finishes a command whose items name the sale's lots and clients, for the ledger's gate. */
  public Command.Builder marked(Command.Builder command, SaleView sale) {
    return sale.getGatesFiles() ? command.setFile(table.marks()) : command;
  }

  /** The row of the item at this index, as a spreadsheet numbers it. */
  public int row(int index) {
    return rows.get(index).number();
  }

  public Reading reading() {
    return Reading.newBuilder()
        .addAllIgnoredColumns(table.columns().ignored())
        .addAllIgnoredSheets(table.ignoredSheets())
        .setAssumedEncoding(table.assumedEncoding())
        .build();
  }

  /** The reading, as far as the sale's format can keep it. */
  public Reading readingFor(SaleView sale) {
    return sale.getWeighsCells() ? reading() : reading().toBuilder().clearIgnoredSheets().build();
  }

  /** {@code newEnds} are those that the sale would give the file's new lots. */
  public List<Preview.Line> preview(List<Change> newEnds) {
    return preview.apply(new Preview<>(table, rows, items), newEnds);
  }

  /** About how much heap this needs, with the two encodings of its command that sending makes. */
  public long heapBytes() {
    return heapBytes;
  }

  /** What to ask, if a ledger objects that quantities are left out. */
  public List<Question> questions(List<Refusal.Problem> problems) {
    return problems.stream().anyMatch(problem -> problem.getField().equals("quantities"))
        ? table.columns().overlooked(Catalogue.QUANTITY)
        : List.of();
  }

  /** Says where a ledger's objection lies. */
  public Fault locate(Refusal.Problem problem) {
    Row row = rows.get(problem.getIndex());
    return table.fault(row, problem.getField(), problem.getDetail());
  }
}
