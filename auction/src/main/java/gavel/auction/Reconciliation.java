package gavel.auction;

import gavel.protocol.auction.Adjustment;
import gavel.protocol.auction.Amounts;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Settlement;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/** Brings a restored backup into line with what the accounts system booked after it was taken. */
final class Reconciliation {
  private static final Pattern ADJUSTMENT_SUFFIX = Pattern.compile("_[1-9][0-9]{0,2}");
  private static final Result DONE = Result.getDefaultInstance();

  private final Books books;
  private final Timers timers;
  private final Registry registry;
  private final Settlements settlements;
  private final Outbox outbox;
  private final Installer installer;

  Reconciliation(
      Books books,
      Timers timers,
      Registry registry,
      Settlements settlements,
      Outbox outbox,
      Installer installer) {
    this.books = books;
    this.timers = timers;
    this.registry = registry;
    this.settlements = settlements;
    this.outbox = outbox;
    this.installer = installer;
  }

  Result booked(Settlement booking) {
    Sale sale = books.findSaleToChange(booking.getSale());
    if (sale == null) {
      return Access.noSuchSale(booking.getSale());
    }
    installer.finish(sale);
    Lot lot = books.findLot(sale, booking.getLot());
    if (lot == null) {
      return Code.noSuchLot(booking.getLot());
    }
    if (!hasId(booking, Settlements.id(sale, lot)) || !addsUp(booking)) {
      return Code.INVALID.result("the booking is not a settlement of this lot");
    }
    if (!booking.getAdjusts().isEmpty()) {
      return adjusted(sale, lot, booking);
    }
    if (lot.isClosed()) {
      Settlement known = lot.state.getSettlement();
      return confirm(booking, known.getSequence(), known.getBuyer(), Settlements.amounts(known));
    }
    close(sale, lot, booking);
    return DONE;
  }

  /** A sale that staff had paused before the backup stays so. */
  void reconciled(String id) {
    Sale sale = books.findSaleToChange(id);
    if (sale != null && isFinished(sale) && sale.state.getPausedAt() == books.shard.now()) {
      books.clocks.resume(sale);
      timers.reindex(sale);
    }
  }

  private static boolean isFinished(Sale sale) {
    return !sale.isInstalling()
        && sale.closedLots() > 0
        && sale.closedLots() == sale.state.getLots();
  }

  private void close(Sale sale, Lot lot, Settlement booking) {
    if (booking.getOutcome() == LotStatus.SOLD) {
      lot.state.setPrice(booking.getHammer());
      lot.state.setReserve(Math.min(lot.state.getReserve(), booking.getHammer()));
    }
    settlements.recordClose(sale, lot, recover(sale, booking), event());
    timers.reindex(sale);
  }

  private Result adjusted(Sale sale, Lot lot, Settlement booking) {
    if (!lot.isClosed()) {
      // It overtook the settlement, which is lost. It replaces that charge, so nothing is owed.
      close(sale, lot, booking.toBuilder().setId(booking.getAdjusts()).clearAdjusts().build());
    }
    if (!lot.is(LotStatus.SOLD)) {
      return Code.NOT_SOLD.result("the booking adjusts a lot that is not sold");
    }
    for (Adjustment known : lot.state.getAdjustmentsList()) {
      if (known.getId().equals(booking.getId())) {
        return confirm(booking, known.getSequence(), known.getBuyer(), known.getAmounts());
      }
    }
    // One that a later adjustment has replaced no longer says who owes what.
    if (Settlements.adjustmentNumber(booking.getId()) > Settlements.lastAdjustment(lot)) {
      settlements.recordAdjustment(sale, lot, recover(sale, booking), event());
    }
    return DONE;
  }

  private Result confirm(Settlement booking, long sequence, String buyer, Amounts amounts) {
    if (!booking.getBuyer().equals(buyer) || !Settlements.amounts(booking).equals(amounts)) {
      return Code.BOOKING_DIFFERS.result("the lot closed with another buyer or other amounts");
    }
    outbox.delivered(List.of(sequence));
    return DONE;
  }

  /** The booking as the lot keeps it. With no sequence, it counts as delivered. */
  private Settlement recover(Sale sale, Settlement booking) {
    if (booking.getOutcome() == LotStatus.SOLD) {
      registry.recover(sale, booking.getBuyer(), booking.getPaddle());
    }
    return booking.toBuilder().clearSequence().build();
  }

  private static Event.Builder event() {
    return Event.newBuilder().setReason("recovered from the accounts system after a restore");
  }

  private static boolean hasId(Settlement booking, String id) {
    if (booking.getAdjusts().isEmpty()) {
      return booking.getId().equals(id);
    }
    return booking.getAdjusts().equals(id)
        && booking.getOutcome() == LotStatus.SOLD
        && booking.getId().startsWith(id)
        && ADJUSTMENT_SUFFIX.matcher(booking.getId().substring(id.length())).matches();
  }

  private static boolean addsUp(Settlement booking) {
    long hammer = booking.getHammer();
    return switch (booking.getOutcome()) {
      case SOLD ->
          Limits.isId(booking.getBuyer())
              && Limits.isAmount(hammer)
              && LongStream.of(booking.getPremium(), booking.getTax())
                  .allMatch(line -> line >= 0 && line <= 2 * hammer)
              && booking.getTotal() == hammer + booking.getPremium() + booking.getTax();
      case PASSED, WITHDRAWN, VOID ->
          booking.getBuyer().isEmpty()
              && Settlements.amounts(booking).equals(Amounts.getDefaultInstance());
      case OPEN, UPCOMING, HAMMERED, UNRECOGNIZED -> false;
    };
  }
}
