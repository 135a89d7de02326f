package gavel.catalogue;

import gavel.protocol.auction.Command;
import gavel.protocol.auction.Refusal;
import java.util.List;

/** What a file lists, one item for each row, and the way back from an item to its cells. */
public final class Listing<T> {
  private static final int CELL_BYTES = 80;

  private final Table table;
  private final List<Row> rows;
  private final List<T> items;
  private final Command command;
  private final long heapBytes;

  Listing(Table table, List<Row> rows, List<T> items, Command.Builder command) throws BadFile {
    table.requireNoFaults();
    this.table = table;
    this.rows = rows;
    this.items = items;
    this.command = command.build();
    heapBytes =
        rows.stream().mapToLong(Listing::heapBytes).sum() + 2L * this.command.getSerializedSize();
  }

  private static long heapBytes(Row row) {
    return 4L * row.cells().size() + CELL_BYTES * row.filled() + 2 * row.chars();
  }

  public List<T> items() {
    return items;
  }

  /** The body of the command that imports the items. */
  public Command command() {
    return command;
  }

  /** The row of the item at this index, as a spreadsheet numbers it. */
  public int row(int index) {
    return rows.get(index).number();
  }

  /** The columns that nothing is saved from, by their headings or else their letters. */
  public List<String> ignoredColumns() {
    return table.ignored().stream().map(table::name).toList();
  }

  /** About how much heap this needs, with the two encodings of its command that sending makes. */
  public long heapBytes() {
    return heapBytes;
  }

  /** Says where a ledger's objection lies. */
  public Fault locate(Refusal.Problem problem) {
    Row row = rows.get(problem.getIndex());
    return table.fault(row, problem.getField(), problem.getDetail());
  }
}
