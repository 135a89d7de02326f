package gavel.catalogue;

import gavel.protocol.auction.Command;
import gavel.protocol.auction.Refusal;
import java.util.List;

/** What a file lists, one item for each row, and the way back from an item to its cells. */
public final class Listing<T> {
  private final Table table;
  private final List<Row> rows;
  private final List<T> items;
  private final Command command;

  Listing(Table table, List<Row> rows, List<T> items, Command.Builder command) throws BadFile {
    table.requireNoFaults();
    this.table = table;
    this.rows = rows;
    this.items = items;
    this.command = command.build();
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

  /** The headings that were not recognised. */
  public List<String> ignoredColumns() {
    return table.ignored();
  }

  /** Says where a ledger's objection lies. */
  public Fault locate(Refusal.Problem problem) {
    Row row = rows.get(problem.getIndex());
    return table.fault(row, problem.getField(), problem.getDetail());
  }
}
