package gavel.auction;

import gavel.auction.bidding.InTime;
import gavel.auction.bidding.OnCommission;
import gavel.auction.catalogue.Respellings;
import gavel.auction.state.Description;
import gavel.auction.state.Lot;
import gavel.auction.state.Sale;
import gavel.auction.state.Shard;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.Command;
import java.util.function.Predicate;

/** Finds the staff commands whose answer depends on an end that has passed but may yet move. */
final class OpenEnds {
  private final WorkingSet workingSet;
  private final OnCommission onCommission;

  OpenEnds(WorkingSet workingSet, OnCommission onCommission) {
    this.onCommission = onCommission;
    this.workingSet = workingSet;
  }

  /**
   * Whether the command must wait until such an end is final or has moved.
   *
   * @param readAt when a gateway read it, if it bids or is dated, or else when the owner first had
   *     it
   */
  boolean holdUp(Sale sale, Command command, Description description, long readAt) {
    Shard shard = workingSet.shard;
    if (!shard.features().holdsStaffAtOpenEnds()
        || shard.heard(sale) >= shard.now()
        || !sale.isTimed()) {
      return false;
    }
    // An end after a dated command cannot become final until that has been answered.
    long by = description.isDated() ? readAt : Long.MAX_VALUE;
    Predicate<Lot> isEnding = lot -> lot.isEnding(sale, shard) && lot.state.getEndsAt() <= by;
    return switch (description.awaits()) {
      case NO_END -> false;
      case LOTS -> anyLot(sale, description, isEnding);
      case GROUPS ->
          anyLot(
              sale, description, isEnding.or(lot -> workingSet.groups.hasOpenEnd(sale, lot, by)));
      case BIDS ->
          (shard.features().datesClientBids() && !description.isDryRun())
              ? anyMayBeLate(sale, command, readAt)
              : anyLot(sale, description, isEnding);
      // A pause stops the clock at the last final time, and so would revive a lot that ended since.
      // Ends after its arrival do not count, or a run of them could put it off for ever.
      case SALE ->
          !sale.isPaused() && workingSet.clocks.hasEndBetween(sale, shard.heard(sale), readAt);
    };
  }

  private boolean anyLot(Sale sale, Description description, Predicate<Lot> test) {
    return description.lots().stream()
        .map(id -> workingSet.findLot(sale, id))
        .anyMatch(lot -> lot != null && test.test(lot));
  }

  private boolean anyMayBeLate(Sale sale, Command command, long readAt) {
    if (command.hasClientBid()) {
      ClientBid bid = command.getClientBid();
      Lot lot = workingSet.findLot(sale, bid.getLot());
      return lot != null && InTime.mustWait(workingSet, sale, lot, bid.getAmount(), readAt);
    }
    return new Respellings(workingSet)
        .asStored(sale, command.getClientBids()).stream()
            .anyMatch(
                bid -> {
                  Lot lot = workingSet.findLot(sale, bid.getLot());
                  return lot != null
                      && InTime.mustWait(
                          workingSet,
                          sale,
                          onCommission.lotOfRow(sale, lot),
                          bid.getAmount(),
                          readAt);
                });
  }
}
