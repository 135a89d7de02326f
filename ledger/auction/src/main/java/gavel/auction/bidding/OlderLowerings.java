package gavel.auction.bidding;

import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Sale;
import gavel.auction.state.Timeline;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.store.Lowerings;
import java.util.function.Predicate;

/**
 * Finds whose maximums staff lowered before format 5. Each lot's moves are read once, and a command
 * that cannot read them all leaves the rest to the next.
 */
final class OlderLowerings {
  private final WorkingSet workingSet;
  private final Sale sale;
  private int left = Moves.MAX_READ;

  OlderLowerings(WorkingSet workingSet, Sale sale) {
    this.workingSet = workingSet;
    this.sale = sale;
  }

  boolean areKnown(Lot lot) {
    return read(lot).getNext() == 0;
  }

  boolean mayInclude(Lot lot, String bidder) {
    Lowerings found = read(lot);
    return found.getNext() != 0 || found.getBiddersList().contains(bidder);
  }

  private Lowerings read(Lot lot) {
    if (!lot.mayHaveOlderEdits(sale)) {
      return Lowerings.getDefaultInstance();
    }
    Keys key = Keys.lowerings(sale.id, lot.id());
    Lowerings before = workingSet.records.find(key, Lowerings.parser());
    if (before != null && before.getNext() == 0) {
      return before;
    }
    var found =
        before == null ? Lowerings.newBuilder().setNext(Moves.newest(lot)) : before.toBuilder();
    Timeline timeline = workingSet.history.of(sale, lot);
    Predicate<Event> note =
        move -> {
          if (move.getType() == Event.Type.MAXIMUM_LOWERED
              && !found.getBiddersList().contains(move.getBidder())) {
            found.addBidders(move.getBidder());
          }
          return true;
        };
    for (; left > 0 && found.getNext() != 0; left--) {
      found.setNext(Moves.walk(timeline, found.getNext(), 1, note));
    }
    workingSet.records.put(key, found.build());
    return found.build();
  }
}
