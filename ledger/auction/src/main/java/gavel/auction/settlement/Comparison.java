package gavel.auction.settlement;

import gavel.auction.state.Code;
import gavel.auction.state.Installation;
import gavel.auction.state.Lot;
import gavel.auction.state.Shard;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.Dispute;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Settlement;
import gavel.protocol.auction.SettlementView;
import java.util.List;
import java.util.Set;

/** Gives a booking to the {@link Reconciliation}, and raises a dispute if the ledgers disagreed. */
public final class Comparison {
  private static final Set<String> CONTRADICTIONS =
      Set.of(Code.BOOKING_DIFFERS.word(), Code.NOT_SOLD.word());

  private final Shard shard;
  private final Reconciliation reconciliation;
  private final Reoffers reoffers;
  private final KeptBookings kept;
  private final Disputes disputes;

  public Comparison(WorkingSet workingSet, Reconciliation reconciliation) {
    this.reconciliation = reconciliation;
    shard = workingSet.shard;
    reoffers = new Reoffers(workingSet);
    kept = new KeptBookings(workingSet);
    disputes = new Disputes(workingSet);
  }

  /**
   * Whether a settled sale has the booking already, so that {@link #booked} would change nothing.
   */
  public boolean isKnown(Settlement booking) {
    Lot lot = reoffers.find(booking.getSale(), booking.getLot());
    if (lot == null || !lot.isClosed()) {
      return false;
    }
    Settlement close = lot.state.getSettlement();
    boolean leavesTheRest =
        booking.getAdjusts().isEmpty()
            ? close.getAddressGivenAt() == 0
                || close.getAddressGivenAt() >= booking.getAddressGivenAt()
            : shard.features().boundsRevivals();
    return leavesTheRest
        && Settlements.asSent(lot)
            .filter(known -> PendingSettlements.told(known) != 0)
            .map(Disputes::asBooked)
            .anyMatch(Disputes.asBooked(booking)::equals);
  }

  public Result booked(Settlement booking, Installation installation) {
    disputeAfterSale(booking);
    List<Settlement> all = known(booking.getSale(), booking.getLot());
    if (all.isEmpty()) {
      return reconciliation.booked(booking, installation);
    }
    Settlement known =
        all.stream()
            .filter(it -> it.getId().equals(booking.getId()))
            .findFirst()
            .orElse(all.getLast());
    String lastOffer = reoffers.chain(booking.getSale(), booking.getLot()).getLast();
    Result result = reconciliation.booked(booking, installation);
    if (!result.hasRefusal() && areDifferentVoids(known, booking)) {
      result =
          Result.newBuilder()
              .setSettlement(SettlementView.newBuilder().setSettlement(known))
              .build();
    }
    if (result.hasSettlement() || CONTRADICTIONS.contains(result.getRefusal().getCode())) {
      disputes.raise(
          Dispute.newBuilder()
              .setKind(result.hasRefusal() ? Dispute.Kind.BOOKED_TWICE : Dispute.Kind.OVERRULED)
              .setSale(booking.getSale())
              .setLedgers(Disputes.asBooked(known))
              .setBooks(Disputes.asBooked(booking))
              .setReofferedAs(lastOffer.equals(booking.getLot()) ? "" : lastOffer)
              .build());
    }
    return result;
  }

  /**
   * The books may have the second offer of goods that this history sold after the close instead.
   */
  private void disputeAfterSale(Settlement booking) {
    Lot first = reoffers.firstOfferOfLost(booking.getSale(), booking.getLot());
    if (first == null || !first.isClosed() || !reconciliation.lots.hasUndeliveredAfterSale(first)) {
      return;
    }
    Settlement afterSale = Settlements.asSent(first).toList().getLast();
    reconciliation.lots.dropUndeliveredAdjustments(booking.getSale(), first);
    disputes.raise(
        Dispute.newBuilder()
            .setKind(Dispute.Kind.OVERRULED)
            .setSale(booking.getSale())
            .setLedgers(Disputes.asBooked(afterSale))
            .setBooks(Disputes.asBooked(booking))
            .build());
  }

  /** They charge alike, but each history may have sold the goods under another lot. */
  private static boolean areDifferentVoids(Settlement known, Settlement booking) {
    return known.getOutcome() == LotStatus.VOID
        && booking.getOutcome() == LotStatus.VOID
        && known.getClosedAt() != booking.getClosedAt();
  }

  /** A lot's close and its adjustments, whether the sale has the lot or only its bookings. */
  private List<Settlement> known(String sale, String id) {
    if (!SizeLimits.isId(sale) || !SizeLimits.isId(id)) {
      return List.of();
    }
    Lot lot = reoffers.find(sale, id);
    return lot != null && lot.isClosed() ? Settlements.asSent(lot).toList() : kept.of(sale, id);
  }
}
