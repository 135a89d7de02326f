package gavel.auction.state;

import gavel.protocol.auction.Result;
import gavel.protocol.auction.RunningOrder;
import java.util.List;

/**
 * A live sale's running order is one row, which names the lots that go first. A read follows their
 * re-offers, so no correction has to rewrite it. See journal/rostrum-aids.md.
 */
public final class RunningOrders {
  /** A save or a read may look at every one. */
  public static final int MAX_LOTS = 2_000;

  private RunningOrders() {}

  public static List<String> of(Records records, Sale sale) {
    return sale.state.getRunningOrder() == 0
        ? List.of()
        : records.get(Keys.runningOrder(sale.id), RunningOrder.parser()).getLotsList();
  }

  /** For a change that begins an edition, by which the order is then named. */
  public static void save(WorkingSet workingSet, Sale sale, List<String> lots) {
    if (lots.isEmpty()) {
      workingSet.records.delete(Keys.runningOrder(sale.id));
      sale.state.clearRunningOrder();
    } else {
      workingSet.records.put(
          Keys.runningOrder(sale.id), RunningOrder.newBuilder().addAllLots(lots).build());
      sale.state.setRunningOrder(
          workingSet.shard.version(Editions.ofChange(workingSet.shard, sale)));
    }
  }

  /** The first of its lots that have yet to close. */
  static List<String> toCome(WorkingSet workingSet, Sale sale, int most) {
    return of(workingSet.records, sale).stream()
        .map(id -> FirstLot.latest(workingSet, sale, workingSet.peekLot(sale, id)))
        .filter(lot -> !lot.isClosed())
        .limit(most)
        .map(Lot::id)
        .toList();
  }

  /** A limit of 0 asks for all. */
  public static Result answer(WorkingSet workingSet, Sale sale, int limit) {
    var order =
        RunningOrder.newBuilder()
            .setVersion(sale.state.getRunningOrder())
            .addAllLots(toCome(workingSet, sale, limit > 0 ? limit : MAX_LOTS));
    return Result.newBuilder().setRunningOrder(order).build();
  }
}
