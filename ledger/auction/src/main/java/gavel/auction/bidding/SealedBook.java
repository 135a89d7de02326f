package gavel.auction.bidding;

import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
import gavel.auction.state.HeldBids;
import gavel.auction.state.Lot;
import gavel.auction.state.OwnBids;
import gavel.auction.state.Sale;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.DroppedBid;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.OnEdits;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.store.OwnBid;
import org.jspecify.annotations.Nullable;

/**
 * The maximums that an upcoming lot holds unseen, one for each bidder. Nothing here reads another
 * bidder's, or changes what watchers see, so no answer can tell of one. See journal/sealed-book.md.
 */
final class SealedBook {
  private final WorkingSet workingSet;

  SealedBook(WorkingSet workingSet) {
    this.workingSet = workingSet;
  }

  /** The bidder's record of the lot, which has any bid of theirs in its book. */
  OwnBid own(Sale sale, Lot lot, Bidder bidder) {
    OwnBid own = OwnBids.find(workingSet.records, sale, lot, bidder);
    return own == null ? OwnBid.getDefaultInstance() : own;
  }

  /** The bidder's bid in the book, if they have one. */
  @Nullable Event find(Sale sale, Lot lot, Bidder bidder) {
    OwnBid own = own(sale, lot, bidder);
    return own.getHeld() == 0
        ? null
        : workingSet.records.get(
            HeldBids.key(sale, lot, own.getHeld(), own.getHeldAs()), Event.parser());
  }

  static Event.Builder toPlay(Event held) {
    return held.toBuilder().clearCarriedFrom().clearReason().setWasHeld(true);
  }

  static Event.Builder dropped(Event held, String code) {
    return Event.newBuilder()
        .setType(Event.Type.BID_DROPPED)
        .setWasHeld(true)
        .setAmount(held.getAmount())
        .setSource(held.getSource())
        .setPlatform(held.getPlatform())
        .setCode(code);
  }

  /** The bidder must have a bid in the book. */
  DroppedBid cancel(Sale sale, Lot lot, Bidder bidder, Event.Builder event) {
    OwnBid own = own(sale, lot, bidder);
    // Or importing the book again would bring it back.
    var lowerings = new OlderLowerings(workingSet, sale);
    new BidCells(workingSet, sale, lot, bidder, lowerings, OnEdits.REFUSE_FILE).rememberStanding();
    remove(sale, lot, own.getHeld(), own.getHeldAs());
    return drop(sale, lot, bidder, event.setAmount(own.getHeld()));
  }

  /** A bid that came late must not lower one that was made after it. */
  Refusal.@Nullable Builder checkRaise(Sale sale, Lot lot, Bidder bidder, long amount) {
    long held = own(sale, lot, bidder).getHeld();
    return amount > held
        ? null
        : Code.ALREADY_HELD.refusal(
            "the bidder has left %s; to leave less, cancel that first".formatted(sale.money(held)));
  }

  Refusal.@Nullable Builder checkNone(Sale sale, Lot lot, Bidder bidder) {
    long held = own(sale, lot, bidder).getHeld();
    return held == 0
        ? null
        : Code.ALREADY_HELD.refusal(
            "the bidder has also left a sealed bid of %s; cancel that first"
                .formatted(sale.money(held)));
  }

  /** Holds a bid in place of the bidder's last. It must be the lot's next event. */
  void hold(Sale sale, Lot lot, Bidder bidder, Event.Builder bid) {
    OwnBid before = own(sale, lot, bidder);
    if (before.getHeld() != 0) {
      remove(sale, lot, before.getHeld(), before.getHeldAs());
    }
    bid.setType(Event.Type.BID_HELD)
        .setBidder(bidder.id)
        .setSequence(workingSet.shard.next(lot.state.getEvents()))
        .setAt(workingSet.shard.now());
    workingSet.records.put(HeldBids.key(sale, lot, bid), bid.clone().clearKey().build());
    lot.state.setHeldBids(lot.state.getHeldBids() + 1);
    if (bid.getPlusOneAt() != 0) {
      lot.state.setHeldPlusOne(true);
    }
    sale.state.setHasBids(true);
    OwnBids.put(
        workingSet.records,
        sale,
        lot,
        bidder,
        own -> own.setHeld(bid.getAmount()).setHeldAs(bid.getSequence()).clearDropped());
  }

  void remove(Sale sale, Lot lot, long amount, long sequence) {
    workingSet.records.delete(HeldBids.key(sale, lot, amount, sequence));
    lot.state.setHeldBids(lot.state.getHeldBids() - 1);
  }

  /** Records that a bid has left the book unplayed, in the history and among its bidder's own. */
  DroppedBid drop(Sale sale, Lot lot, Bidder bidder, Event.Builder why) {
    workingSet.history.add(sale, lot, why.setBidder(bidder.id).setKind(BidKind.MAX));
    DroppedBid gone =
        DroppedBid.newBuilder()
            .setSequence(own(sale, lot, bidder).getHeldAs())
            .setBidder(bidder.id)
            .setAmount(why.getAmount())
            .setKind(BidKind.MAX)
            .setCode(why.getCode())
            .build();
    OwnBids.put(
        workingSet.records,
        sale,
        lot,
        bidder,
        own -> own.clearHeld().clearHeldAs().setDropped(gone));
    return gone;
  }
}
