package gavel.auction.bidding;

import gavel.auction.bidders.Eligibility;
import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
import gavel.auction.state.HeldBids;
import gavel.auction.state.Lot;
import gavel.auction.state.Sale;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.store.StrikeRecord;

/**
 * Empties a sealed book, a bounded part in each entry: into the bidding when its lot opens, or into
 * the book of a re-offer. It runs as a strike does, so nobody sees it half done.
 */
final class Unsealing {
  /** Each is another bidder's, whose records may have to be read from the disk. */
  private static final int BIDS_A_STEP = 200;

  private final WorkingSet workingSet;
  private final Bidding bidding;
  private final SealedBook book;
  private final Sale sale;
  private final StrikeRecord.Builder progress;

  Unsealing(WorkingSet workingSet, Bidding bidding, Sale sale, StrikeRecord.Builder progress) {
    this.workingSet = workingSet;
    this.bidding = bidding;
    this.sale = sale;
    this.progress = progress;
    book = new SealedBook(workingSet);
  }

  static boolean isLong(Lot lot) {
    return lot.state.getHeldBids() > BIDS_A_STEP;
  }

  /** Takes the next step. The two lots are the same at an opening. */
  void advance(Lot from, Lot to) {
    // Either/or bids go on waiting in a timed sale.
    boolean opens = !to.isSealed(sale) && !sale.isTimed();
    if (opens) {
      new Eligibility(workingSet).cutMaximum(sale, to);
    }
    for (Event held :
        HeldBids.after(workingSet.records, sale, from, progress.getLastHeld(), BIDS_A_STEP)) {
      progress.setLastHeld(held);
      book.remove(sale, from, held.getAmount(), held.getSequence());
      Bidder bidder = workingSet.bidder(sale, held.getBidder());
      if (opens) {
        play(to, bidder, held);
      } else if (held.getAmount() < to.state.getOpening()) {
        drop(to, bidder, held, Code.TOO_LOW.word());
      } else {
        var again = held.toBuilder().setCarriedFrom(held.getSequence());
        book.hold(sale, to, bidder, again);
        workingSet.history.add(sale, to, again);
        bidder.noteFreed();
        countKept();
      }
    }
  }

  private void play(Lot lot, Bidder bidder, Event held) {
    var bid = SealedBook.toPlay(held);
    var refusal = bidding.carry(sale, lot, bidder, bid);
    if (refusal != null) {
      drop(lot, bidder, held, refusal.getCode());
      return;
    }

    countKept();
  }

  private void countKept() {
    progress.getReplayedBuilder().setBids(progress.getReplayedBuilder().getBids() + 1);
  }

  private void drop(Lot lot, Bidder bidder, Event held, String code) {
    var why = SealedBook.dropped(held, code);
    LotEntry.Carried.Builder counts = progress.getReplayedBuilder();
    counts.setDropped(counts.getDropped() + 1).addDroppedBids(book.drop(sale, lot, bidder, why));
    if (counts.getDroppedBidsCount() > Replay.MAX_LISTED) {
      counts.removeDroppedBids(0);
    }
  }
}
