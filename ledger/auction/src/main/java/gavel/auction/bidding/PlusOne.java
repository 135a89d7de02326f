package gavel.auction.bidding;

import gavel.auction.bidders.Eligibility;
import gavel.auction.state.Bidder;
import gavel.auction.state.HeldBids;
import gavel.auction.state.Lot;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.MaximumCut;
import org.jspecify.annotations.Nullable;

/** A maximum that goes one increment further rather than lose to an equal bid. */
public final class PlusOne {
  private final WorkingSet workingSet;
  private final Eligibility eligibility;

  public PlusOne(WorkingSet workingSet) {
    this.workingSet = workingSet;
    eligibility = new Eligibility(workingSet);
  }

  /**
   * The client knew only the sale's increments, so a clerk's step may lessen theirs but not add to
   * it.
   */
  static long after(Sale sale, Lot lot, long amount) {
    return Math.min(lot.after(sale, amount), sale.increments().next(amount));
  }

  /** Whether a bid equals the leader's maximum, and its bidder may take the extra increment. */
  boolean steps(Sale sale, Lot lot, @Nullable Bidder bidder, Event.Builder bid) {
    long amount = bid.getAmount();
    if (bid.getPlusOneAt() != amount
        || bidder == null
        || bidder.id.equals(lot.state.getLeader())
        || !lot.hasBids()) {
      return false;
    }
    MaximumCut cut = eligibility.dueCut(sale, lot);
    return amount == (cut == null ? lot.state.getMaximum() : cut.getMaximum())
        && mayStep(sale, lot, bidder, amount);
  }

  private boolean mayStep(Sale sale, Lot lot, Bidder bidder, long amount) {
    long next = after(sale, lot, amount);
    return next >= lot.ask(sale)
        && SizeLimits.fitsWhole(next, lot.pieces())
        && eligibility.check(sale, lot, bidder, next) == null;
  }

  /** The earliest bid of this amount in a sealed book that would take its extra increment. */
  public @Nullable Event firstHeldToStep(Sale sale, Lot lot, long amount) {
    return lot.state.getHeldPlusOne()
        ? HeldBids.firstOf(
            workingSet.records,
            sale,
            lot,
            amount,
            bid ->
                bid.getPlusOneAt() == amount
                    && mayStepAtOpening(
                        sale, lot, workingSet.bidder(sale, bid.getBidder()), amount))
        : null;
  }

  private boolean mayStepAtOpening(Sale sale, Lot lot, Bidder bidder, long amount) {
    return mayStep(sale, lot, bidder, amount)
        && eligibility.playable(sale, lot, bidder, amount) > 0;
  }

  /** Notes in a bid who takes an extra increment, so that a paddle's correction repeats that. */
  void decide(Sale sale, Lot lot, @Nullable Bidder bidder, Event.Builder bid) {
    if (bid.getPlusOneAt() != 0) {
      boolean steps = bid.getAmount() == lot.state.getMaximum() && steps(sale, lot, bidder, bid);
      long more = after(sale, lot, bid.getAmount()) - bid.getAmount();
      bid.setStepped(steps)
          .setLeaderStepped(
              steps
                  && leads(lot)
                  && eligibility.check(
                          sale, lot, workingSet.bidder(sale, lot.state.getLeader()), more)
                      == null);
    }
  }

  /** An accepted bid's amount, with its extra increment if the lot's leader has taken that. */
  static long reached(Sale sale, Lot lot, Event bid, long amount) {
    return bid.getPlusOneAt() == amount && bid.getBidder().equals(lot.state.getLeader())
        ? Math.max(amount, Math.min(lot.state.getMaximum(), sale.increments().next(amount)))
        : amount;
  }

  /** Whether the leader's maximum still has its extra increment. */
  public static boolean leads(Lot lot) {
    return lot.hasBids() && lot.state.getPlusOneAt() == lot.state.getMaximum();
  }
}
