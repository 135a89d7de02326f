package gavel.auction.settlement;

import com.google.protobuf.ByteString;
import gavel.auction.bidders.Eligibility;
import gavel.auction.state.Bidder;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Money;
import gavel.auction.state.Platforms;
import gavel.auction.state.Records;
import gavel.auction.state.Sale;
import gavel.auction.state.Standings;
import gavel.auction.state.Timers;
import gavel.auction.state.WorkingSet;
import gavel.protocol.Epoch;
import gavel.protocol.Outcomes;
import gavel.protocol.auction.Adjustment;
import gavel.protocol.auction.Amounts;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Settlement;
import gavel.protocol.auction.SettlementView;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Records closes and adjustments, and keeps each buyer's invoice in step. */
public final class Settlements {

  private final WorkingSet workingSet;
  private final Charges charges;
  private final Timers timers;

  private final PendingSettlements pendingSettlements;
  private final Eligibility eligibility;

  public Settlements(WorkingSet workingSet, Timers timers, PendingSettlements pendingSettlements) {

    this.workingSet = workingSet;
    charges = new Charges(workingSet);
    this.timers = timers;

    this.pendingSettlements = pendingSettlements;
    eligibility = new Eligibility(workingSet);
  }

  public void closeOnTime(Sale sale, Lot lot) {
    close(sale, lot, lot.wouldSell() ? LotStatus.SOLD : LotStatus.PASSED, Event.newBuilder());
  }

  /** A lot whose leader may not buy it is passed instead. */
  public void close(Sale sale, Lot lot, LotStatus outcome, Event.Builder event) {
    var barred = outcome == LotStatus.SOLD ? eligibility.checkLeader(sale, lot) : null;
    if (barred != null) {
      outcome = LotStatus.PASSED;
      event.setCode(barred.getCode());
    }
    var settlement =
        Settlement.newBuilder()
            .setId(SettlementIds.of(sale.id, lot.id()))
            .setHouse(sale.record().getHouse())
            .setSale(sale.id)
            .setLot(lot.id())
            .setOutcome(outcome)
            .setQuantity(lot.state.getQuantity())
            .setCurrency(sale.terms().getCurrency());
    if (workingSet.shard.features().namesConsignors()) {
      settlement.setConsignor(eligibility.consignor(sale, lot));
    }
    if (sale.state.getHasDetails()) {
      LotSpec spec = workingSet.records.get(Keys.spec(sale.id, lot.id()), LotSpec.parser());
      settlement.addAllMetadata(spec.getMetadataList());
    }
    if (outcome == LotStatus.SOLD) {
      Bidder buyer = workingSet.bidder(sale, lot.state.getLeader());
      String platform = Platforms.of(sale, buyer.id);
      if (!platform.isEmpty()) {
        // The clerk may have taken its bid as a hand's.
        lot.state.getChargedAsBuilder().setPlatform(platform);
      }
      charge(settlement, buyer, charges.dueAtClose(sale, lot, buyer));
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
      workingSet.bidder(sale, state.getLeader()).commit(sale, -lot.committedBy(state.getMaximum()));
    }
    if (settlement.getOutcome() == LotStatus.SOLD) {
      state.setLeader(settlement.getBuyer()).setCharges(charges.ofClose(sale, lot));
      bill(sale, lot, settlement.getBuyer(), 1, amounts(settlement));
    }
    state.setStatus(settlement.getOutcome()).setSettlement(settlement).clearFairWarningEndsAt();
    lot.newVersion();
    if (sale.isTimed()) {
      timers.unfile(sale, lot);
      workingSet.groups.release(sale, state.getClosingGroup(), lot.id());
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
      workingSet.bidder(sale, state.getLeader()).commit(sale, lot.committedBy(state.getMaximum()));
    }
    count(sale, settlement.getOutcome(), -1);
    state
        .clearSettlement()
        .clearCharges()
        .setOverruled(workingSet.shard.features().overrulesFully());
  }

  /** Whether a first answer told of a lot's close or adjustment that has since been undone. */
  public boolean wasOverruled(Sale sale, String id, ByteString answer) {
    Lot lot =
        workingSet.shard.features().overrulesFully() && !id.isEmpty()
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
    boolean reoffered = first.hasLot() && !first.getLot().getView().getLot().equals(id);
    boolean closedIt = first.getLot().hasSettlement() || reoffered;
    return closedIt && lot.state.getOverruled();
  }

  /** Undoes these adjustments, and sends them no more. */
  void dropAdjustments(Sale sale, Lot lot, Predicate<Adjustment> overruled) {
    List<Adjustment> all = List.copyOf(lot.state.getAdjustmentsList());
    List<Adjustment> dropped = all.stream().filter(overruled).toList();
    if (dropped.isEmpty()) {
      return;
    }
    stand(sale, lot, -1);
    lot.state.clearAdjustments();
    all.stream().filter(it -> !dropped.contains(it)).forEach(lot.state::addAdjustments);
    pendingSettlements.delivered(dropped.stream().map(Adjustment::getSequence).toList());
    stand(sale, lot, 1);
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

  void recordAdjustment(Sale sale, Lot lot, Settlement correction, Event.Builder event) {
    stand(sale, lot, -1);
    String paddle = new Standings(workingSet).paddleBehind(sale, lot, correction.getBuyer());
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
            .setStandsFor(paddle)
            .setBy(event.getBy())
            .setReason(event.getReason()));
    stand(sale, lot, 1);
    Stream.of(correction.getBuyer(), paddle)
        .filter(id -> !id.isEmpty())
        .forEach(id -> workingSet.bidder(sale, id).noteLessRoom(workingSet.shard));
    lot.changedVisibly = true;
    event.setType(Event.Type.ADJUSTED).setBidder(correction.getBuyer());
    event.setCode(lot.isCancelled() ? Outcomes.CANCELLED : "");
    workingSet.history.add(sale, lot, event.setAmount(correction.getHammer()));
  }

  /** The {@link #adjustmentRank} of a lot's last adjustment, or 0. */
  static long lastAdjustment(Lot lot) {
    var adjustments = lot.state.getAdjustmentsList();
    return adjustments.isEmpty() ? 0 : adjustmentRank(adjustments.getLast().getId());
  }

  /** The number that ends an adjustment's id, with the id's epoch, if any, in the high half. */
  static long adjustmentRank(String id) {
    String[] parts = id.split("_", 0);
    long epoch = parts.length > 3 ? Long.parseLong(parts[2]) : 0;
    return Epoch.start(epoch) + Integer.parseInt(parts[parts.length - 1]);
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
        .setOutcome(LotStatus.SOLD)
        .setSequence(adjustment.getSequence())
        .setPublicSequence(adjustment.getPublicSequence())
        .setBuyer(adjustment.getBuyer())
        .setPaddle(adjustment.getPaddle())
        .setHammer(adjustment.getAmounts().getHammer())
        .setPremium(adjustment.getAmounts().getPremium())
        .setTax(adjustment.getAmounts().getTax())
        .setTotal(adjustment.getAmounts().getTotal())
        .clearLines()
        .addAllLines(adjustment.getAmounts().getLinesList())
        .setClosedAt(adjustment.getAt())
        .build();
  }

  static Amounts amounts(Settlement settlement) {
    return Amounts.newBuilder()
        .setHammer(settlement.getHammer())
        .setPremium(settlement.getPremium())
        .setTax(settlement.getTax())
        .setTotal(settlement.getTotal())
        .addAllLines(settlement.getLinesList())
        .build();
  }

  static void charge(Settlement.Builder settlement, Bidder buyer, Amounts amounts) {
    settlement
        .setBuyer(buyer.id)
        .setPaddle(buyer.state.getPaddle())
        .setHammer(amounts.getHammer())
        .setPremium(amounts.getPremium())
        .setTax(amounts.getTax())
        .setTotal(amounts.getTotal())
        .clearLines()
        .addAllLines(amounts.getLinesList());
  }

  /**
   * Bills and counts a closed lot as its adjustments leave it, or with a sign of -1 undoes that.
   */
  private void stand(Sale sale, Lot lot, int sign) {
    if (lot.isCancelled()) {
      sale.state.setCancelled(sale.state.getCancelled() + sign);
    } else if (lot.isSold()) {
      Amounts amounts = view(lot).getAmounts();
      bill(sale, lot, lot.buyer(), sign, amounts);
      if (!lot.standsFor().isEmpty()) {
        workingSet.bidder(sale, lot.standsFor()).commit(sale, sign * amounts.getHammer());
      }
      sale.state.setSold(sale.state.getSold() + sign);
    } else {
      sale.state.setPassed(sale.state.getPassed() + sign);
    }
  }

  /** Puts a lot on a buyer's invoice, or with a sign of -1 takes it off. */
  private void bill(Sale sale, Lot lot, String buyer, int sign, Amounts amounts) {
    Keys purchase = Keys.purchases(sale.id).text(buyer).lot(lot.id());
    if (sign > 0) {
      workingSet.records.putId(purchase, lot.id());
    } else if (!workingSet.shard.features().keepsFormerPurchases()) {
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
