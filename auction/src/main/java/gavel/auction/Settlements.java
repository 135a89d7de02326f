package gavel.auction;

import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.Adjustment;
import gavel.protocol.auction.Amounts;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Settlement;
import gavel.protocol.auction.SettlementView;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** Closes lots, and follows each one's settlement until the accounts system has it. */
final class Settlements {
  private static final int ID_BYTES = 16;
  private static final int MAX_ADJUSTMENTS = 100;

  private final Books books;
  private final Records records;
  private final Shard shard;
  private final Timers timers;
  private final Registry registry;

  Settlements(Books books, Timers timers, Registry registry) {
    this.books = books;
    this.records = books.records;
    this.shard = books.shard;
    this.timers = timers;
    this.registry = registry;
  }

  void closeOnTime(Sale sale, Lot lot) {
    close(sale, lot, lot.wouldSell() ? LotStatus.SOLD : LotStatus.PASSED, Event.newBuilder());
  }

  /** The one place where a lot closes. */
  void close(Sale sale, Lot lot, LotStatus outcome, Event.Builder event) {
    if (lot.isClosed()) {
      throw new IllegalStateException("lot " + lot.id() + " of " + sale.id + " closed twice");
    }
    var state = lot.state;
    var settlement =
        Settlement.newBuilder()
            .setId(id(sale, lot))
            .setHouse(sale.record().getHouse())
            .setSale(sale.id)
            .setLot(lot.id())
            .setOutcome(outcome)
            .setCurrency(sale.terms().getCurrency());
    if (!state.getLeader().isEmpty()) {
      books.bidder(sale, state.getLeader()).commit(sale, -state.getMaximum());
    }
    if (outcome == LotStatus.SOLD) {
      state.setCharges(Money.chargeTerms(sale.terms(), state.getTaxCode()));
      charge(sale, lot, books.bidder(sale, state.getLeader()), state.getPrice(), settlement);
    }
    state.setStatus(outcome).setSettlement(queue(sale, settlement)).clearFairWarningEndsAt();
    lot.newVersion();
    if (sale.isTimed()) {
      timers.unfile(sale, lot);
    }
    count(sale, outcome);
    event.setType(Event.Type.CLOSED).setBidder(settlement.getBuyer());
    books.history.add(sale, lot, event.setAmount(settlement.getHammer()));
  }

  /** Settlements still to deliver, in the order of their closes. */
  List<Settlement> pending(long after, int max) {
    List<Settlement> pending = new ArrayList<>();
    if (max > 0 && shard.state.getUnsettled() > 0) {
      records.scanAfter(
          Keys.pendingSettlements(),
          pendingKey(Math.max(after, shard.state.getSettledThrough())),
          (_, value) -> {
            pending.add(Records.parse(value, Settlement.parser()));
            return pending.size() < max;
          });
    }
    return pending;
  }

  void settled(List<Long> sequences) {
    for (long sequence : sequences) {
      Settlement settlement = records.find(pendingKey(sequence), Settlement.parser());
      if (settlement != null) {
        records.delete(pendingKey(sequence));
        countUnsettled(books.saleToChange(settlement.getSale()), -1);
      }
    }
    List<Settlement> first = pending(0, 1);
    shard.state.setSettledThrough(
        first.isEmpty() ? shard.state.getSettlements() : first.getFirst().getSequence() - 1);
  }

  /** A closed lot's settlement, and who owes what now. */
  SettlementView view(Lot lot) {
    Settlement settlement = lot.state.getSettlement();
    var view =
        SettlementView.newBuilder()
            .setSettlement(settlement)
            .setSettled(isDelivered(settlement.getSequence()))
            .addAllAdjustments(lot.state.getAdjustmentsList());
    if (view.getAdjustmentsCount() > 0) {
      Adjustment last = view.getAdjustmentsList().getLast();
      view.setBuyer(last.getBuyer()).setPaddle(last.getPaddle()).setAmounts(last.getAmounts());
      view.setSettled(view.getSettled() && isDelivered(last.getSequence()));
    } else {
      view.setBuyer(settlement.getBuyer())
          .setPaddle(settlement.getPaddle())
          .setAmounts(
              Amounts.newBuilder()
                  .setHammer(settlement.getHammer())
                  .setPremium(settlement.getPremium())
                  .setTax(settlement.getTax())
                  .setTotal(settlement.getTotal()));
    }
    return view.build();
  }

  Result adjust(Sale sale, Lot lot, Command command) {
    Adjust adjust = command.getAdjust();
    boolean newBuyer = !adjust.getBidder().isEmpty() || adjust.getPaddle() != 0;
    if (adjust.getHammer() == 0 ? !newBuyer : !Limits.isAmount(adjust.getHammer())) {
      return Code.INVALID.result("name a buyer or a hammer price, which " + Limits.AMOUNT_RULE);
    }
    if (!lot.is(LotStatus.SOLD)) {
      return Code.NOT_SOLD.result("only a sold lot can be adjusted");
    }
    if (lot.state.getAdjustmentsCount() == MAX_ADJUSTMENTS) {
      return Code.TOO_LARGE.result("a lot may have " + MAX_ADJUSTMENTS + " adjustments");
    }
    SettlementView before = view(lot);
    Bidder former = books.bidder(sale, before.getBuyer());
    Bidder buyer = newBuyer ? registry.find(sale, adjust.getBidder(), adjust.getPaddle()) : former;
    if (buyer == null) {
      return Code.noSuchBidder();
    }
    long hammer = adjust.getHammer() == 0 ? before.getAmounts().getHammer() : adjust.getHammer();
    // The purchase is a fact, so the buyer's own limit does not stand in its way.
    if (buyer.state.getCommitted() + hammer > Limits.MAX_COMMITTED) {
      return Code.OVER_LIMIT.result("the buyer's invoice would be too large");
    }
    Settlement original = before.getSettlement();
    var correction =
        original.toBuilder()
            .setId(original.getId() + "_" + (before.getAdjustmentsCount() + 1))
            .setAdjusts(original.getId());
    bill(sale, lot, former, -1, before.getAmounts());
    Amounts amounts = charge(sale, lot, buyer, hammer, correction);
    lot.state.addAdjustments(
        Adjustment.newBuilder()
            .setId(correction.getId())
            .setSequence(queue(sale, correction).getSequence())
            .setSettlement(original.getId())
            .setBuyer(buyer.id)
            .setPaddle(buyer.state.getPaddle())
            .setAmounts(amounts)
            .setAt(shard.now())
            .setBy(command.getActor().getSubject())
            .setReason(command.getActor().getReason()));
    books.history.add(
        sale,
        lot,
        History.byStaff(Event.Type.ADJUSTED, command).setBidder(buyer.id).setAmount(hammer));
    return Result.newBuilder().setSettlement(view(lot)).build();
  }

  /** Bills a buyer under the lot's frozen terms, and writes the amounts into the settlement. */
  private Amounts charge(
      Sale sale, Lot lot, Bidder buyer, long hammer, Settlement.Builder settlement) {
    Amounts amounts = Money.charge(lot.state.getCharges(), hammer);
    bill(sale, lot, buyer, 1, amounts);
    settlement
        .setBuyer(buyer.id)
        .setPaddle(buyer.state.getPaddle())
        .setHammer(amounts.getHammer())
        .setPremium(amounts.getPremium())
        .setTax(amounts.getTax())
        .setTotal(amounts.getTotal());
    return amounts;
  }

  private Settlement queue(Sale sale, Settlement.Builder draft) {
    long sequence = shard.state.getSettlements() + 1;
    Settlement settlement = draft.setSequence(sequence).setClosedAt(shard.now()).build();
    records.put(pendingKey(sequence), settlement);
    shard.state.setSettlements(sequence);
    countUnsettled(sale, 1);
    return settlement;
  }

  private boolean isDelivered(long sequence) {
    return sequence <= shard.state.getSettledThrough()
        || records.store().get(pendingKey(sequence).bytes()) == null;
  }

  private void countUnsettled(Sale sale, int more) {
    sale.state.setUnsettled(sale.state.getUnsettled() + more);
    shard.state.setUnsettled(shard.state.getUnsettled() + more);
  }

  /** Puts a lot on a buyer's invoice, or with a sign of -1 takes it off. */
  private void bill(Sale sale, Lot lot, Bidder buyer, int sign, Amounts amounts) {
    Keys purchase = Keys.purchases(sale.id).text(buyer.id).lot(lot.id());
    if (sign > 0) {
      records.putId(purchase, lot.id());
    } else {
      records.delete(purchase);
    }
    buyer.commit(sale, sign * amounts.getHammer());
    if (!sale.state.getTotalsOverflowed()) {
      try {
        sale.state.setTotals(Money.add(sale.state.getTotals(), sign, amounts));
      } catch (ArithmeticException _) {
        sale.state.clearTotals().setTotalsOverflowed(true);
      }
    }
  }

  private void count(Sale sale, LotStatus outcome) {
    var counts = sale.state;
    switch (outcome) {
      case SOLD -> counts.setSold(counts.getSold() + 1);
      case PASSED -> counts.setPassed(counts.getPassed() + 1);
      case WITHDRAWN -> counts.setWithdrawn(counts.getWithdrawn() + 1);
      case VOID -> counts.setVoided(counts.getVoided() + 1);
      default -> throw new IllegalStateException(outcome + " is not a close");
    }
    shard.countOpenLots(sale, -1);
  }

  /** The same even if a restored backup closes the lot again, so it cannot be booked twice. */
  private static String id(Sale sale, Lot lot) {
    byte[] digest = Records.sha256(Keys.sale(sale.id).text(lot.id()).bytes());
    return "stl_" + HexFormat.of().formatHex(digest, 0, ID_BYTES);
  }

  private static Keys pendingKey(long sequence) {
    return Keys.pendingSettlements().number(sequence);
  }
}
