package gavel.auction.bidding;

import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Moves;
import gavel.auction.state.Sale;
import gavel.auction.state.Timeline;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.store.Lowerings;

/**
 * Finds whose maximums were lowered or cut before format 5. Each lot's moves are read once, and a
 * command that cannot read them all leaves the rest to the next.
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
    return lot.mayHaveOlderEdits(sale)
        && (found.getNext() != 0 || found.getBiddersList().contains(bidder));
  }

  boolean wasCut(Lot lot, String bidder, long amount) {
    return read(lot).getCutsList().stream()
        .anyMatch(cut -> cut.getBidder().equals(bidder) && cut.getAmount() == amount);
  }

  private Lowerings read(Lot lot) {
    if (!sale.isFromFirstRules() && sale.lastEditBeforeFifth() == 0) {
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
    for (; left > 0 && found.getNext() != 0; left--) {
      found.setNext(Moves.walk(timeline, found.getNext(), 1, move -> note(move, found)));
    }
    workingSet.records.put(key, found.build());
    return found.build();
  }

  /** Moves come newest first, so a cut is met before the maximum that it cut. */
  private static boolean note(Event move, Lowerings.Builder found) {
    String bidder = move.getBidder();
    boolean lowers = move.getType() == Event.Type.MAXIMUM_LOWERED;
    if (lowers && !found.getBiddersList().contains(bidder)) {
      found.addBidders(bidder);
    }
    if (move.getType() == Event.Type.MAXIMUM_CUT) {
      found.setCutLeader(bidder);
    } else if ((lowers || move.getType() == Event.Type.BID_ACCEPTED)
        && !bidder.isEmpty()
        && bidder.equals(found.getCutLeader())) {
      found.clearCutLeader().addCutsBuilder().setBidder(bidder).setAmount(move.getAmount());
    }
    return true;
  }
}
