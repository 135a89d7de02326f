package gavel.catalogue;

import gavel.auction.state.RunningOrders;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.SaleView;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Reads a running order: by a column of places if the file has one, or else by its rows. */
public final class RunningOrderList {
  private static final Field LOT = Catalogue.LOT;
  private static final Field PLACE =
      Field.of("place", Field.Use.OPTIONAL, "Running Order, Sale Order, Order, Sequence, Position");

  private RunningOrderList() {}

  public static Listing<String> read(byte[] file, SaleView sale, Hints hints) throws BadFile {
    Table table =
        Table.read(file, hints, new Headings(List.of(LOT, PLACE), List.of(), hints.columns()));
    table.refuseDataAbove(LOT, _ -> true);
    SortedMap<Integer, Row> placed = new TreeMap<>();
    for (Row row : table.rows()) {
      // A lot with no place is left out, and so follows the others.
      Integer place =
          table.has(PLACE)
              ? table.value(row, PLACE, RunningOrderList::place)
              : Integer.valueOf(row.number());
      Row other = place == null ? null : placed.putIfAbsent(place, row);
      if (other != null) {
        table.refuse(row, PLACE, "is already in row " + other.number());
      }
    }
    List<Row> rows = List.copyOf(placed.values());
    if (rows.size() > RunningOrders.MAX_LOTS) {
      throw new BadFile(
          rows.get(RunningOrders.MAX_LOTS).number(),
          "a running order may name "
              + RunningOrders.MAX_LOTS
              + " lots; the rest follow by number");
    }
    if (rows.isEmpty()) {
      table.add(Fault.ofRow(table.header().number(), "no lot has a place"));
    }
    var ids = new Ids(table, LOT, new Amounts(table, List.of(), sale, hints), /* lots= */ true);
    List<String> lots = rows.stream().map(row -> ids.reference(row, sale)).toList();
    var command = Command.newBuilder();
    command.getPutRunningOrderBuilder().addAllLots(lots);
    return new Listing<>(table, rows, lots, command, (read, _) -> read.ends(lot -> "lot " + lot));
  }

  private static int place(SheetCell cell) throws Unreadable {
    if (!cell.bare().matches("[0-9]{1,9}")) {
      throw new Unreadable("must be a whole number");
    }
    return Integer.parseInt(cell.bare());
  }
}
