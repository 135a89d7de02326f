package gavel.auction.settlement;

import com.google.protobuf.ByteString;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Records;
import gavel.auction.state.Sale;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Settlement;
import gavel.protocol.auction.store.LotRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Voids that a recovery knows only from their bookings, and whose re-offers it cannot name. Any lot
 * of the sale may be one, so none is charged again until the receiver has taken such a void.
 */
public final class LostVoids {
  private final WorkingSet workingSet;
  private final Records records;
  private final PendingSettlements pendingSettlements;
  private final KeptBookings kept;
  private final Reoffers reoffers;

  public LostVoids(WorkingSet workingSet, PendingSettlements pendingSettlements) {
    this.workingSet = workingSet;
    this.records = workingSet.records;
    this.pendingSettlements = pendingSettlements;
    kept = new KeptBookings(workingSet);
    reoffers = new Reoffers(workingSet);
  }

  /** Notes and returns the sale's. It may read all of the sale's lots. */
  List<String> note(String saleId) {
    List<String> voids = new ArrayList<>();
    kept.after(saleId, "", Integer.MAX_VALUE).stream()
        .filter(booking -> booking.getOutcome() == LotStatus.VOID)
        .forEach(booking -> voids.add(booking.getLot()));
    Sale sale = workingSet.findSale(saleId);
    if (sale != null && sale.state.getVoided() > 0) {
      Keys lots = Keys.lots(saleId);
      records.scan(
          lots,
          ByteString.copyFrom(lots.bytes()),
          (_, value) -> {
            LotRecord lot = Records.parse(value, LotRecord.parser());
            return lot.getStatus() != LotStatus.VOID || voids.add(lot.getLot());
          });
    }
    voids.removeIf(lot -> !reoffers.reofferOf(saleId, lot).isEmpty());
    voids.forEach(lot -> records.putId(Keys.lostVoids(saleId).text(lot), lot));
    return voids;
  }

  /** For a resend that is under way when a shard stops guessing re-offers from their ids. */
  public void notePending() {
    pendingSettlements.pending(0, Integer.MAX_VALUE).stream()
        .filter(it -> it.getOutcome() == LotStatus.VOID)
        .map(Settlement::getSale)
        .distinct()
        .forEach(this::note);
  }

  /** Whether the sale may have re-offered anything. */
  boolean mayHaveReoffers(String saleId) {
    Sale sale = workingSet.findSale(saleId);
    return kept.any(saleId) != null || (sale != null && sale.mayHaveReoffers());
  }

  /** Whether this is a charge in a sale with such a void that is being sent again. */
  boolean holdUp(Settlement pending) {
    if (pending.getBuyer().isEmpty() || !mayHaveAny() || !mayHaveReoffers(pending.getSale())) {
      return false;
    }
    return noted(pending.getSale()).stream()
        .anyMatch(lot -> pendingVoid(pending.getSale(), lot) != null);
  }

  /** Whether the lot is such a void, and is being sent again. */
  boolean isPending(String sale, String lot) {
    return !records.findId(Keys.lostVoids(sale).text(lot)).isEmpty()
        && pendingVoid(sale, lot) != null;
  }

  private List<String> noted(String sale) {
    List<String> noted = new ArrayList<>();
    Keys prefix = Keys.lostVoids(sale);
    records.scan(
        prefix, ByteString.copyFrom(prefix.bytes()), (_, value) -> noted.add(Records.id(value)));
    return noted;
  }

  /** A vouch that only reads the books begins no epoch, which format 3 overlooked. */
  boolean mayHaveAny() {
    return workingSet.shard.state.getEpoch() > 0
        || workingSet.shard.features().holdsDisputedCharges();
  }

  /** Whether the last lot that is known to have offered these goods is void. */
  boolean endsInOne(String sale, String lot) {
    return voidClose(sale, reoffers.chain(sale, lot).getLast()) != null;
  }

  /** The lot's close, if that is a void which is still to be delivered. */
  @Nullable Settlement pendingVoid(String sale, String lot) {
    return pendingSettlements.hasCloseOf(sale, lot) ? voidClose(sale, lot) : null;
  }

  private @Nullable Settlement voidClose(String sale, String id) {
    Lot lot = reoffers.find(sale, id);
    if (lot != null && lot.isClosed()) {
      return lot.is(LotStatus.VOID) ? lot.state.getSettlement() : null;
    }
    return kept.of(sale, id).stream()
        .filter(booking -> booking.getOutcome() == LotStatus.VOID)
        .findFirst()
        .orElse(null);
  }
}
