package gavel.auction.bidding;

import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Records;
import gavel.auction.state.Sale;
import gavel.auction.state.WorkingSet;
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
    if (!sale.state.getStarted()
        && (current.isEmpty() || order(sale).compare(lot.id(), current) < 0)) {
      sale.setCurrentLot(lot.id());
    } else {
      passWithdrawn(workingSet, sale);
    }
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
        || !workingSet.shard.rules().passesWithdrawnFirstLot()) {
      return;
    }
    Lot current = workingSet.lot(sale, sale.state.getCurrentLot());
    if (!current.is(LotStatus.WITHDRAWN) && !current.is(LotStatus.VOID)) {
      return;
    }
    moveOn(workingSet, sale, current.id());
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
          if (!lot.isClosed()) {
            lots.add(lot);
          }
          return lot.isClosed();
        });
    lots.stream()
        .filter(lot -> !lot.isClosed())
        .map(Lot::id)
        .min(order(sale))
        .ifPresent(sale::setCurrentLot);
  }

  private static Comparator<String> order(Sale sale) {
    return Comparator.comparing(id -> Keys.lots(sale.id).lot(id).bytes(), Arrays::compareUnsigned);
  }
}
