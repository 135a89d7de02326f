package gavel.auction;

import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.Result;
import org.jspecify.annotations.Nullable;

/** What staff do to an open lot where a room would undo something. */
final class Corrections {
  private static final long REOFFER_MS = 120_000;

  private final Books books;
  private final Bidding bidding;
  private final Catalogue catalogue;
  private final Settlements settlements;
  private final Views views;

  Corrections(
      Books books, Bidding bidding, Catalogue catalogue, Settlements settlements, Views views) {
    this.books = books;
    this.bidding = bidding;
    this.catalogue = catalogue;
    this.settlements = settlements;
    this.views = views;
  }

  Result withdraw(Sale sale, Lot lot, Command command) {
    var refusal = check(sale, lot, command.getWithdraw().getVersion());
    if (refusal != null) {
      return Code.result(refusal);
    }
    settlements.close(sale, lot, LotStatus.WITHDRAWN, History.byStaff(Event.Type.CLOSED, command));
    FirstLot.passWithdrawn(books, sale);
    return views.forStaff(sale, lot);
  }

  Result reoffer(Sale sale, Lot lot, Command command) {
    var refusal = check(sale, lot, command.getReoffer().getVersion());
    if (refusal != null) {
      return Code.result(refusal);
    }
    LotSpec spec = newSpec(sale, lot, command.getReoffer());
    var problems = new Problems();
    long clock = command.getReoffer().getEndsAt() == 0 ? clock(sale) : books.shard.now();
    catalogue.checkNew(sale, spec, clock, problems);
    if (books.findLot(sale, spec.getLot()) != null) {
      problems.conflict(Code.LOT_EXISTS, "new_lot", "is already in the sale");
    }
    if (problems.any()) {
      return problems.refusal();
    }
    var record = Lot.blank(sale).setReofferOf(lot.id());
    if (!sale.isTimed() && !lot.is(LotStatus.UPCOMING)) {
      record.setStatus(LotStatus.OPEN);
      sale.setCurrentLot(spec.getLot());
    }
    lot.state.setReofferedAs(spec.getLot());
    settlements.close(sale, lot, LotStatus.VOID, History.byStaff(Event.Type.CLOSED, command));
    return views.forStaff(sale, catalogue.create(sale, spec, command, record));
  }

  Result lowerReserve(Sale sale, Lot lot, Command command) {
    long reserve = command.getLowerReserve().getReserve();
    if (reserve != 0 && !Limits.isAmount(reserve)) {
      return Code.INVALID.result("reserve " + Limits.AMOUNT_RULE + ", or 0 for none");
    }
    var refusal = check(sale, lot, 0);
    if (refusal != null) {
      return Code.result(refusal);
    }
    if (reserve > lot.state.getReserve()) {
      return Code.RESERVE_RAISED.result("a reserve may be lowered, never raised");
    }
    if (reserve < lot.state.getReserve()) {
      boolean met = lot.reserveMet();
      lot.state.setReserve(reserve);
      bidding.meetReserve(sale, lot);
      if (lot.state.getClerkAsk() <= lot.state.getPrice()) {
        lot.state.clearClerkAsk();
      }
      if (lot.reserveMet() != met) {
        lot.newVersion();
      }
      books.history.add(
          sale, lot, History.byStaff(Event.Type.RESERVE_LOWERED, command).setAmount(reserve));
    }
    return views.forStaff(sale, lot);
  }

  private Refusal.@Nullable Builder check(Sale sale, Lot lot, long seen) {
    var over = bidding.checkNotOver(sale, lot);
    return over != null || seen == 0 ? over : Clerk.checkVersion(seen, books.shard.version(lot));
  }

  /** The time on the lots' clocks, which a pause stops until the resume gives it all back. */
  private long clock(Sale sale) {
    return sale.isPaused() && books.shard.rules().correctsByPausedClock()
        ? sale.state.getPausedAt()
        : books.shard.now();
  }

  private LotSpec newSpec(Sale sale, Lot lot, Reoffer reoffer) {
    var spec = views.spec(sale, lot).setEndsAt(reoffer.getEndsAt());
    spec.setLot(reoffer.getNewLot().isEmpty() ? Reoffers.usualId(lot.id()) : reoffer.getNewLot());
    if (reoffer.getOpening() != 0) {
      spec.setOpening(reoffer.getOpening());
    }
    if (sale.isTimed() && reoffer.getEndsAt() == 0) {
      spec.setEndsAt(Math.max(lot.state.getEndsAt(), clock(sale) + REOFFER_MS));
    }
    return spec.build();
  }
}
