package gavel.auction.settlement;

import gavel.auction.state.Code;
import gavel.auction.state.Lot;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.Timers;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.Dispute;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Settlement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Withdraws a lot that would sell goods a second time, unless its sale has been delivered. */
final class Withdrawals {
  private final WorkingSet workingSet;
  private final Timers timers;
  private final Settlements settlements;
  private final PendingSettlements pendingSettlements;
  private final KeptBookings kept;
  private final Reoffers reoffers;

  Withdrawals(WorkingSet workingSet, Timers timers, Settlements settlements) {
    this.workingSet = workingSet;
    this.timers = timers;
    this.settlements = settlements;
    pendingSettlements = new PendingSettlements(workingSet);
    kept = new KeptBookings(workingSet);
    reoffers = new Reoffers(workingSet);
  }

  /** Why withdrawing the lot might leave its goods charged, or null. */
  @Nullable Result check(String sale, String id) {
    Lot lot = reoffers.find(sale, id);
    List<Settlement> bookings = SizeLimits.isId(id) ? kept.of(sale, id) : List.of();
    if (lot == null && bookings.isEmpty()) {
      return Code.noSuchLot(id);
    }
    LotStatus status = lot == null ? bookings.getFirst().getOutcome() : lot.state.getStatus();
    if (status == LotStatus.VOID) {
      return Code.CLOSED.result(
          "lot %s is void; name the lot that re-offered it".formatted(SizeLimits.quote(id)));
    }
    if (lot != null && status == LotStatus.PASSED && lot.isSold()) {
      return Code.CLOSED.result(
          "lot %s was sold after it was passed; cancel that sale first"
              .formatted(SizeLimits.quote(id)));
    }
    if (status == LotStatus.SOLD && !pendingSettlements.hasCloseOf(sale, id)) {
      return Code.CLOSED.result(
          "the accounts system has booked lot %s; if it has lost that, run 'gavel resend' first"
              .formatted(SizeLimits.quote(id)));
    }
    return status == LotStatus.SOLD && mayStillBeBooked(sale, lot)
        ? Code.CLOSED.result(
            "the accounts system may have booked lot %s; only 'gavel vouch --bookings' can show that it has not"
                .formatted(SizeLimits.quote(id)))
        : null;
  }

  /**
   * A resend queues a copy of a close whether or not the books have lost it, and they may have
   * booked a pending one whose confirmation was lost. Only reading them shows what they lack.
   */
  private boolean mayStillBeBooked(String sale, @Nullable Lot lot) {
    if (!workingSet.shard.features().resendsToOneReceiver()) {
      return false;
    }
    List<Dispute> disputes = new Disputes(workingSet).openOf(sale);
    boolean booksRead = disputes.stream().anyMatch(Dispute::hasBooks);
    if (lot != null && !pendingSettlements.isDelivered(lot.state.getSettlement().getSequence())) {
      // An unfenced sale has been held since it was made, so none of its charges was ever sent.
      return !booksRead && disputes.stream().noneMatch(it -> it.getKind() == Dispute.Kind.UNFENCED);
    }
    return !booksRead
        || (lot != null && !pendingSettlements.isDelivered(lot.state.getBookedDespite()));
  }

  void withdraw(String saleId, String id, Event.Builder why) {
    withdraw(saleId, id, reoffers.find(saleId, id), why);
  }

  /** For a lot that is in hand. Finding one again after a take-back would give it a version. */
  void withdraw(String saleId, String id, @Nullable Lot lot, Event.Builder why) {
    if (lot == null) {
      kept.of(saleId, id).stream()
          .filter(it -> it.getAdjusts().isEmpty() && it.getOutcome() == LotStatus.SOLD)
          .filter(it -> pendingSettlements.hasKeptCopy(it.getId()))
          .findFirst()
          .ifPresent(this::withdrawKept);
      return;
    }
    Sale sale = workingSet.saleToChange(saleId);
    if (workingSet.shard.features().marksDuplicates()) {
      lot.state.setDuplicate(true);
      sale.changed(lot);
    }
    if (lot.is(LotStatus.SOLD)
        && workingSet.shard.features().followsLostLots()
        && pendingSettlements.hasCloseOf(lot)) {
      pendingSettlements.drop(saleId, id, 0);
      settlements.takeBack(sale, lot);
    }
    if (lot.is(LotStatus.PASSED) && lot.isSold()) {
      settlements.dropAdjustments(
          sale, lot, it -> !pendingSettlements.isDelivered(it.getSequence()));
    }
    if (!lot.isClosed()) {
      settlements.close(sale, lot, LotStatus.WITHDRAWN, why);
      timers.reindex(sale);
    }
  }

  /** Forgets a lost lot's bookings from this sequence on, and sends them no more. */
  void forgetKept(String sale, String lot, long from) {
    kept.of(sale, lot).stream()
        .filter(it -> PendingSettlements.told(it) >= from)
        .forEach(kept::forget);
    pendingSettlements.drop(sale, lot, from);
  }

  /** Merely forgotten, the lot could be entered and sold again. */
  private void withdrawKept(Settlement sold) {
    var withdrawn = sold.toBuilder().setOutcome(LotStatus.WITHDRAWN).clearBuyer().clearPaddle();
    withdrawn.clearHammer().clearPremium().clearTax().clearTotal().clearLines();
    forgetKept(sold.getSale(), sold.getLot(), 0);
    kept.keep(withdrawn.build());
    pendingSettlements.addKept(withdrawn.build());
  }
}
