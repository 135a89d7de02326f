package gavel.auction.settlement;

import gavel.auction.bidders.EitherOrs;
import gavel.auction.bidders.Eligibility;
import gavel.auction.bidders.Registry;
import gavel.auction.state.Bidder;
import gavel.auction.state.ChargeLines;
import gavel.auction.state.Code;
import gavel.auction.state.History;
import gavel.auction.state.Lot;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.Standings;
import gavel.auction.state.WorkingSet;
import gavel.protocol.Epoch;
import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.Amounts;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Settlement;
import gavel.protocol.auction.SettlementView;
import gavel.protocol.auction.store.ChargeTerms;
import org.jspecify.annotations.Nullable;

/**
 * Staff's word on a lot after its close: another buyer or price, a cancellation, or an after-sale.
 */
public final class Adjustments {
  private static final int MAX_ADJUSTMENTS = 100;
  private static final Result TOO_MANY =
      Code.TOO_LARGE.result("a lot may have " + MAX_ADJUSTMENTS + " adjustments");
  private static final Result OWN_LOT = Code.OWN_LOT.result("a seller may not buy their own lot");
  private static final Result TOO_MUCH =
      Code.OVER_LIMIT.result("the buyer's invoice would be too large");

  private final WorkingSet workingSet;
  private final Registry registry;
  private final Settlements settlements;
  private final AdjustedCharges charges;
  private final Eligibility eligibility;

  public Adjustments(WorkingSet workingSet, Registry registry, Settlements settlements) {
    this.workingSet = workingSet;
    this.registry = registry;
    this.settlements = settlements;
    charges = new AdjustedCharges(workingSet, settlements);
    eligibility = new Eligibility(workingSet);
  }

  public Result adjust(Sale sale, Lot lot, Command command) {
    Adjust adjust = command.getAdjust();
    boolean newBuyer = !adjust.getBidder().isEmpty() || adjust.getPaddle() != 0;
    boolean other = newBuyer || adjust.hasPremium() || adjust.hasTax();
    if (adjust.getCancel()) {
      return other || adjust.getHammer() != 0
          ? Code.INVALID.result("a cancellation has no buyer and no amounts")
          : cancel(sale, lot, command);
    }
    if (adjust.getHammer() == 0 ? !other : !SizeLimits.isAmount(adjust.getHammer())) {
      return Code.INVALID.result("name a buyer or a hammer price, which " + SizeLimits.AMOUNT_RULE);
    }
    Result refusal =
        lot.isSold() ? null : checkAfterSale(sale, lot, newBuyer && adjust.getHammer() != 0);
    if (refusal != null) {
      return refusal;
    }
    if (nextNumber(lot) > MAX_ADJUSTMENTS) {
      return TOO_MANY;
    }
    SettlementView before = settlements.view(lot);
    Bidder buyer =
        newBuyer
            ? registry.find(sale, adjust.getBidder(), adjust.getPaddle())
            : workingSet.bidder(sale, before.getBuyer());
    if (buyer == null) {
      return Code.noSuchBidder();
    }
    if (!buyer.id.equals(before.getBuyer())
        && (eligibility.sells(sale, lot, buyer) || eligibility.maySell(sale, lot, buyer))) {
      return OWN_LOT;
    }
    var unwanted = new EitherOrs(workingSet).check(sale, lot, buyer);
    if (unwanted != null && !buyer.id.equals(before.getBuyer())) {
      return Code.result(unwanted);
    }
    long hammer = adjust.getHammer() == 0 ? before.getAmounts().getHammer() : adjust.getHammer();
    // The purchase is a fact, so the buyer's own limit does not stand in its way.
    String paddle = new Standings(workingSet).paddleBehind(sale, lot, buyer.id);
    long ofPaddle = paddle.isEmpty() ? 0 : workingSet.bidder(sale, paddle).state.getCommitted();
    if (Math.max(buyer.state.getCommitted(), ofPaddle) + hammer > SizeLimits.MAX_COMMITTED) {
      return TOO_MUCH;
    }
    ChargeTerms terms = charges.terms(sale, lot);
    var given = adjust.toBuilder().setHammer(hammer);
    boolean keepsPremium = !newBuyer && adjust.getHammer() == 0 && !adjust.hasPremium();
    if (keepsPremium) {
      given.setPremium(ChargeLines.premiumOf(before.getAmounts()));
    }
    AdjustedCharges.Owed owed = charges.owed(sale, lot, buyer, given, terms);
    Amounts amounts = owed.amounts();
    if (amounts == null) {
      return Code.TERMS_UNKNOWN.result(
          workingSet.shard.features().bindsBids()
              ? "the terms of this close were lost; give the adjustment's premium and tax"
              : "the terms of this close were lost; first give the sale the premium and tax that it had");
    }
    if ((adjust.hasPremium() || adjust.hasTax()) && !ChargeLines.isWithinRates(amounts)) {
      return Code.INVALID.result("a premium may be up to the hammer price, and tax up to both");
    }
    refusal = place(sale, lot, adjust);
    if (refusal != null) {
      return refusal;
    }
    if (terms != null && lot.is(LotStatus.PASSED)) {
      lot.state.setCharges(terms);
    } else if (terms != null && lot.isCancelled() && workingSet.shard.features().datesCharges()) {
      lot.state.setAfterSaleCharges(terms);
    }
    registry.admitIfPlatforms(sale, buyer);
    var correction = draft(lot);
    Settlements.charge(correction, buyer, amounts);
    record(sale, lot, correction, command);
    noteClass(lot, owed.buyer().getBuyerClass());
    if (workingSet.shard.features().recordsStatedCharges()) {
      noteStated(lot, adjust, keepsPremium);
    }
    return answer(lot);
  }

  /** Why a sold lot's charge cannot go to this buyer as it stands, or null. It changes nothing. */
  public @Nullable Result checkMove(Sale sale, Lot lot, Bidder buyer) {
    if (nextNumber(lot) > MAX_ADJUSTMENTS) {
      return TOO_MANY;
    }
    if (eligibility.sells(sale, lot, buyer)) {
      return OWN_LOT;
    }
    if (buyer.state.getCommitted() + settlements.view(lot).getAmounts().getHammer()
        > SizeLimits.MAX_COMMITTED) {
      return TOO_MUCH;
    }
    var unwanted = new EitherOrs(workingSet).check(sale, lot, buyer);
    return unwanted != null
        ? Code.result(unwanted)
        : new ChargedIn(workingSet, sale, lot, "").refusal();
  }

  /** Gives a sold lot to another buyer at the very same amounts. */
  public void move(Sale sale, Lot lot, Bidder buyer, Command command) {
    new ChargedIn(workingSet, sale, lot, "").record();
    var correction = draft(lot);
    Settlements.charge(correction, buyer, settlements.view(lot).getAmounts());
    String charged = charges.chargedClass(sale, lot, buyer.state.getBuyerClass());
    record(sale, lot, correction, command);
    noteClass(lot, charged);
  }

  private void noteClass(Lot lot, String buyerClass) {
    if (workingSet.shard.features().keepsStandings()) {
      int last = lot.state.getAdjustmentsCount() - 1;
      lot.state.setAdjustments(
          last, lot.state.getAdjustments(last).toBuilder().setBuyerClass(buyerClass));
    }
  }

  private static void noteStated(Lot lot, Adjust adjust, boolean keepsPremium) {
    int last = lot.state.getAdjustmentsCount() - 1;
    var made = lot.state.getAdjustments(last).toBuilder().setTaxStated(adjust.hasTax());
    if (!keepsPremium || last == 0) {
      made.setPremiumStated(adjust.hasPremium());
    } else if (lot.state.getAdjustments(last - 1).hasPremiumStated()) {
      made.setPremiumStated(lot.state.getAdjustments(last - 1).getPremiumStated());
    }
    lot.state.setAdjustments(last, made);
  }

  /** It is not held to the most adjustments, so that a sale can always be cancelled. */
  private Result cancel(Sale sale, Lot lot, Command command) {
    if (!lot.isSold()) {
      return Code.NOT_SOLD.result("the lot has no sale to cancel");
    }
    Result refusal = place(sale, lot, command.getAdjust());
    if (refusal != null) {
      return refusal;
    }
    var nothing =
        draft(lot)
            .clearBuyer()
            .clearPaddle()
            .clearHammer()
            .clearPremium()
            .clearTax()
            .clearTotal()
            .clearLines();
    record(sale, lot, nothing, command);
    return answer(lot);
  }

  /** The last check, since it records the lot's accounts system unless it refuses. */
  private @Nullable Result place(Sale sale, Lot lot, Adjust adjust) {
    var system = new ChargedIn(workingSet, sale, lot, adjust.getChargedIn());
    Result refusal = system.refusal();
    if (refusal == null) {
      system.record();
    }
    return refusal;
  }

  /** Refuses to sell goods that are still on offer, or that another lot has or may have. */
  private @Nullable Result checkAfterSale(Sale sale, Lot lot, boolean hasBuyerAndPrice) {
    if (!workingSet.shard.features().hasAfterSales()) {
      return Code.NOT_SOLD.result("only a sold lot can be adjusted");
    }
    if (!lot.is(LotStatus.PASSED) && !lot.isCancelled()) {
      return Code.NOT_SOLD.result("only a sold or passed lot can be adjusted");
    }
    if (!lot.state.getReofferedAs().isEmpty()) {
      return Code.CLOSED.result(
          "the lot has been offered again as lot " + SizeLimits.quote(lot.state.getReofferedAs()));
    }
    if (lot.state.getDuplicate()
        || new Reoffers(workingSet).hasLostSecondOffer(sale.id, lot.id())) {
      return Code.CLOSED.result("since a recovery, another lot may have these goods");
    }
    return hasBuyerAndPrice
        ? null
        : Code.NOT_SOLD.result("the lot is not sold; to sell it, give a buyer and a hammer price");
  }

  private long lastRank(Lot lot) {
    return workingSet.shard.features().overrulesFully()
        ? highestAdjustment(lot)
        : Settlements.lastAdjustment(lot);
  }

  private int nextNumber(Lot lot) {
    return (int) lastRank(lot) + 1;
  }

  /** The lot's next adjustment, which still has the close's buyer and amounts. */
  private Settlement.Builder draft(Lot lot) {
    // An adjustment that was lost with an earlier epoch may have had this number.
    long epoch =
        workingSet.shard.features().outranksLostCounts() ? workingSet.shard.state.getEpoch() : 0;
    if (workingSet.shard.features().overrulesFully()) {
      // The books may have brought one from a later epoch, which this must outrank.
      epoch = Math.max(epoch, Epoch.of(lastRank(lot)));
    }
    Settlement close = lot.state.getSettlement();
    String id = close.getId() + (epoch == 0 ? "_" : "_" + epoch + "_") + nextNumber(lot);
    return close.toBuilder().setId(id).setAdjusts(close.getId()).setOutcome(LotStatus.SOLD);
  }

  private void record(Sale sale, Lot lot, Settlement.Builder correction, Command command) {
    Settlement queued = new PendingSettlements(workingSet).add(sale, correction);
    settlements.recordAdjustment(sale, lot, queued, History.byStaff(Event.Type.ADJUSTED, command));
  }

  private Result answer(Lot lot) {
    return Result.newBuilder().setSettlement(settlements.view(lot)).build();
  }

  private static long highestAdjustment(Lot lot) {
    return lot.state.getAdjustmentsList().stream()
        .mapToLong(it -> Settlements.adjustmentRank(it.getId()))
        .max()
        .orElse(0);
  }
}
