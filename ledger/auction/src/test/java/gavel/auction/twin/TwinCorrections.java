package gavel.auction.twin;

import gavel.protocol.auction.LotStatus;
import org.jspecify.annotations.Nullable;

/** What staff undo in a twin's sale. Each returns whether it is allowed. */
final class TwinCorrections {
  private final Twin sale;

  TwinCorrections(Twin sale) {
    this.sale = sale;
  }

  boolean lowerMaximum(TwinLot lot, long amount) {
    boolean valid = amount == lot.price || sale.floor(amount) == amount;
    if (sale.clock.isOver(lot)
        || lot.price == 0
        || !valid
        || amount < lot.price
        || amount > lot.maximum
        || lot.held.containsKey(lot.leader)) {
      return false;
    }
    if (amount < lot.maximum) {
      sale.bidding.reduce(lot, amount);
      lot.plusOneAt = 0;
      for (TwinBid bid : lot.placed) {
        if (lot.isLedBy(bid.bidder) && bid.uncut > amount) {
          bid.uncut = amount;
          bid.lowered = true;
        }
      }
    }
    return true;
  }

  boolean lowerReserve(TwinLot lot, long reserve) {
    if (sale.clock.isOver(lot) || reserve > lot.reserve) {
      return false;
    }
    boolean met = lot.price >= lot.reserve;
    lot.reserve = reserve;
    if (lot.price < reserve && reserve <= lot.maximum && !sale.isSealed(lot)) {
      sale.bidding.cutLeader(lot);
    }
    TwinBidding.meetReserve(lot);
    lot.clerkAsk = lot.clerkAsk > lot.price ? lot.clerkAsk : 0;
    lot.version += met == (lot.price >= reserve) ? 0 : 1;
    return true;
  }

  boolean withdraw(TwinLot lot) {
    boolean allowed = !sale.clock.isOver(lot);
    if (allowed) {
      sale.accounts.close(lot, LotStatus.WITHDRAWN);
    }
    return allowed;
  }

  boolean mayReoffer(TwinLot lot) {
    return lot.isLeftUnsold() ? lot.reofferedAs.isEmpty() : !sale.clock.isOver(lot);
  }

  /** Offers the goods again with no bids. */
  TwinLot reoffer(TwinLot old, boolean carriesBids) {
    boolean closed = old.isClosed();
    TwinLot lot = sale.add(old.id + "-R", old.goods);
    lot.opening = old.opening;
    lot.reserve = old.reserve;
    lot.consignor = old.consignor;
    lot.pieces = old.pieces;
    lot.group = old.group;
    lot.royalty = old.royalty;
    lot.calls.addAll(old.calls);
    lot.reofferOf = old.id;
    lot.number = old.number.isEmpty() && (carriesBids || closed) ? old.id : old.number;
    old.reofferedAs = lot.id;
    old.bidsCarried = carriesBids;
    sale.rostrum.follow(old, lot);
    if (closed) {
      old.version++;
    } else {
      sale.accounts.close(old, LotStatus.VOID);
    }
    if (sale.isTimed()) {
      lot.end = Math.max(old.end, sale.clock.time() + TwinClock.TWO_MINUTES);
      if (!closed && lot.end > old.end) {
        sale.clock.extendGroup(lot);
      }
    }
    return lot;
  }

  /** Offers a lot again with its bids, less one that is struck. */
  boolean carry(TwinLot old, @Nullable TwinBid struck) {
    // A bidder's lowered maximums may only be struck together.
    boolean parted =
        struck != null
            && struck.lowered
            && old.placed.stream()
                    .filter(it -> it.lowered && it.bidder.equals(struck.bidder))
                    .count()
                > 1;
    if (parted || !mayReoffer(old)) {
      return false;
    }
    boolean rests = sale.isSealed(old);
    TwinLot lot = reoffer(old, true);
    boolean pastASlip = false;
    boolean lastDropped = false;
    for (int i = 0; i < old.placed.size(); i++) {
      carrySteps(old, lot, i);
      TwinBid was = old.placed.get(i);
      if (was.equals(struck)
          || old.formerBuyers.contains(was.equals(old.leading) ? old.leader : was.bidder)) {
        pastASlip = true;
        lastDropped = true;
        continue;
      }
      TwinBid bid = was.copy();
      boolean answers = pastASlip && sale.ask(lot) < was.askMet;
      if (answers || (lot.isLedBy(bid.bidder) && lot.placed.size() < i)) {
        bid.exact = was.isInTheRoom();
        bid.override &= !lastDropped;
        boolean ledUnderReserve = was.byLeader && was.priceMet < old.reserve;
        bid.amount =
            bid.exact
                ? handWithoutSlip(lot, bid, was.askMet, answers && !ledUnderReserve)
                : bid.amount;
        bid.uncut = bid.exact ? bid.amount : bid.uncut;
      }
      lastDropped = !sale.bidding.placeAgain(lot, bid, rests);
    }
    carrySteps(old, lot, old.placed.size());
    carryBook(old, lot);
    return true;
  }

  /** A hand's bid is never made a maximum: it becomes the ask, or the least that still leads. */
  private long handWithoutSlip(TwinLot lot, TwinBid bid, long askMet, boolean answers) {
    boolean jumped = bid.amount > askMet;
    long met = (jumped || !answers) && bid.amount >= lot.reserve ? lot.reserve : 0;
    long least;
    if (lot.isLedBy(bid.bidder)) {
      least = met > lot.maximum ? met : lot.price;
    } else if (lot.price > 0 && bid.override) {
      least = Math.max(met, lot.price);
    } else {
      least =
          Math.max(
              Math.max(met, sale.ask(lot)),
              jumped && lot.price > 0 ? sale.next(lot, lot.maximum) : 0);
    }
    return Math.min(bid.amount, least);
  }

  /** One that was set at a higher price than the new lot has may not be a larger one. */
  private void carrySteps(TwinLot old, TwinLot lot, int afterBids) {
    for (TwinLot.Step each : old.steps) {
      boolean smaller = each.size() == 0 || lot.price + each.size() <= sale.next(lot, lot.price);
      if (each.afterBids() == afterBids && (each.price() <= lot.price || smaller)) {
        sale.rostrum.setStep(lot, each.size());
      }
    }
  }

  private void carryBook(TwinLot old, TwinLot lot) {
    old.held.keySet().removeAll(old.formerBuyers);
    if (sale.isTimed() || sale.isSealed(lot)) {
      for (TwinBid bid : old.held.values()) {
        sale.bidding.hold(lot, bid);
        sale.book.noteFreed(bid.bidder);
      }
      old.held.clear();
    } else {
      sale.book.play(lot, old.held.values());
    }
    if (lot.price > 0) {
      lot.shown.add(lot.price);
    }
  }

  /**
   * Gives a bid to a bidder who has no other there, as if it had been entered for them. This knows
   * only lots on which nothing was cut, and every bidder could bid again.
   */
  void correctPaddle(TwinLot old, TwinBid wrong, String right) {
    TwinLot lot = reoffer(old, true);
    for (TwinBid was : old.placed) {
      TwinBid bid = was.copy();
      if (was.equals(wrong)) {
        bid.bidder = right;
        bid.buyerClass = "";
        bid.byPlatform = Twin.isPlatforms(right);
      }
      // Only the corrected bidder's ties are decided again, and a raise undoes no extra increment.
      bid.mayStep = was.equals(wrong) || lot.isLedBy(right);
      bid.amount = lot.isLedBy(bid.bidder) ? Math.max(bid.amount, lot.maximum) : bid.amount;
      sale.bidding.place(lot, bid);
      bid.amount = was.amount;
      if (lot.price < was.priceAfter) {
        if (lot.price == bid.priceMet) {
          TwinBidding.count(lot);
        }
        lot.price = was.priceAfter;
        bid.priceAfter = lot.price;
      }
    }
    carryBook(old, lot);
  }
}
