package gavel.auction;

import gavel.protocol.auction.Actor.Role;
import gavel.protocol.auction.Adjustment;
import gavel.protocol.auction.Amounts;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.Settlement;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Brings a shard that has lost history into line with what the accounts system booked meanwhile.
 */
final class Reconciliation {
  static final Result AWAITING_BOOKS =
      Code.RECOVERING.result(
          "the sale is held until an operator has finished a recovery; retry with the same key");

  private static final Pattern ADJUSTMENT_SUFFIX =
      Pattern.compile("(_[1-9][0-9]{0,6})?_[1-9][0-9]{0,2}");
  private static final Result DONE = Result.getDefaultInstance();

  private final Books books;
  private final Shard shard;
  private final Timers timers;
  private final Registry registry;
  private final Settlements settlements;
  private final Outbox outbox;
  private final KeptBookings kept;

  Reconciliation(
      Books books, Timers timers, Registry registry, Settlements settlements, Outbox outbox) {
    this.books = books;
    this.shard = books.shard;
    this.timers = timers;
    this.registry = registry;
    this.settlements = settlements;
    this.outbox = outbox;
    kept = new KeptBookings(books);
  }

  /** Refuses a client's command that could contradict the books. The refusal is not recorded. */
  @Nullable Result check(Command command) {
    if (command.hasBid()) {
      // While the books are awaited, every sale is paused.
      return null;
    }
    if (shard.state.getAwaitsBooks()) {
      return AWAITING_BOOKS;
    }
    boolean makesLots =
        command.hasPutLot() || command.hasPutLots() || command.getImportStep().hasLots();
    Settlement booking = command.hasPutSale() || makesLots ? kept.any(command.getSale()) : null;
    if (booking == null || !Access.hasRole(command.getActor(), Role.ADMIN)) {
      return null;
    }
    Sale sale = books.findSale(command.getSale());
    if (!booking.getHouse().equals(command.getActor().getHouse())) {
      return sale == null && command.hasPutSale()
          ? Code.SALE_ID_TAKEN.result("another house has a sale with this id")
          : null;
    }
    SaleTerms terms = makesLots && sale != null ? sale.terms() : command.getPutSale();
    return (makesLots && sale == null) || terms.getCurrency().equals(booking.getCurrency())
        ? null
        : Code.TERMS_FIXED.result(
            "lots of this sale have been booked in %s, so that must be its currency"
                .formatted(booking.getCurrency()));
  }

  Result booked(Settlement booking, Installer installer) {
    Sale sale = books.findSaleToChange(booking.getSale());
    if (sale == null) {
      return shard.hasThirdRules() ? keep(booking) : Access.noSuchSale(booking.getSale());
    }
    if (shard.hasThirdRules() && !booking.getHouse().equals(sale.record().getHouse())) {
      return Code.SALE_ID_TAKEN.result("another house has a sale with this id");
    }
    installer.finish(sale);
    Lot lot = books.findLot(sale, booking.getLot());
    if (lot == null) {
      return shard.hasThirdRules() ? keep(booking) : Code.noSuchLot(booking.getLot());
    }
    return isSound(booking) ? apply(sale, lot, booking) : unsound();
  }

  /** A lot that was booked before it was lost closes as soon as it is created again. */
  void created(Sale sale, Lot lot) {
    kept.take(sale, lot).forEach(booking -> apply(sale, lot, booking));
  }

  /** A sale that staff had paused before the history was lost stays so. */
  void reconciled(String id) {
    Sale sale = books.findSaleToChange(id);
    long pausedAt = shard.hasThirdRules() ? shard.pausedAllAt() : shard.now();
    if (sale != null
        && sale.isPaused()
        && isFinished(sale)
        && sale.state.getPausedAt() == pausedAt) {
      books.clocks.resume(sale);
      timers.reindex(sale);
    }
  }

  private Result keep(Settlement booking) {
    if (!Limits.isId(booking.getSale()) || !Limits.isId(booking.getLot()) || !isSound(booking)) {
      return unsound();
    }
    kept.keep(booking);
    return Code.NO_SUCH_LOT.result("it was lost; if it is entered again, it closes as booked");
  }

  private Result apply(Sale sale, Lot lot, Settlement booking) {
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

  private static boolean isSound(Settlement booking) {
    return hasId(booking, Settlements.id(booking.getSale(), booking.getLot())) && addsUp(booking);
  }

  private static Result unsound() {
    return Code.INVALID.result("the booking is not a settlement of this lot");
  }

  /** The history shows it at the booking's time, unless that would be before a recorded event. */
  private void record(Settlement booking, Runnable change) {
    long at = shard.hasThirdRules() ? Math.max(shard.now(), booking.getClosedAt()) : shard.now();
    shard.asOf(
        at,
        () -> {
          change.run();
          return DONE;
        });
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
    record(booking, () -> settlements.recordClose(sale, lot, recover(sale, booking), event()));
    timers.reindex(sale);
  }

  private Result adjusted(Sale sale, Lot lot, Settlement booking) {
    if (!lot.isClosed()) {
      // It overtook the settlement, which is lost. It replaces that charge, so nothing is owed.
      var standIn = booking.toBuilder().setId(booking.getAdjusts()).clearAdjusts().clearSequence();
      close(sale, lot, standIn.build());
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
    if (Settlements.adjustmentRank(booking.getId()) > Settlements.lastAdjustment(lot)) {
      record(
          booking, () -> settlements.recordAdjustment(sale, lot, recover(sale, booking), event()));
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
    long told = shard.hasThirdRules() ? booking.getSequence() : 0;
    return booking.toBuilder().clearSequence().setPublicSequence(told).build();
  }

  private Event.Builder event() {
    String after = shard.state.getAwaitsBooks() ? "a vouch" : "a restore";
    return Event.newBuilder().setReason("recovered from the accounts system after " + after);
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
