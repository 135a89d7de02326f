package gavel.auction.state;

import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.store.LotRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Until a live sale starts, its current lot is the first that is still to be offered. */
public final class FirstLot {
  private FirstLot() {}

  public static void added(WorkingSet workingSet, Sale sale, Lot lot) {
    String current = sale.state.getCurrentLot();
    if (workingSet.shard.features().keepsStandings()) {
      // It is not in the store yet, and an import has not marked it, so no search would find it.
      sale.changed(lot);
    }
    if (wasEndedUnstarted(workingSet, sale)) {
      sale.state.clearFirstIsOrdered();
      current = "";
    }
    // Of new lots, only a re-offer can have a place in the running order.
    if (lot.state.getReofferOf().isEmpty()
        ? sale.state.getFirstIsOrdered()
        : takeFromOrder(workingSet, sale)) {
      return;
    }
    if (!sale.state.getStarted()
        && (current.isEmpty()
            || order(sale).compare(place(workingSet, sale, lot), place(workingSet, sale, current))
                < 0)) {
      sale.setCurrentLot(lot.id());
    } else {
      passWithdrawn(workingSet, sale);
    }
  }

  /** Whether its first lot has closed unopened, and no other was left to take its place. */
  private static boolean wasEndedUnstarted(WorkingSet workingSet, Sale sale) {
    if (sale.state.getStarted() || !workingSet.shard.features().keepsStandings()) {
      return false;
    }
    Lot current = workingSet.findLot(sale, sale.state.getCurrentLot());
    return current != null && current.is(LotStatus.PASSED);
  }

  /** Moves on from a lot that has been deleted. */
  public static void deleted(WorkingSet workingSet, Sale sale, String id) {
    if (id.equals(sale.state.getCurrentLot())) {
      sale.setCurrentLot("");
      if (!sale.isTimed()) {
        moveOn(workingSet, sale, id);
      }
    }
  }

  /** Moves on from a lot that was withdrawn or voided, if there is one to move to. */
  public static void passWithdrawn(WorkingSet workingSet, Sale sale) {
    if (sale.isTimed()
        || sale.state.getStarted()
        || !workingSet.shard.features().passesWithdrawnFirstLot()) {
      return;
    }
    Lot current = workingSet.lot(sale, sale.state.getCurrentLot());
    if (!current.is(LotStatus.WITHDRAWN) && !current.is(LotStatus.VOID)) {
      return;
    }
    if (sale.state.getFirstIsOrdered()) {
      reordered(workingSet, sale);
    } else {
      moveOn(workingSet, sale, place(workingSet, sale, current));
    }
  }

  /** Call when the running order has changed. */
  public static void reordered(WorkingSet workingSet, Sale sale) {
    sale.state.clearFirstIsOrdered();
    if (!sale.state.getStarted() && !takeFromOrder(workingSet, sale)) {
      moveOn(workingSet, sale, "");
    }
  }

  private static boolean takeFromOrder(WorkingSet workingSet, Sale sale) {
    List<String> first =
        sale.state.getStarted() ? List.of() : RunningOrders.toCome(workingSet, sale, 1);
    if (!first.isEmpty()) {
      sale.setCurrentLot(first.getFirst());
      sale.state.setFirstIsOrdered(true);
    }
    return !first.isEmpty();
  }

  private static void moveOn(WorkingSet workingSet, Sale sale, String from) {
    // Lots that this entry has made are not yet in the store.
    List<Lot> lots = new ArrayList<>(sale.changedLots);
    lots.removeIf(lot -> workingSet.findLot(sale, lot.id()) == null);
    workingSet.records.scanAfter(
        Keys.lots(sale.id),
        Keys.lots(sale.id).lot(from),
        (_, record) -> {
          Lot lot = workingSet.peekLot(sale, Records.parse(record, LotRecord.parser()).getLot());
          Lot offering = latest(workingSet, sale, lot);
          if (!offering.isClosed()) {
            lots.add(offering);
          }
          return lot.isClosed();
        });
    lots.stream()
        .filter(lot -> !lot.isClosed())
        .min(Comparator.comparing(lot -> place(workingSet, sale, lot), order(sale)))
        .ifPresent(lot -> sale.setCurrentLot(lot.id()));
  }

  private static String place(WorkingSet workingSet, Sale sale, String id) {
    return workingSet.shard.features().keepsReofferFirst()
        ? place(workingSet, sale, workingSet.lot(sale, id))
        : id;
  }

  /** The id by which a lot takes its turn. Lot 1-R stands where 1 did, ahead of 1-A. */
  private static String place(WorkingSet workingSet, Sale sale, Lot lot) {
    while (workingSet.shard.features().keepsReofferFirst()
        && lot.id().equals(ReofferIds.usual(lot.state.getReofferOf()))
        && !lot.state.getReofferOf().isEmpty()) {
      lot = workingSet.peekLot(sale, lot.state.getReofferOf());
    }
    return lot.id();
  }

  /** The last offering of a lot's goods. */
  public static Lot latest(WorkingSet workingSet, Sale sale, Lot lot) {
    while (workingSet.shard.features().keepsReofferFirst()
        && !lot.state.getReofferedAs().isEmpty()) {
      Lot next = workingSet.findLot(sale, lot.state.getReofferedAs());
      if (next == null) {
        break;
      }
      lot = next;
    }
    return lot;
  }

  private static Comparator<String> order(Sale sale) {
    return Comparator.comparing(id -> Keys.lots(sale.id).lot(id).bytes(), Arrays::compareUnsigned);
  }
}
