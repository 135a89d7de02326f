package gavel.auction.bidding;

import gavel.auction.bidders.Eligibility;
import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
import gavel.auction.state.HeldBids;
import gavel.auction.state.Lot;
import gavel.auction.state.Sale;
import gavel.auction.state.Standings;
import gavel.auction.state.WorkingSet;
import gavel.protocol.Outcomes;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.store.StrikeRecord;
import java.util.Set;

/**
 * Empties a sealed book, a bounded part in each entry: into the bidding when its lot opens, or into
 * the book of a re-offer. It runs as a strike does, so nobody sees it half done.
 */
final class Unsealing {
  /** Each is another bidder's, whose records may have to be read from the disk. */
  private static final int BIDS_A_STEP = 200;

  /** Filing a bid elsewhere in the book writes nothing else. */
  private static final int REFILED_A_STEP = 1_000;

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
    boolean refiles = workingSet.shard.features().keepsStandings();
    Set<String> formerBuyers =
        refiles ? new Standings(workingSet).formerBuyers(sale, from, false) : Set.of();
    int taken = 0;
    int refiled = 0;
    while (from.hasHeldBids() && taken < BIDS_A_STEP && refiled < REFILED_A_STEP) {
      Event filed =
          HeldBids.after(workingSet.records, sale, from, progress.getLastHeld(), 1).getFirst();
      progress.setLastHeld(filed);
      Event held = filed.toBuilder().setAmount(OldMoves.uncut(filed)).clearUncutAmount().build();

      // A bid is played in the place of what its limit leaves. A book that stays sealed is moved in
      // the order of entry, since viewers see the order of its events.
      long place = opens ? Eligibility.affordable(sale, to, bidderOf(held), held.getAmount()) : 1;
      if (refiles && place < filed.getAmount()) {
        HeldBids.refile(workingSet.records, sale, from, filed, place);
        refiled++;
        continue;
      }
      taken++;
      Bidder bidder = bidderOf(held);
      book.remove(sale, from, filed.getAmount(), filed.getSequence());
      if (formerBuyers.contains(bidder.id)) {
        drop(to, bidder, held, Outcomes.CANCELLED);
      } else if (opens) {
        play(to, bidder, held);
      } else {
        move(to, bidder, held);
      }
    }
  }

  private Bidder bidderOf(Event held) {
    return workingSet.bidder(sale, held.getBidder());
  }

  private void move(Lot lot, Bidder bidder, Event held) {
    if (held.getAmount() < lot.state.getOpening()) {
      drop(lot, bidder, held, Code.TOO_LOW.word());
      return;
    }
    var again = held.toBuilder().setCarriedFrom(held.getSequence());
    book.hold(sale, lot, bidder, again);
    workingSet.history.add(sale, lot, again);
    bidder.noteFreed();
    countKept();
  }

  private void play(Lot lot, Bidder bidder, Event held) {
    var bid = SealedBook.toPlay(held);
    var refusal = bidding.carry(sale, lot, bidder, bid, false);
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
