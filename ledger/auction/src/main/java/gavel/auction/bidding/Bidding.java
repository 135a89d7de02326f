package gavel.auction.bidding;

import gavel.auction.bidders.Consent;
import gavel.auction.bidders.EitherOrs;
import gavel.auction.bidders.Eligibility;
import gavel.auction.bidders.SaleConditions;
import gavel.auction.catalogue.Revisions;
import gavel.auction.settlement.Charges;
import gavel.auction.settlement.PendingSettlements;
import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
import gavel.auction.state.Lot;
import gavel.auction.state.OwnBids;
import gavel.auction.state.Platforms;
import gavel.auction.state.Rfc3339;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidSource;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.MaximumCut;
import gavel.protocol.auction.Refusal;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides one bid, from the internet or from the room, in one step. */
public final class Bidding {

  private static final int MAX_TAKEN_BACK = 16;

  private final WorkingSet workingSet;
  private final Eligibility eligibility;
  private final Charges charges;
  private final Revisions revisions;
  private final SealedBook sealedBook;
  private final EitherOrs eitherOrs;
  private final PlusOne plusOne;

  /** Nearly every refusal in a storm. It has no words, and must not be changed. */
  private final Refusal.Builder underAsk = Code.TOO_LOW.refusal("");

  public Bidding(WorkingSet workingSet) {
    this.workingSet = workingSet;
    eligibility = new Eligibility(workingSet);
    charges = new Charges(workingSet);
    revisions = new Revisions(workingSet);
    sealedBook = new SealedBook(workingSet);
    eitherOrs = new EitherOrs(workingSet);
    plusOne = new PlusOne(workingSet);
  }

  /**
   * Accepts or refuses a bid, and records either in the lot's history.
   *
   * @param bidder null for a hand in the room whose paddle the clerk does not know
   * @param event the history's event, with the bid's amount, kind and key
   * @param readAt when a gateway read it, which says whether it is {@link InTime}
   * @return the refusal, or null if the bid is accepted
   */
  Refusal.@Nullable Builder place(
      Sale sale,
      Lot lot,
      @Nullable Bidder bidder,
      Event.Builder event,
      Consent consent,
      long readAt) {
    long end = InTime.begin(workingSet.shard, sale, lot, readAt);
    var refusal = decide(sale, lot, bidder, event, consent);
    workingSet.history.add(sale, lot, event);
    InTime.finish(workingSet, sale, lot, end, readAt);
    return worded(sale, lot, refusal);
  }

  /** Gives {@link #underAsk} its words. */
  static Refusal.@Nullable Builder worded(Sale sale, Lot lot, Refusal.@Nullable Builder refusal) {
    return refusal != null && refusal.getDetail().isEmpty()
        ? Code.TOO_LOW.refusal(Outcome.underAsk(lot.ask(sale), sale.terms().getCurrency()))
        : refusal;
  }

  /** The same, but the caller records the event. A bid under the ask gets {@link #underAsk}. */
  Refusal.@Nullable Builder decide(
      Sale sale, Lot lot, @Nullable Bidder bidder, Event.Builder event, Consent consent) {
    boolean leading = leads(bidder, lot);
    eligibility.upgrade(sale, lot);
    var refusal = check(sale, lot, bidder, event, consent);
    if (refusal == null && bidder != null && isHeld(sale, lot, bidder, event)) {
      charges.note(sale, lot, bidder, event, consent);
      sealedBook.hold(sale, lot, bidder, event);
      if (workingSet.shard.features().keepsStandings()) {
        revisions.noteRaise(sale, lot, true);
      }
    } else if (refusal == null) {
      if (!leading) {
        eligibility.cutMaximum(sale, lot);
      }
      long price = lot.state.getPrice();
      plusOne.decide(sale, lot, bidder, event);
      accept(sale, lot, bidder, event);
      eligibility.noteCheck(sale, lot);
      if (leading) {
        revisions.noteRaise(sale, lot, lot.state.getPrice() == price);
      }
      leaveSoftClose(sale, lot, price);
      charges.note(sale, lot, bidder, event, consent);
      if (bidder != null) {
        OwnBids.remember(workingSet.records, sale, lot, bidder, event);
      }
    } else {
      event.setType(Event.Type.BID_REFUSED).setCode(refusal.getCode());
    }
    event.setBidder(bidder == null ? "" : bidder.id);
    return refusal;
  }

  private void leaveSoftClose(Sale sale, Lot lot, long priceBefore) {
    if (sale.isTimed() && lot.state.getPrice() != priceBefore) {
      long softClose = workingSet.shard.now() + sale.terms().getSoftCloseMs();
      lot.state.setEndsAt(Math.max(lot.state.getEndsAt(), softClose));
    }
  }

  private boolean isHeld(Sale sale, Lot lot, Bidder bidder, Event.Builder bid) {
    return lot.isSealed(sale) || waits(sale, lot, bidder, bid);
  }

  /** Whether it is an either/or bid whose client has no room for this lot just now. */
  private boolean waits(Sale sale, Lot lot, Bidder bidder, Event.Builder bid) {
    return !bid.getEitherOr().isEmpty()
        && sale.isTimed()
        && eitherOrs.check(sale, lot, bidder) != null;
  }

  /**
   * Places a bid that has waited, as of now but under its own charges, unless it returns why not.
   */
  Refusal.@Nullable Builder placeWaiting(Sale sale, Lot lot, Bidder bidder, Event.Builder bid) {
    if (!leads(bidder, lot)) {
      if (bid.getAmount() < lot.ask(sale) && !plusOne.steps(sale, lot, bidder, bid)) {
        return underAsk;
      }
      eligibility.cutMaximum(sale, lot);
    }
    return carry(sale, lot, bidder, bid, false);
  }

  /** Why a bid would be refused now, or null. It changes nothing. */
  Refusal.@Nullable Builder check(
      Sale sale, Lot lot, @Nullable Bidder bidder, Event.Builder event, Consent consent) {
    long amount = event.getAmount();
    BidKind kind = event.getKind();
    boolean leading = leads(bidder, lot);
    var refusal = checkLot(sale, lot, kind);
    if (refusal == null) {
      refusal = checkGoods(sale, lot, consent);
    }
    if (refusal == null && !SizeLimits.fitsWhole(amount, lot.pieces())) {
      refusal =
          Code.OVER_LIMIT.refusal(
              "%d pieces would come to over %s"
                  .formatted(lot.pieces(), sale.money(SizeLimits.MAX_AMOUNT)));
    }
    if (refusal == null && bidder != null) {
      // A bid that waits takes the place of others in the limit, so it is weighed when it is
      // placed.
      long more =
          waits(sale, lot, bidder, event) ? 0 : amount - (leading ? lot.state.getMaximum() : 0);
      refusal = eligibility.checkNew(sale, lot, bidder, more);
    }
    if (refusal == null && bidder != null && !isHeld(sale, lot, bidder, event)) {
      refusal = eitherOrs.check(sale, lot, bidder);
    }
    if (refusal == null && bidder != null && event.getSource() == BidSource.INTERNET) {
      refusal =
          Platforms.of(sale, bidder.id).isEmpty()
              ? SaleConditions.checkAccepted(sale, bidder)
              : Code.NOT_APPROVED.refusal("this bidder bids only through their platform");
    }
    // Or bids that cannot be placed would find the reserve by how they are refused.
    if (refusal == null && leading && workingSet.shard.features().hidesReserves()) {
      refusal = charges.check(sale, lot, bidder, event, consent);
    }
    if (refusal == null && event.getOverride()) {
      refusal = checkOverride(sale, lot, bidder, amount);
    } else if (refusal == null
        && (lot.isSealed(sale) || !plusOne.steps(sale, lot, bidder, event))) {
      refusal = leading ? checkRaise(sale, lot, amount, kind) : checkAmount(sale, lot, amount);
    }
    if (refusal == null && bidder != null && isHeld(sale, lot, bidder, event)) {
      refusal = sealedBook.checkRaise(sale, lot, bidder, amount);
    }
    if (refusal == null) {
      refusal = charges.check(sale, lot, bidder, event, consent);
    }
    return refusal;
  }

  /**
   * Places a bid again on the re-offer of its lot, unless it returns why not. The bid was once at
   * or over the ask, and on the ladder, so only a higher opening price can make it too low.
   *
   * @param rests whether limits and either/or groups are left for the lot's opening to check
   */
  Refusal.@Nullable Builder carry(
      Sale sale, Lot lot, @Nullable Bidder bidder, Event.Builder event, boolean rests) {
    long left = event.getAmount();
    long held = leads(bidder, lot) ? lot.state.getMaximum() : 0;
    long affordable =
        bidder != null && event.getKind() == BidKind.MAX && !rests
            ? Eligibility.affordable(sale, lot, bidder, left)
            : left;
    if (affordable < left) {
      event.setAmount(affordable).setCode(Code.OVER_LIMIT.word());
      if (workingSet.shard.features().replaysTheRoom()) {
        event.setUncutAmount(Math.max(left, event.getUncutAmount()));
      }
    }
    long more = event.getAmount() - held;
    var refusal = bidder == null ? null : eligibility.check(sale, lot, bidder, more);
    if (refusal == null && bidder != null && !rests) {
      refusal = eitherOrs.check(sale, lot, bidder);
    }
    if (refusal != null && !(rests && refusal.getCode().equals(Code.OVER_LIMIT.word()))) {
      return refusal;
    }
    if (more < 0) {
      return Code.ALREADY_LEADING.refusal("the bidder leads with more");
    }
    if (!lot.hasBids() && event.getAmount() < lot.ask(sale)) {
      return Code.TOO_LOW.refusal("the ask is " + sale.money(lot.ask(sale)));
    }
    long price = lot.state.getPrice();
    plusOne.decide(sale, lot, bidder, event);
    accept(sale, lot, bidder, event);
    if (event.getWasHeld()) {
      leaveSoftClose(sale, lot, price);
      if (event.getLeading()) {
        charges.noteLead(lot, event);
      }
    }
    eligibility.noteCheck(sale, lot);
    if (bidder != null) {
      OwnBids.remember(workingSet.records, sale, lot, bidder, event);
      if (event.getAmount() < left) {
        var cut = MaximumCut.newBuilder().setMaximum(event.getAmount()).setCode(event.getCode());
        OwnBids.amend(workingSet.records, sale, lot, bidder, own -> own.setAmount(left));
        OwnBids.cut(workingSet, sale, lot, bidder, cut.build());
      }
    }
    workingSet.history.add(sale, lot, event);
    return null;
  }

  /**
   * Places a bid again when only paddles are corrected. It is not checked again, and it brings the
   * price at least to where it brought it before.
   *
   * @param event as it was on the old lot, but with the right bidder
   * @param hammer if not 0, the lot was knocked down at this price, and no bid's standing may
   *     change
   */
  void repeat(Sale sale, Lot lot, @Nullable Bidder bidder, Event.Builder event, long hammer) {
    long before = lot.state.getPrice();
    long price = event.getPrice();
    boolean led = event.getLeading();
    boolean underOwn = leads(bidder, lot) && event.getAmount() < lot.state.getMaximum();
    if (underOwn) {
      lot.previousLeader = lot.state.getLeader();
      event.setLeading(false);
    } else {
      accept(sale, lot, bidder, event);
    }
    if (hammer != 0 && led && !event.getLeading()) {
      lead(sale, lot, bidder, event.getAmount());
      noteSource(sale, lot, event);
      event.setLeading(true);
    }
    long now = lot.state.getPrice();
    lot.state.setPrice(Math.max(price, hammer == 0 ? now : Math.min(now, hammer)));
    if (now == before && lot.state.getPrice() != before) {
      countBid(lot);
    }
    if (bidder != null && !underOwn) {
      OwnBids.remember(workingSet.records, sale, lot, bidder, event);
    }
    workingSet.history.add(sale, lot, event);
  }

  /** Refuses a lot that has closed, or whose time is up. */
  Refusal.@Nullable Builder checkNotOver(Sale sale, Lot lot) {
    long now = workingSet.shard.now();
    if (!lot.isOver(sale, now)) {
      return null;
    }
    long end = lot.isClosed() ? lot.state.getSettlement().getClosedAt() : Long.MAX_VALUE;
    if (sale.isBeingEnded()) {
      end = Math.min(end, sale.state.getEnding().getAt());
    }
    if (sale.isTimed()) {
      end = Math.min(end, lot.state.getEndsAt());
    }
    String detail = "this arrived at " + Rfc3339.of(now) + "; the lot ended at " + Rfc3339.of(end);
    if (lot.state.getBidsCarried()) {
      detail += ", and its bidding goes on as lot " + SizeLimits.quote(lot.state.getReofferedAs());
    }
    return Code.CLOSED.refusal(detail);
  }

  Refusal.@Nullable Builder checkOpened(Sale sale) {
    long opensAt = sale.terms().getBiddingOpensAt();
    return workingSet.shard.now() < opensAt
        ? Code.NOT_OPEN_YET.refusal("bidding opens at " + Rfc3339.of(opensAt))
        : null;
  }

  /** Runs the last step of a bid again, for a reserve that has been lowered. */
  void meetReserve(Sale sale, Lot lot) {
    long checked = lot.state.getLimitChecked();
    if (lot.maximumCoversUnmetReserve()) {
      // A lead that rests is checked when its lot opens, and its bidder may have more room by then.
      if (lot.state.getLeadRests()) {
        eligibility.recordNoCut(sale, lot);
      } else {
        eligibility.cutMaximum(sale, lot);
      }
      lot.meetReserve();
    } else if (!lot.reserveMet()) {
      eligibility.recordNoCut(sale, lot);
    }
    // A maximum under the reserve may yet be cut, and a viewer must not learn which kind this is.
    lot.state.setLimitChecked(checked);
  }

  private Refusal.@Nullable Builder checkLot(Sale sale, Lot lot, BidKind kind) {
    if (mayBeOverruled(lot)) {
      return Code.PAUSED.refusal("the sale is paused");
    }
    var over = checkNotOver(sale, lot);
    if (over != null) {
      return over;
    }
    var early = checkOpened(sale);
    if (early != null) {
      return early;
    }
    if (lot.is(LotStatus.HAMMERED)) {
      return Code.HAMMERED.refusal("the hammer has fallen");
    }
    if (lot.is(LotStatus.UPCOMING) && kind == BidKind.EXACT) {
      return Code.NOT_ON_BLOCK.refusal("a lot takes only maximums until it is on the block");
    }
    return sale.isPaused() ? Code.PAUSED.refusal("the sale is paused") : null;
  }

  private Refusal.@Nullable Builder checkGoods(Sale sale, Lot lot, Consent consent) {
    if (consent.isOfUnknownEdition(sale)) {
      return Code.LOT_CHANGED.refusal(
          "the bid names no edition of this sale, or one from before a recovery");
    }
    long recounted = lot.state.getQuantityEdition();
    if (recounted > 0 && consent.missed(lot.state.getQuantityChangedAt(), recounted)) {
      return Code.LOT_CHANGED.refusal("the lot's quantity has changed since the bidder saw it");
    }
    long edition = lot.state.getTitleEdition();
    if (edition == 0 || !consent.missed(lot.state.getTitleChangedAt(), edition)) {
      return null;
    }
    var features = workingSet.shard.features();
    String goods = features.guardsGoods() ? "title or description" : "title";
    String what = features.bindsToNotices() ? "title, description or saleroom notice" : goods;
    return Code.LOT_CHANGED.refusal("the lot's " + what + " has changed since the bidder saw it");
  }

  /** Nobody is told of a close while the books may yet undo it. */
  private boolean mayBeOverruled(Lot lot) {
    return workingSet.shard.state.getAwaitsBooks()
        && workingSet.shard.features().overrulesFully()
        && lot.isClosed()
        && !new PendingSettlements(workingSet).isDelivered(lot.state.getSettlement().getSequence());
  }

  private Refusal.@Nullable Builder checkAmount(Sale sale, Lot lot, long amount) {
    return amount < lot.ask(sale) ? underAsk : checkRung(sale, lot, amount);
  }

  private static Refusal.@Nullable Builder checkRaise(
      Sale sale, Lot lot, long amount, BidKind kind) {
    var offLadder = checkRung(sale, lot, amount);
    if (offLadder != null) {
      return offLadder;
    }
    boolean meetsReserve = !lot.reserveMet() && amount >= lot.state.getReserve();
    return amount > lot.state.getMaximum() && (kind == BidKind.MAX || meetsReserve)
        ? null
        : Code.ALREADY_LEADING.refusal("the leader may only raise their maximum");
  }

  private Refusal.@Nullable Builder checkOverride(
      Sale sale, Lot lot, @Nullable Bidder bidder, long amount) {
    long price = lot.state.getPrice();
    if (!lot.hasBids()) {
      return Code.NO_BIDS.refusal("the lot has no bid to override");
    }
    if (amount != price) {
      return (amount < price ? Code.TOO_LOW : Code.INVALID)
          .refusal("an override is at the present price, " + sale.money(price));
    }
    boolean handOverPlatform =
        bidder == null
            && !lot.state.getLeaderPlatform().isEmpty()
            && workingSet.shard.features().keepsStandings();
    if (lot.state.getLeader().equals(bidder == null ? "" : bidder.id) && !handOverPlatform) {
      return Code.ALREADY_LEADING.refusal("that bidder has the lead already");
    }
    MaximumCut cut = eligibility.dueCut(sale, lot);
    if (PlusOne.leads(lot) && lot.state.getMaximum() == price) {
      return Code.TOO_LOW.refusal("the leader's maximum is plus one, and so wins a tie");
    }
    return (cut == null ? lot.state.getMaximum() : cut.getMaximum()) > price
        ? Code.TOO_LOW.refusal("the leader has left a higher maximum")
        : null;
  }

  /** The opening price and the clerk's ask are valid bids wherever they lie. */
  private static Refusal.@Nullable Builder checkRung(Sale sale, Lot lot, long amount) {
    long below = sale.increments().floor(amount);
    if (below == amount || amount == lot.state.getOpening() || amount == lot.ask(sale)) {
      return null;
    }
    long above = sale.increments().next(amount);
    long ask = lot.ask(sale);
    if (ask < amount) {
      below = Math.max(below, ask);
    } else {
      above = Math.min(above, ask);
    }
    String rungs = (below == 0 ? "" : sale.money(below) + " or ") + sale.money(above);
    return Code.OFF_INCREMENT
        .refusal(sale.money(amount) + " is not on the ladder; bid " + rungs)
        .setRungBelow(below)
        .setRungAbove(above);
  }

  /** Moves the price and the lead, and notes in the event whether the bidder now leads. */
  private void accept(Sale sale, Lot lot, @Nullable Bidder bidder, Event.Builder bid) {
    var state = lot.state;
    long amount = bid.getAmount();
    long before = state.getPrice();
    long maximum = state.getMaximum();
    boolean led = leads(bidder, lot);
    lot.previousLeader = state.getLeader();
    if (bid.getStepped() && amount == maximum && !led) {
      amount = PlusOne.after(sale, lot, amount);
      if (bid.getLeaderStepped() && !state.getLeader().isEmpty()) {
        maximum = amount;
        lead(sale, lot, workingSet.bidder(sale, state.getLeader()), maximum);
      }
    }
    boolean wins = amount > maximum || led || (amount == maximum && bid.getOverride());
    if (!wins) {
      state.setPrice(Math.max(before, Math.min(maximum, lot.after(sale, amount))));
    } else {
      if (bid.getKind() == BidKind.EXACT) {
        state.setPrice(amount);
      } else if (!lot.hasBids()) {
        state.setPrice(lot.ask(sale));
      } else if (!led) {
        long needed = Math.max(lot.after(sale, maximum), state.getClerkAsk());
        state.setPrice(Math.min(amount, needed));
      }
      lead(sale, lot, bidder, amount);
      if (!led) {
        noteSource(sale, lot, bid);
      }
      state.setPlusOneAt(bid.getPlusOneAt());
    }
    lot.meetReserve();
    if (state.getPrice() != before || wins != led) {
      countBid(lot);
    }
    sale.state.setHasBids(true);
    bid.setType(Event.Type.BID_ACCEPTED).setLeading(wins);
  }

  private void noteSource(Sale sale, Lot lot, Event.Builder takesTheLead) {
    if (!sale.isTimed() && workingSet.shard.features().keepsLeaderSources()) {
      lot.state
          .setLeaderSource(takesTheLead.getSource())
          .setLeaderPlatform(takesTheLead.getPlatform());
    }
  }

  private static void countBid(Lot lot) {
    lot.state.setBids(lot.state.getBids() + 1).clearClerkAsk().clearFairWarningEndsAt();
    lot.state.clearTakenBackFrom();
    lot.newVersion();
  }

  /** Moves the lead, and with it the sum that counts against a spending limit. */
  void lead(Sale sale, Lot lot, @Nullable Bidder bidder, long maximum) {
    if (!lot.state.getLeader().isEmpty()) {
      workingSet
          .bidder(sale, lot.state.getLeader())
          .commit(sale, -lot.committedBy(lot.state.getMaximum()));
    }
    lot.state.setLeader(bidder == null ? "" : bidder.id).setMaximum(maximum).clearPlusOneAt();
    if (bidder != null) {
      bidder.commit(sale, lot.committedBy(maximum));
    }
  }

  /** Gives the lead back to the room, if only the provisional hammer had named its bidder. */
  void takeBackPaddle(Sale sale, Lot lot) {
    if (lot.state.getNamedAtHammer()) {
      if (workingSet.shard.features().explainsReopenings()) {
        List<String> latest =
            Stream.concat(
                    Stream.of(lot.state.getLeader()), lot.state.getTakenBackFromList().stream())
                .distinct()
                .limit(MAX_TAKEN_BACK)
                .toList();
        lot.state.clearTakenBackFrom().addAllTakenBackFrom(latest);
      }
      lead(sale, lot, null, lot.state.getPrice());
      lot.state.clearNamedAtHammer();
    }
  }

  /** Makes the room's leading bid that of the buyer whom the hammer has named. */
  void rememberRoomsBid(Sale sale, Lot lot, Bidder buyer) {
    OwnBids.remember(workingSet.records, sale, lot, buyer, charges.leadingBid(lot));
  }

  private static boolean leads(@Nullable Bidder bidder, Lot lot) {
    return bidder != null && bidder.id.equals(lot.state.getLeader());
  }
}
