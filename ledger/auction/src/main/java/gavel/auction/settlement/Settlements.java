package gavel.auction.settlement;

import com.google.protobuf.ByteString;
import gavel.auction.bidding.Charges;
import gavel.auction.bidding.Eligibility;
import gavel.auction.catalogue.Registry;
import gavel.auction.catalogue.SizeLimits;
import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
import gavel.auction.state.History;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Records;
import gavel.auction.state.Sale;
import gavel.auction.state.Timers;
import gavel.auction.state.WorkingSet;
import gavel.protocol.Epoch;
import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.Adjustment;
import gavel.protocol.auction.Amounts;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Settlement;
import gavel.protocol.auction.SettlementView;
import gavel.protocol.auction.store.ChargeTerms;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Closes lots and adjusts sold ones, and keeps each buyer's invoice in step. */
public final class Settlements {
  private static final int MAX_ADJUSTMENTS = 100;
  private static final int ID_BYTES = 16;

  private final WorkingSet workingSet;
  private final Charges charges;
  private final Timers timers;
  private final Registry registry;
  private final PendingSettlements pendingSettlements;
  private final Eligibility eligibility;

  public Settlements(
      WorkingSet workingSet,
      Timers timers,
      Registry registry,
      PendingSettlements pendingSettlements) {
    this.workingSet = workingSet;
    charges = new Charges(workingSet);
    this.timers = timers;
    this.registry = registry;
    this.pendingSettlements = pendingSettlements;
    eligibility = new Eligibility(workingSet);
  }

  public void closeOnTime(Sale sale, Lot lot) {
    close(sale, lot, lot.wouldSell() ? LotStatus.SOLD : LotStatus.PASSED, Event.newBuilder());
  }

  /** A lot that would be sold to its own seller is passed instead. */
  public void close(Sale sale, Lot lot, LotStatus outcome, Event.Builder event) {
    if (outcome == LotStatus.SOLD && eligibility.isLedBySeller(sale, lot)) {
      outcome = LotStatus.PASSED;
      event.setCode(Code.OWN_LOT.word());
    }
    var settlement =
        Settlement.newBuilder()
            .setId(id(sale.id, lot.id()))
            .setHouse(sale.record().getHouse())
            .setSale(sale.id)
            .setLot(lot.id())
            .setOutcome(outcome)
            .setCurrency(sale.terms().getCurrency());
    if (outcome == LotStatus.SOLD) {
      Bidder buyer = workingSet.bidder(sale, lot.state.getLeader());
      charge(settlement, buyer, Money.charge(charges.ofClose(sale, lot), lot.state.getPrice()));
    }
    recordClose(sale, lot, pendingSettlements.add(sale, settlement), event);
  }

  /** The one place where a lot closes. */
  void recordClose(Sale sale, Lot lot, Settlement settlement, Event.Builder event) {
    if (lot.isClosed()) {
      throw new IllegalStateException("lot " + lot.id() + " of " + sale.id + " closed twice");
    }
    var state = lot.state;
    if (!state.getLeader().isEmpty()) {
      workingSet.bidder(sale, state.getLeader()).commit(sale, -state.getMaximum());
    }
    if (settlement.getOutcome() == LotStatus.SOLD) {
      state.setLeader(settlement.getBuyer()).setCharges(charges.ofClose(sale, lot));
      bill(sale, lot, settlement.getBuyer(), 1, amounts(settlement));
    }
    state.setStatus(settlement.getOutcome()).setSettlement(settlement).clearFairWarningEndsAt();
    lot.newVersion();
    if (sale.isTimed()) {
      timers.unfile(sale, lot);
    }
    count(sale, settlement.getOutcome(), 1);
    event.setType(Event.Type.CLOSED).setBidder(settlement.getBuyer());
    workingSet.history.add(sale, lot, event.setAmount(settlement.getHammer()));
  }

  /** Undoes a close that was never delivered. The same command must close the lot again. */
  void takeBack(Sale sale, Lot lot) {
    var state = lot.state;
    Settlement settlement = state.getSettlement();
    dropAdjustments(sale, lot, _ -> true);
    pendingSettlements.delivered(List.of(settlement.getSequence()));
    if (settlement.getOutcome() == LotStatus.SOLD) {
      bill(sale, lot, settlement.getBuyer(), -1, amounts(settlement));
    }
    if (!state.getLeader().isEmpty()) {
      workingSet.bidder(sale, state.getLeader()).commit(sale, state.getMaximum());
    }
    count(sale, settlement.getOutcome(), -1);
    state.clearSettlement().clearCharges().setOverruled(workingSet.shard.rules().overrulesFully());
  }

  /** Whether a command's first answer told of a close or adjustment that has since been undone. */
  public boolean wasOverruled(Sale sale, Command command, ByteString answer) {
    String id =
        switch (command.getBodyCase()) {
          case ROSTRUM -> command.getRostrum().getLot();
          case WITHDRAW -> command.getWithdraw().getLot();
          case REOFFER -> command.getReoffer().getLot();
          case ADJUST -> command.getAdjust().getLot();
          default -> "";
        };
    Lot lot =
        workingSet.shard.rules().overrulesFully() && !id.isEmpty()
            ? workingSet.findLot(sale, id)
            : null;
    if (lot == null) {
      return false;
    }
    Result first = Records.parse(answer.toByteArray(), Result.parser());
    if (first.hasSettlement()) {
      Adjustment made = first.getSettlement().getAdjustmentsList().getLast();
      return lot.state.getAdjustmentsList().stream()
          .noneMatch(
              it ->
                  it.getId().equals(made.getId())
                      && it.getBuyer().equals(made.getBuyer())
                      && it.getAmounts().equals(made.getAmounts()));
    }
    boolean closedIt = first.getLot().hasSettlement() || (command.hasReoffer() && first.hasLot());
    return closedIt && lot.state.getOverruled();
  }

  /** Undoes these adjustments, and sends them no more. */
  void dropAdjustments(Sale sale, Lot lot, Predicate<Adjustment> overruled) {
    List<Adjustment> all = List.copyOf(lot.state.getAdjustmentsList());
    List<Adjustment> dropped = all.stream().filter(overruled).toList();
    if (dropped.isEmpty()) {
      return;
    }
    SettlementView before = view(lot);
    lot.state.clearAdjustments();
    all.stream().filter(it -> !dropped.contains(it)).forEach(lot.state::addAdjustments);
    pendingSettlements.delivered(dropped.stream().map(Adjustment::getSequence).toList());
    SettlementView after = view(lot);
    bill(sale, lot, before.getBuyer(), -1, before.getAmounts());
    bill(sale, lot, after.getBuyer(), 1, after.getAmounts());
    lot.newVersion();
    sale.changed(lot);
  }

  /** A closed lot's settlement, and who owes what now. */
  public SettlementView view(Lot lot) {
    return view(lot, Long.MAX_VALUE);
  }

  /** Above the sequence of every close and adjustment so far. */
  public long moment() {
    return Math.max(workingSet.shard.state.getSettlements(), workingSet.shard.version(0)) + 1;
  }

  public static boolean wasClosed(Lot lot, long moment) {
    return lot.isClosed() && lot.state.getSettlement().getSequence() < moment;
  }

  /** Who had bought a lot at a moment, or "". */
  public String buyer(Lot lot, long moment) {
    return wasClosed(lot, moment) ? view(lot, moment).getBuyer() : "";
  }

  /** The settlement of a lot that had closed by a moment, and who owed what then. */
  public SettlementView view(Lot lot, long moment) {
    Settlement settlement = lot.state.getSettlement();
    var view =
        SettlementView.newBuilder()
            .setSettlement(settlement)
            .setSettled(pendingSettlements.isDelivered(settlement.getSequence()))
            .addAllAdjustments(
                lot.state.getAdjustmentsList().stream()
                    .takeWhile(adjustment -> adjustment.getSequence() < moment)
                    .toList());
    if (view.getAdjustmentsCount() == 0) {
      view.setBuyer(settlement.getBuyer()).setPaddle(settlement.getPaddle());
      return view.setAmounts(amounts(settlement)).build();
    }
    Adjustment last = view.getAdjustmentsList().getLast();
    view.setBuyer(last.getBuyer()).setPaddle(last.getPaddle()).setAmounts(last.getAmounts());
    return view.setSettled(view.getSettled() && pendingSettlements.isDelivered(last.getSequence()))
        .build();
  }

  public Result adjust(Sale sale, Lot lot, Command command) {
    Adjust adjust = command.getAdjust();
    boolean newBuyer = !adjust.getBidder().isEmpty() || adjust.getPaddle() != 0;
    boolean other = newBuyer || adjust.hasPremium() || adjust.hasTax();
    if (adjust.getHammer() == 0 ? !other : !SizeLimits.isAmount(adjust.getHammer())) {
      return Code.INVALID.result("name a buyer or a hammer price, which " + SizeLimits.AMOUNT_RULE);
    }
    if (!lot.is(LotStatus.SOLD)) {
      return Code.NOT_SOLD.result("only a sold lot can be adjusted");
    }
    long last =
        workingSet.shard.rules().overrulesFully() ? highestAdjustment(lot) : lastAdjustment(lot);
    int number = (int) last + 1;
    if (number > MAX_ADJUSTMENTS) {
      return Code.TOO_LARGE.result("a lot may have " + MAX_ADJUSTMENTS + " adjustments");
    }
    SettlementView before = view(lot);
    Bidder buyer =
        newBuyer
            ? registry.find(sale, adjust.getBidder(), adjust.getPaddle())
            : workingSet.bidder(sale, before.getBuyer());
    if (buyer == null) {
      return Code.noSuchBidder();
    }
    if (!buyer.id.equals(before.getBuyer()) && eligibility.sells(sale, lot, buyer)) {
      return Code.OWN_LOT.result("a seller may not buy their own lot");
    }
    long hammer = adjust.getHammer() == 0 ? before.getAmounts().getHammer() : adjust.getHammer();
    // The purchase is a fact, so the buyer's own limit does not stand in its way.
    if (buyer.state.getCommitted() + hammer > SizeLimits.MAX_COMMITTED) {
      return Code.OVER_LIMIT.result("the buyer's invoice would be too large");
    }
    Settlement original = before.getSettlement();
    var given = adjust.toBuilder().setHammer(hammer);
    if (!newBuyer && adjust.getHammer() == 0 && !adjust.hasPremium()) {
      given.setPremium(before.getAmounts().getPremium());
    }
    Amounts amounts = owed(sale, lot, buyer, given, adjustedAmounts(sale, lot, before, hammer));
    if (amounts == null) {
      return Code.TERMS_UNKNOWN.result(
          workingSet.shard.rules().bindsBids()
              ? "the terms of this close were lost; give the adjustment's premium and tax"
              : "the terms of this close were lost; first give the sale the premium and tax that it had");
    }
    if ((adjust.hasPremium() || adjust.hasTax()) && !Money.isWithinRates(amounts)) {
      return Code.INVALID.result("a premium may be up to the hammer price, and tax up to both");
    }
    // An adjustment that was lost with an earlier epoch may have had this number.
    long epoch =
        workingSet.shard.rules().outranksLostCounts() ? workingSet.shard.state.getEpoch() : 0;
    if (workingSet.shard.rules().overrulesFully()) {
      // The books may have brought one from a later epoch, which this must outrank.
      epoch = Math.max(epoch, Epoch.of(last));
    }
    String id = original.getId() + (epoch == 0 ? "_" : "_" + epoch + "_") + number;
    var correction = original.toBuilder().setId(id).setAdjusts(original.getId());
    charge(correction, buyer, amounts);
    recordAdjustment(
        sale,
        lot,
        pendingSettlements.add(sale, correction),
        History.byStaff(Event.Type.ADJUSTED, command));
    return Result.newBuilder().setSettlement(view(lot)).build();
  }

  /**
   * What an adjustment's buyer owes, or null if that cannot be known. Amounts that staff have not
   * given follow from the close's terms, or from those of the buyer's bid if they come to less.
   */
  private @Nullable Amounts owed(
      Sale sale, Lot lot, Bidder buyer, Adjust.Builder given, @Nullable Amounts byClose) {
    long hammer = given.getHammer();
    if (given.hasPremium() && given.hasTax()) {
      return Money.amounts(hammer, given.getPremium(), given.getTax());
    }
    if (byClose == null || (given.hasPremium() && lot.isRecovered())) {
      return null;
    }
    ChargeTerms terms = lot.state.getCharges();
    Amounts due = byClose;
    ChargeTerms ofBid = charges.ofBid(sale, lot, buyer, hammer);
    if (ofBid != null && Money.charge(ofBid, hammer).getTotal() < due.getTotal()) {
      terms = ofBid;
      due = Money.charge(ofBid, hammer);
    }
    if (given.hasPremium()) {
      return Money.withTax(terms, hammer, given.getPremium());
    }
    return given.hasTax() ? Money.amounts(hammer, due.getPremium(), given.getTax()) : due;
  }

  /**
   * What the close's terms charge for this hammer price. A close that was recovered from the books
   * comes without its terms, so they are known only at prices that it has had.
   */
  private @Nullable Amounts adjustedAmounts(
      Sale sale, Lot lot, SettlementView before, long hammer) {
    if (!workingSet.shard.rules().defersToBooks() || before.getSettlement().getSequence() != 0) {
      return Money.charge(lot.state.getCharges(), hammer);
    }
    // The last adjustment may have had another bidder's charges.
    if (workingSet.shard.rules().bindsBids() && hammer == before.getSettlement().getHammer()) {
      return amounts(before.getSettlement());
    }
    if (hammer == before.getAmounts().getHammer()) {
      return before.getAmounts();
    }
    if (!workingSet.shard.rules().guessesLostTerms()) {
      return null;
    }
    List<Amounts> booked = List.of(amounts(before.getSettlement()), before.getAmounts());
    return Stream.of(chargeTerms(sale, lot), lot.state.getCharges())
        .filter(
            terms -> booked.stream().allMatch(it -> Money.charge(terms, it.getHammer()).equals(it)))
        .findFirst()
        .map(terms -> Money.charge(terms, hammer))
        .orElse(null);
  }

  void recordAdjustment(Sale sale, Lot lot, Settlement correction, Event.Builder event) {
    SettlementView before = view(lot);
    bill(sale, lot, before.getBuyer(), -1, before.getAmounts());
    bill(sale, lot, correction.getBuyer(), 1, amounts(correction));
    lot.state.addAdjustments(
        Adjustment.newBuilder()
            .setId(correction.getId())
            .setSequence(correction.getSequence())
            .setPublicSequence(correction.getPublicSequence())
            .setSettlement(correction.getAdjusts())
            .setBuyer(correction.getBuyer())
            .setPaddle(correction.getPaddle())
            .setAmounts(amounts(correction))
            .setAt(correction.getClosedAt())
            .setBy(event.getBy())
            .setReason(event.getReason()));
    lot.changedVisibly = true;
    event.setType(Event.Type.ADJUSTED).setBidder(correction.getBuyer());
    workingSet.history.add(sale, lot, event.setAmount(correction.getHammer()));
  }

  /** The {@link #adjustmentRank} of a lot's last adjustment, or 0. */
  static long lastAdjustment(Lot lot) {
    var adjustments = lot.state.getAdjustmentsList();
    return adjustments.isEmpty() ? 0 : adjustmentRank(adjustments.getLast().getId());
  }

  private static long highestAdjustment(Lot lot) {
    return lot.state.getAdjustmentsList().stream()
        .mapToLong(it -> adjustmentRank(it.getId()))
        .max()
        .orElse(0);
  }

  /** The number that ends an adjustment's id, with the id's epoch, if any, in the high half. */
  static long adjustmentRank(String id) {
    String[] parts = id.split("_", 0);
    long epoch = parts.length > 3 ? Long.parseLong(parts[2]) : 0;
    return Epoch.start(epoch) + Integer.parseInt(parts[parts.length - 1]);
  }

  /** The same even if a restored backup closes the lot again, so it cannot be booked twice. */
  static String id(String sale, String lot) {
    byte[] digest = Records.sha256(Keys.sale(sale).text(lot).bytes());
    return "stl_" + HexFormat.of().formatHex(digest, 0, ID_BYTES);
  }

  /** A closed lot's settlement and then its adjustments, as they are delivered. */
  static Stream<Settlement> asSent(Lot lot) {
    Settlement close = lot.state.getSettlement();
    return Stream.concat(
        Stream.of(close), lot.state.getAdjustmentsList().stream().map(it -> asSent(close, it)));
  }

  /** An adjustment of this settlement, as it is delivered. */
  static Settlement asSent(Settlement settlement, Adjustment adjustment) {
    return settlement.toBuilder()
        .setId(adjustment.getId())
        .setAdjusts(adjustment.getSettlement())
        .setSequence(adjustment.getSequence())
        .setPublicSequence(adjustment.getPublicSequence())
        .setBuyer(adjustment.getBuyer())
        .setPaddle(adjustment.getPaddle())
        .setHammer(adjustment.getAmounts().getHammer())
        .setPremium(adjustment.getAmounts().getPremium())
        .setTax(adjustment.getAmounts().getTax())
        .setTotal(adjustment.getAmounts().getTotal())
        .setClosedAt(adjustment.getAt())
        .build();
  }

  static Amounts amounts(Settlement settlement) {
    return Amounts.newBuilder()
        .setHammer(settlement.getHammer())
        .setPremium(settlement.getPremium())
        .setTax(settlement.getTax())
        .setTotal(settlement.getTotal())
        .build();
  }

  private static ChargeTerms chargeTerms(Sale sale, Lot lot) {
    return Money.chargeTerms(sale.terms(), lot.state.getTaxCode());
  }

  private static void charge(Settlement.Builder settlement, Bidder buyer, Amounts amounts) {
    settlement
        .setBuyer(buyer.id)
        .setPaddle(buyer.state.getPaddle())
        .setHammer(amounts.getHammer())
        .setPremium(amounts.getPremium())
        .setTax(amounts.getTax())
        .setTotal(amounts.getTotal());
  }

  /** Puts a lot on a buyer's invoice, or with a sign of -1 takes it off. */
  private void bill(Sale sale, Lot lot, String buyer, int sign, Amounts amounts) {
    Keys purchase = Keys.purchases(sale.id).text(buyer).lot(lot.id());
    if (sign > 0) {
      workingSet.records.putId(purchase, lot.id());
    } else if (!workingSet.shard.rules().keepsFormerPurchases()) {
      workingSet.records.delete(purchase);
    }
    workingSet.bidder(sale, buyer).commit(sale, sign * amounts.getHammer());
    if (!sale.state.getTotalsOverflowed()) {
      try {
        sale.state.setTotals(Money.add(sale.state.getTotals(), sign, amounts));
      } catch (ArithmeticException _) {
        sale.state.clearTotals().setTotalsOverflowed(true);
      }
    }
  }

  private void count(Sale sale, LotStatus outcome, int more) {
    var counts = sale.state;
    switch (outcome) {
      case SOLD -> counts.setSold(counts.getSold() + more);
      case PASSED -> counts.setPassed(counts.getPassed() + more);
      case WITHDRAWN -> counts.setWithdrawn(counts.getWithdrawn() + more);
      case VOID -> counts.setVoided(counts.getVoided() + more);
      default -> throw new IllegalStateException(outcome + " is not a close");
    }
    workingSet.shard.countOpenLots(sale, -more);
  }
}
