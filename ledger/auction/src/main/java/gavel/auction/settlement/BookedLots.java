package gavel.auction.settlement;

import gavel.auction.bidders.Registry;
import gavel.auction.state.Code;
import gavel.auction.state.Lot;
import gavel.auction.state.Offerings;
import gavel.auction.state.ReofferIds;
import gavel.auction.state.Sale;
import gavel.auction.state.Shard;
import gavel.auction.state.Timers;
import gavel.auction.state.WorkingSet;
import gavel.protocol.Outcomes;
import gavel.protocol.auction.Adjustment;
import gavel.protocol.auction.Amounts;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Settlement;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The part of a {@link Reconciliation} that makes one lot agree with one sound booking. */
final class BookedLots {
  private static final Result DONE = Result.getDefaultInstance();

  private final WorkingSet workingSet;
  private final Shard shard;
  private final Timers timers;
  private final Registry registry;
  private final Settlements settlements;
  private final PendingSettlements pendingSettlements;
  private final Reoffers reoffers;
  private final Withdrawals withdrawals;

  BookedLots(
      WorkingSet workingSet,
      Timers timers,
      Registry registry,
      Settlements settlements,
      PendingSettlements pendingSettlements) {
    this.workingSet = workingSet;
    this.shard = workingSet.shard;
    this.timers = timers;
    this.registry = registry;
    this.settlements = settlements;
    this.pendingSettlements = pendingSettlements;
    reoffers = new Reoffers(workingSet);
    withdrawals = new Withdrawals(workingSet, timers, settlements);
  }

  Result apply(Sale sale, Lot lot, Settlement booking) {
    if (shard.features().holdsDisputedCharges()) {
      compareUnnumberedCopies(sale, lot, booking);
    }
    if (shard.features().overrulesFully() && hasAnotherBody(lot, booking)) {
      takeUpResentCopies(sale, lot, booking.getId());
    }
    if (!booking.getAdjusts().isEmpty()) {
      return adjusted(sale, lot, booking);
    }
    if (!lot.isClosed()) {
      close(sale, lot, booking);
      return DONE;
    }
    Settlement known = lot.state.getSettlement();
    if (!chargesAlike(known, booking)) {
      return mayOverrule(known) ? overrule(sale, lot, booking) : differs();
    }
    if (takesBookedForm(known, booking)) {
      // The receiver would let the close stand against an adjustment with a lower sequence.
      settlements.dropAdjustments(
          sale,
          lot,
          it ->
              mayOverrule(asSent(lot, it))
                  && PendingSettlements.told(asSent(lot, it)) <= PendingSettlements.told(booking));
      lot.state.setSettlement(recover(sale, booking));
      sale.changed(lot);
    }
    // The lost history may have given it to another address than this one would.
    if (booking.getAddressGivenAt() > known.getAddressGivenAt()
        && (mayOverrule(known) || known.getAddressGivenAt() != 0)) {
      lot.state.getSettlementBuilder().setAddressGivenAt(booking.getAddressGivenAt());
      sale.changed(lot);
    }
    pendingSettlements.delivered(List.of(known.getSequence()));
    if (shard.features().resendsToOneReceiver()
        && !pendingSettlements.isDelivered(lot.state.getResentAs())) {
      lot.state.setBookedDespite(lot.state.getResentAs());
      sale.changed(lot);
    }
    return DONE;
  }

  /**
   * A copy whose sequence was lost is refused by any books that have its id. It is settled if they
   * prove to have the same charge, and otherwise gives way to them.
   */
  private void compareUnnumberedCopies(Sale sale, Lot lot, Settlement booking) {
    if (!lot.isClosed()
        || Settlements.asSent(lot).allMatch(it -> PendingSettlements.told(it) != 0)) {
      return;
    }
    for (Settlement copy : pendingSettlements.pendingOf(sale, lot)) {
      if (copy.getSequenceLost() && copy.getId().equals(booking.getId())) {
        if (chargesAlike(copy, booking) && copy.getClosedAt() == booking.getClosedAt()) {
          pendingSettlements.delivered(List.of(copy.getSequence()));
        } else {
          takeUpResentCopies(sale, lot, booking.getId());
        }
      }
    }
  }

  private boolean hasAnotherBody(Lot lot, Settlement booking) {
    return Settlements.asSent(lot)
        .filter(known -> known.getId().equals(booking.getId()) && !mayOverrule(known))
        .filter(known -> PendingSettlements.told(known) != 0)
        .anyMatch(known -> differsInBody(known, booking));
  }

  boolean differsInBody(Settlement known, Settlement booking) {
    return !chargesAlike(known, booking) || differsInForm(known, booking);
  }

  /**
   * One that is being sent again, and that these books would refuse, counts as undelivered. Its
   * last copy stands for it, and any other is dropped.
   */
  private void takeUpResentCopies(Sale sale, Lot lot, String id) {
    Set<String> seen = new HashSet<>();
    for (Settlement copy : pendingSettlements.pendingOf(sale, lot).reversed()) {
      if (copy.getSequenceLost() && !shard.features().holdsDisputedCharges()) {
        continue;
      }
      if (!seen.add(copy.getId())) {
        pendingSettlements.delivered(List.of(copy.getSequence()));
        continue;
      }
      long told = PendingSettlements.told(copy);
      if (copy.getId().equals(id) && copy.getAdjusts().isEmpty()) {
        lot.state.getSettlementBuilder().setSequence(copy.getSequence()).setPublicSequence(told);
      }
      for (Adjustment.Builder adjustment : lot.state.getAdjustmentsBuilderList()) {
        if (adjustment.getId().equals(copy.getId())) {
          adjustment.setSequence(copy.getSequence()).setPublicSequence(told);
        }
      }
      sale.changed(lot);
    }
  }

  /**
   * What was never delivered gives way to the books. It was in a tail of the log that a later owner
   * had replaced, or was decided anew in ignorance of a booking.
   */
  private boolean mayOverrule(Settlement known) {
    return shard.features().defersToBooks() && !pendingSettlements.isDelivered(known.getSequence());
  }

  /** Whether the books have the same charge in other bytes, or have a sequence that was lost. */
  private boolean takesBookedForm(Settlement known, Settlement booking) {
    if (PendingSettlements.told(known) == 0) {
      return shard.features().defersToBooks() && known.getClosedAt() == booking.getClosedAt();
    }
    return mayOverrule(known) && differsInForm(known, booking);
  }

  private static boolean differsInForm(Settlement known, Settlement booking) {
    return known.getClosedAt() != booking.getClosedAt()
        || PendingSettlements.told(known) != PendingSettlements.told(booking)
        || known.getPaddle() != booking.getPaddle()
        || known.getQuantity() != booking.getQuantity()
        || !known.getMetadataList().equals(booking.getMetadataList())
        || !known.getConsignor().equals(booking.getConsignor());
  }

  private Result overrule(Sale sale, Lot lot, Settlement booking) {
    Result overruled = overruled(lot);
    String last = reoffers.chain(sale.id, lot.id()).getLast();
    settlements.takeBack(sale, lot);
    close(sale, lot, booking);
    if (!last.equals(lot.id())) {
      lot.state.clearReofferedAs().clearBidsCarried().clearDroppedBids();
      new Offerings(workingSet).endAt(sale, lot);
      withdrawReoffer(sale.id, last);
    }
    return overruled;
  }

  private Result overruled(Lot lot) {
    return Result.newBuilder().setSettlement(settlements.view(lot)).build();
  }

  /** The void that made it does not stand, so it would sell the same goods again. */
  void withdrawReoffer(String sale, String id) {
    Lot lot = reoffers.find(sale, id);
    if (lot != null && lot.is(LotStatus.SOLD) && !shard.features().followsLostLots()) {
      takeBackIfUnsent(workingSet.saleToChange(sale), lot);
    }
    String why = "the accounts system has booked the lot that this re-offers";
    withdrawals.withdraw(sale, id, lot, Event.newBuilder().setReason(why));
  }

  /** For entries that format 3 logged at first. */
  private void takeBackIfUnsent(Sale sale, Lot lot) {
    if (!pendingSettlements.isDelivered(lot.state.getResentAs())) {
      takeUpResentCopies(sale, lot, lot.state.getSettlement().getId());
    }
    if ((shard.features().overrulesFully() || shard.state.getAwaitsBooks())
        && mayOverrule(lot.state.getSettlement())) {
      settlements.takeBack(sale, lot);
    }
  }

  /** The history shows it at the booking's time, unless that would be before a recorded event. */
  private void record(Settlement booking, Runnable change) {
    long at =
        shard.features().defersToBooks()
            ? Math.max(shard.now(), booking.getClosedAt())
            : shard.now();
    shard.asOf(
        at,
        () -> {
          change.run();
          return DONE;
        });
  }

  private void close(Sale sale, Lot lot, Settlement booking) {
    if (booking.getOutcome() == LotStatus.SOLD) {
      recount(sale, lot, booking.getQuantity());
      long price = Math.max(1, lot.each(booking.getHammer()));
      lot.state.setPrice(price).setReserve(Math.min(lot.state.getReserve(), price));
    }
    // A lot that the sale had before the void is not its re-offer.
    lot.state.setReofferLost(
        shard.features().guessesReoffers()
            && booking.getOutcome() == LotStatus.VOID
            && workingSet.findLot(sale, ReofferIds.usual(lot.id())) == null);
    record(booking, () -> settlements.recordClose(sale, lot, recover(sale, booking), event()));
    timers.reindex(sale);
  }

  /** The history that was lost may have sold another quantity, for which no bid here was made. */
  private void recount(Sale sale, Lot lot, int quantity) {
    var state = lot.state;
    if (quantity != state.getQuantity()) {
      if (!state.getLeader().isEmpty()) {
        workingSet
            .bidder(sale, state.getLeader())
            .commit(sale, -lot.committedBy(state.getMaximum()));
      }
      state.clearMaximum().setQuantity(quantity);
    }
  }

  private Result adjusted(Sale sale, Lot lot, Settlement booking) {
    // If it overtook the settlement, that is lost. It replaces that charge, so nothing is owed.
    Settlement standIn =
        booking.toBuilder()
            .setId(booking.getAdjusts())
            .setOutcome(Outcomes.isCancellation(booking) ? LotStatus.PASSED : LotStatus.SOLD)
            .clearAdjusts()
            .clearSequence()
            .clearPublicSequence()
            .build();
    Settlement close = lot.state.getSettlement();
    Result result = DONE;
    if (!lot.isClosed()) {
      close(sale, lot, standIn);
    } else if (mayOverrule(close)
        && (!isAdjustable(lot)
            || PendingSettlements.told(close) >= PendingSettlements.told(booking))) {
      result = overrule(sale, lot, standIn);
    }
    if (!isAdjustable(lot)) {
      return Code.NOT_SOLD.result("the booking adjusts a lot that is not sold");
    }
    for (Adjustment first : List.copyOf(lot.state.getAdjustmentsList())) {
      if (contradicts(asSent(lot, first), booking)) {
        result = overruled(lot);
        settlements.dropAdjustments(
            sale,
            lot,
            it -> it.getSequence() >= first.getSequence() && mayOverrule(asSent(lot, it)));
        break;
      }
    }
    for (int i = 0; i < lot.state.getAdjustmentsCount(); i++) {
      if (lot.state.getAdjustments(i).getId().equals(booking.getId())) {
        return confirmAdjustment(sale, lot, i, booking);
      }
    }
    // One that a later adjustment has replaced no longer says who owes what.
    if (replacesTheLast(lot, booking)) {
      record(
          booking, () -> settlements.recordAdjustment(sale, lot, recover(sale, booking), event()));
    }
    if (lot.isSold() && !lot.state.getReofferedAs().isEmpty()) {
      // One history sold the goods, and the other offered them again.
      withdrawReoffer(sale.id, reoffers.chain(sale.id, lot.id()).getLast());
      return overruled(lot);
    }
    return result;
  }

  /** Whether the books know the lot as unsold, and have yet to be told of its buyer. */
  boolean hasUndeliveredAfterSale(Lot lot) {
    List<Settlement> all = Settlements.asSent(lot).toList();
    Settlement booked =
        all.stream()
            .filter(it -> !mayOverrule(it))
            .reduce((_, last) -> last)
            .orElse(all.getFirst());
    return booked.getBuyer().isEmpty() && lot.isSold();
  }

  void dropUndeliveredAdjustments(String sale, Lot lot) {
    settlements.dropAdjustments(
        workingSet.saleToChange(sale), lot, it -> mayOverrule(asSent(lot, it)));
  }

  private boolean isAdjustable(Lot lot) {
    return lot.is(LotStatus.SOLD) || (lot.is(LotStatus.PASSED) && shard.features().hasAfterSales());
  }

  /** The books go by sequences. Ids decide only where those were lost. */
  private boolean replacesTheLast(Lot lot, Settlement booking) {
    var known = lot.state.getAdjustmentsList();
    long told = known.isEmpty() ? 0 : PendingSettlements.told(asSent(lot, known.getLast()));
    return (shard.features().overrulesFully() && told != 0)
        ? PendingSettlements.told(booking) > told
        : Settlements.adjustmentRank(booking.getId()) > Settlements.lastAdjustment(lot);
  }

  /** Whether this adjustment has a booked one's id, or is earlier and would yet replace it. */
  private boolean contradicts(Settlement known, Settlement booking) {
    if (!mayOverrule(known)) {
      return false;
    }
    return known.getId().equals(booking.getId())
        ? !chargesAlike(known, booking) || takesBookedForm(known, booking)
        : Settlements.adjustmentRank(known.getId()) < Settlements.adjustmentRank(booking.getId())
            && PendingSettlements.told(known) >= PendingSettlements.told(booking);
  }

  private Result confirmAdjustment(Sale sale, Lot lot, int index, Settlement booking) {
    Adjustment adjustment = lot.state.getAdjustments(index);
    Settlement known = asSent(lot, adjustment);
    if (!chargesAlike(known, booking)) {
      return differs();
    }
    if (takesBookedForm(known, booking)) {
      lot.state.setAdjustments(
          index, adjustment.toBuilder().setPublicSequence(PendingSettlements.told(booking)));
      sale.changed(lot);
    }
    pendingSettlements.delivered(List.of(known.getSequence()));
    return DONE;
  }

  private static Settlement asSent(Lot lot, Adjustment adjustment) {
    return Settlements.asSent(lot.state.getSettlement(), adjustment);
  }

  /** A receiver that knows no lines may have kept only these. */
  private static Amounts sums(Settlement charge) {
    return Settlements.amounts(charge).toBuilder().clearLines().build();
  }

  private boolean chargesAlike(Settlement known, Settlement booking) {
    return booking.getBuyer().equals(known.getBuyer())
        && sums(booking).equals(sums(known))
        && (booking.getOutcome() == known.getOutcome() || !shard.features().defersToBooks());
  }

  static Result differs() {
    return Code.BOOKING_DIFFERS.result("the lot closed with another buyer or other amounts");
  }

  /** The booking as the lot keeps it. With no sequence, it counts as delivered. */
  private Settlement recover(Sale sale, Settlement booking) {
    if (!booking.getBuyer().isEmpty()) {
      registry.recover(sale, booking.getBuyer(), booking.getPaddle());
    }
    long told = shard.features().numbersSettlementsBySale() ? PendingSettlements.told(booking) : 0;
    pendingSettlements.outrank(sale, told);
    return booking.toBuilder().clearSequence().setPublicSequence(told).build();
  }

  private Event.Builder event() {
    String after = shard.isHeldByAVouch() ? "a vouch" : "a restore";
    return Event.newBuilder().setReason("recovered from the accounts system after " + after);
  }
}
