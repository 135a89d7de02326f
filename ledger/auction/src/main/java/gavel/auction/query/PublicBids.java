package gavel.auction.query;

import gavel.auction.state.Lot;
import gavel.auction.state.Moves;
import gavel.auction.state.Sale;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.EventPage;
import gavel.protocol.auction.Result;
import java.util.ArrayList;
import java.util.List;

/**
 * A lot's latest prices, as a watcher would have seen them. A bid's own amount may be a maximum, a
 * leader's raise shows nowhere, and the prices on the way through a sealed book or a replay were
 * never shown, so none of those is told.
 */
final class PublicBids {
  private static final int MOST = 50;

  private PublicBids() {}

  static Result of(WorkingSet workingSet, Sale sale, Lot lot) {
    List<Event> bids = new ArrayList<>();
    Event[] later = {null};
    long rest =
        Moves.walk(
            workingSet.history.of(sale, lot),
            Moves.newest(lot),
            Moves.A_STEP,
            move -> {
              if (move.getType() == Event.Type.BID_ACCEPTED && move.getVersion() != 0) {
                if (later[0] == null || !cameTogether(sale, move, later[0])) {
                  if (endsInRaise(bids, move)) {
                    bids.removeLast();
                  }
                  bids.add(move);
                }
                later[0] = move;
              } else if (isLowering(move) && endsInRaise(bids, move)) {
                bids.removeLast();
              }
              return bids.size() <= MOST;
            });
    // The oldest that was read may be a raise.
    if (bids.size() > MOST || (rest != 0 && !bids.isEmpty())) {
      bids.removeLast();
    }
    var page = EventPage.newBuilder();
    for (Event bid : bids) {
      page.addEventsBuilder().setAt(bid.getAt()).setPrice(bid.getPrice()).setWasHeld(isPlayed(bid));
    }
    return Result.newBuilder().setHistory(page).build();
  }

  /** Whether one replay or one opening placed both. Between two openings the version moves on. */
  private static boolean cameTogether(Sale sale, Event bid, Event next) {
    long own = next.getPrice() == bid.getPrice() ? 0 : 1;
    return next.getCarriedFrom() != 0
        || (next.getWasHeld() && !sale.isTimed() && next.getVersion() - bid.getVersion() <= own);
  }

  /** Only a raise or a room's tie leaves the price. Versions also move, as when a lot opens. */
  private static boolean endsInRaise(List<Event> newer, Event before) {
    return !newer.isEmpty()
        && newer.getLast().getPrice() == before.getPrice()
        && !newer.getLast().getOverride();
  }

  /** These move the price with no bid. */
  private static boolean isLowering(Event move) {
    return move.getType() == Event.Type.RESERVE_LOWERED
        || move.getType() == Event.Type.MAXIMUM_LOWERED;
  }

  private static boolean isPlayed(Event bid) {
    return bid.getWasHeld() || bid.getCarriedFrom() != 0;
  }
}
