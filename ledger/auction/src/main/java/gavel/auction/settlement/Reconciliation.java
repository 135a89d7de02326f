package gavel.auction.settlement;

import gavel.auction.bidders.Registry;
import gavel.auction.state.Access;
import gavel.auction.state.ChargeLines;
import gavel.auction.state.Code;
import gavel.auction.state.Installation;
import gavel.auction.state.Lot;
import gavel.auction.state.Sale;
import gavel.auction.state.Shard;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.Timers;
import gavel.auction.state.WorkingSet;
import gavel.protocol.Outcomes;
import gavel.protocol.auction.Actor.Role;
import gavel.protocol.auction.Amounts;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.Settlement;
import gavel.protocol.auction.SettlementView;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Brings a shard that has lost history into line with what the accounts system booked meanwhile.
 */
public final class Reconciliation {
  public static final Result AWAITING_BOOKS =
      Code.RECOVERING.result(
          "the sale is held until an operator has finished a recovery; retry with the same key");

  private static final Pattern ADJUSTMENT_SUFFIX =
      Pattern.compile("(_[1-9][0-9]{0,6})?_[1-9][0-9]{0,2}");

  private final WorkingSet workingSet;
  private final Shard shard;
  private final Timers timers;
  private final PendingSettlements pendingSettlements;
  private final KeptBookings kept;
  private final Reoffers reoffers;
  private final Withdrawals withdrawals;
  final BookedLots lots;

  public Reconciliation(
      WorkingSet workingSet,
      Timers timers,
      Registry registry,
      Settlements settlements,
      PendingSettlements pendingSettlements) {
    this.workingSet = workingSet;
    this.shard = workingSet.shard;
    this.timers = timers;
    this.pendingSettlements = pendingSettlements;
    kept = new KeptBookings(workingSet);
    reoffers = new Reoffers(workingSet);
    withdrawals = new Withdrawals(workingSet, timers, settlements);
    lots = new BookedLots(workingSet, timers, registry, settlements, pendingSettlements);
  }

  /** Refuses a client's command that could contradict the books. The refusal is not recorded. */
  public @Nullable Result check(Command command) {
    if (command.hasBid()) {
      // While the books are awaited, every sale is paused.
      return null;
    }
    if (shard.awaitsBooksOf(command.getActor().getHouse())) {
      return AWAITING_BOOKS;
    }
    boolean makesLots =
        command.hasPutLot() || command.hasPutLots() || command.getImportStep().hasLots();
    Settlement booking = command.hasPutSale() || makesLots ? kept.any(command.getSale()) : null;
    if (booking == null || !Access.hasRole(command.getActor(), Role.ADMIN)) {
      return null;
    }
    Sale sale = workingSet.findSale(command.getSale());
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

  public Result booked(Settlement booking, Installation installation) {
    Sale sale = workingSet.findSaleToChange(booking.getSale());
    if (sale == null) {
      return shard.features().defersToBooks()
          ? keep(booking)
          : Access.noSuchSale(booking.getSale());
    }
    if (shard.features().defersToBooks() && !booking.getHouse().equals(sale.record().getHouse())) {
      return Code.SALE_ID_TAKEN.result("another house has a sale with this id");
    }
    installation.finish(sale);
    Lot lot = workingSet.findLot(sale, booking.getLot());
    if (lot == null) {
      return shard.features().defersToBooks() ? keep(booking) : Code.noSuchLot(booking.getLot());
    }
    return isSound(booking) ? lots.apply(sale, lot, booking) : unsound();
  }

  /** A lot that was booked before it was lost closes as soon as it is created again. */
  public void created(Sale sale, Lot lot) {
    kept.take(sale, lot).forEach(booking -> lots.apply(sale, lot, booking));
    // Whichever of a lost void and its re-offer is entered first.
    if (shard.features().guessesReoffers() && lot.is(LotStatus.VOID)) {
      lot.state.setReofferLost(true);
    }
  }

  /** A sale that staff had paused before the history was lost stays so. */
  public void reconciled(String id) {
    Sale sale = workingSet.findSaleToChangeClocks(id);
    long pausedAt = shard.features().datesRecoveries() ? shard.pausedAllAt(id) : shard.now();
    if (sale != null
        && sale.isPaused()
        && isFinished(sale)
        && sale.state.getPausedAt() == pausedAt) {
      workingSet.clocks.resume(sale);
      timers.reindex(sale);
    }
  }

  private Result keep(Settlement booking) {
    if (!SizeLimits.isId(booking.getSale())
        || !SizeLimits.isId(booking.getLot())
        || !isSound(booking)) {
      return unsound();
    }
    if (shard.features().followsLostLots()) {
      for (Settlement known : kept.of(booking.getSale(), booking.getLot())) {
        if (known.getId().equals(booking.getId()) && lots.differsInBody(known, booking)) {
          return pendingSettlements.hasKeptCopy(known.getId())
              ? overruleKept(known, booking)
              : BookedLots.differs();
        }
      }
    }
    kept.keep(booking);
    return Code.NO_SUCH_LOT.result("it was lost; if it is entered again, it closes as booked");
  }

  /** A kept booking that is being sent again gives way, with the adjustments that follow it. */
  private Result overruleKept(Settlement known, Settlement booking) {
    String last = reoffers.chain(known.getSale(), known.getLot()).getLast();
    withdrawals.forgetKept(known.getSale(), known.getLot(), PendingSettlements.told(known));
    kept.keep(booking);
    if (booking.getOutcome() != LotStatus.VOID && !last.equals(known.getLot())) {
      lots.withdrawReoffer(known.getSale(), last);
    }
    var view = SettlementView.newBuilder().setSettlement(known).setBuyer(known.getBuyer());
    return Result.newBuilder().setSettlement(view).build();
  }

  private boolean isSound(Settlement booking) {
    return hasId(booking, SettlementIds.of(booking.getSale(), booking.getLot())) && addsUp(booking);
  }

  private static Result unsound() {
    return Code.INVALID.result("the booking is not a settlement of this lot");
  }

  private static boolean isFinished(Sale sale) {
    return !sale.isInstalling()
        && sale.closedLots() > 0
        && sale.closedLots() == sale.state.getLots();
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

  private boolean addsUp(Settlement booking) {
    long hammer = booking.getHammer();
    long most = shard.features().itemisesCharges() ? ChargeLines.mostFor(hammer) : 2 * hammer;
    return switch (Outcomes.isCancellation(booking) ? LotStatus.PASSED : booking.getOutcome()) {
      case SOLD ->
          SizeLimits.isId(booking.getBuyer())
              && SizeLimits.isAmount(hammer)
              && SizeLimits.isQuantity(booking.getQuantity())
              && LongStream.of(booking.getPremium(), booking.getTax())
                  .allMatch(line -> line >= 0 && line <= most)
              && ChargeLines.addUp(Settlements.amounts(booking))
              && booking.getTotal() == hammer + booking.getPremium() + booking.getTax();
      case PASSED, WITHDRAWN, VOID ->
          booking.getBuyer().isEmpty()
              && Settlements.amounts(booking).equals(Amounts.getDefaultInstance());
      case OPEN, UPCOMING, HAMMERED, UNRECOGNIZED -> false;
    };
  }
}
