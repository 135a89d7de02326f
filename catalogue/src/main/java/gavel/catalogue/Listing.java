package gavel.catalogue;

import gavel.protocol.auction.Refusal;
import java.util.List;

/** What a file lists, one item for each row, and the way back from an item to its cells. */
public final class Listing<T> {
  private final Table table;
  private final List<T> items;

  Listing(Table table, List<T> items) throws BadFile {
    table.requireNoFaults();
    this.table = table;
    this.items = items;
  }

  public List<T> items() {
    return items;
  }

  /** The headings that were not recognised. */
  public List<String> ignoredColumns() {
    return table.ignored();
  }

  /** Says where a ledger's objection lies. */
  public Fault locate(Refusal.Problem problem) {
    Row row = table.rows().get(problem.getIndex());
    return table.fault(row, problem.getField(), problem.getDetail());
  }
}
