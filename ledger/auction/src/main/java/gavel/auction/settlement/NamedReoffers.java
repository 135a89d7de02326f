package gavel.auction.settlement;

import gavel.auction.state.Code;
import gavel.auction.state.Installation;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.OwnerCommand;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Settlement;

/**
 * Replays entries of format 3, in which an operator named a lost void's re-offer along with the
 * booking. {@link Disputes} have taken its place.
 */
public final class NamedReoffers {
  private final WorkingSet workingSet;
  private final PendingSettlements pendingSettlements;
  private final Reconciliation reconciliation;
  private final KeptBookings kept;
  private final Reoffers reoffers;
  private final LostVoids lostVoids;

  public NamedReoffers(
      WorkingSet workingSet, PendingSettlements pendingSettlements, Reconciliation reconciliation) {
    this.workingSet = workingSet;
    this.pendingSettlements = pendingSettlements;
    this.reconciliation = reconciliation;
    kept = new KeptBookings(workingSet);
    reoffers = new Reoffers(workingSet);
    lostVoids = new LostVoids(workingSet, pendingSettlements);
  }

  /** A void whose re-offer is not known gives way only once an operator has named that. */
  public Result booked(
      Settlement booking, OwnerCommand.LostReoffer reoffer, Installation installation) {
    if (!contradictsLostVoid(booking)) {
      return reconciliation.booked(booking, installation);
    }
    String sale = booking.getSale();
    String named = reoffer.getLot();
    if (!reoffer.hasLot()) {
      return Code.BOOKING_DIFFERS.result(
          "the ledgers have it as void; finish the upgrade, and vouch again");
    }
    if (!named.isEmpty() && !mayBeLastOffer(sale, named)) {
      return Code.BOOKING_DIFFERS.result(
          "the re-offer must be a lot of the sale that is not void, which %s is not"
              .formatted(named));
    }
    Result result = reconciliation.booked(booking, installation);
    if (!named.isEmpty() && !result.hasRefusal()) {
      // The resend may have stopped before it, and only what is queued can be taken back.
      new Resending(workingSet, pendingSettlements).resendChain(sale, named);
      reconciliation.lots.withdrawReoffer(sale, reoffers.chain(sale, named).getLast());
    }
    return result;
  }

  private boolean contradictsLostVoid(Settlement booking) {
    if (!lostVoids.mayHaveAny()
        || !SizeLimits.isId(booking.getSale())
        || !SizeLimits.isId(booking.getLot())) {
      return false;
    }
    Settlement known = lostVoids.pendingVoid(booking.getSale(), booking.getLot());
    return known != null
        && (booking.getOutcome() != LotStatus.VOID || known.getClosedAt() != booking.getClosedAt())
        && lostVoids.endsInOne(booking.getSale(), booking.getLot());
  }

  private boolean mayBeLastOffer(String sale, String lot) {
    return SizeLimits.isId(lot)
        && (reoffers.find(sale, lot) != null || !kept.of(sale, lot).isEmpty())
        && !lostVoids.endsInOne(sale, lot);
  }
}
