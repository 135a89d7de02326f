package gavel.auction.catalogue;

import gavel.auction.state.Code;
import gavel.auction.state.Description;
import gavel.auction.state.FirstLot;
import gavel.auction.state.History;
import gavel.auction.state.Lot;
import gavel.auction.state.Sale;
import gavel.auction.state.SaleViews;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.Timers;
import gavel.auction.state.WorkingSet;
import gavel.auction.view.Views;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.Result;
import org.jspecify.annotations.Nullable;

/**
 * A sale that only staff can see. Nobody has bid in it, so its lots may yet go or change places.
 */
public final class Drafts {
  private final WorkingSet workingSet;
  private final Timers timers;
  private final CatalogueEdits catalogue;
  private final Views views;

  public Drafts(WorkingSet workingSet, Timers timers, CatalogueEdits catalogue, Views views) {
    this.workingSet = workingSet;
    this.timers = timers;
    this.catalogue = catalogue;
    this.views = views;
  }

  /** Refuses a command that is only for a draft, or only for a published sale. */
  public static @Nullable Result check(Sale sale, Description.Stage needed) {
    return switch (needed) {
      case PUBLISHED ->
          sale.isDraft() ? Code.DRAFT.result("the sale is a draft; publish it first") : null;
      case DRAFT ->
          sale.isDraft()
              ? null
              : Code.NOT_DRAFT.result("the sale has been published; withdraw the lot instead");
      case ANY -> null;
    };
  }

  public Result deleteSale(Sale sale, Command command) {
    if (!sale.isDraft()) {
      return Code.NOT_DRAFT.result("the sale has been published, so it cannot be deleted");
    }
    if (sale.closedLots() > 0 || workingSet.deletions.hasKeptBookings(sale.id)) {
      return Code.CLOSED.result("the accounts system has booked lots of this sale");
    }
    workingSet.deletions.delete(sale, History.byStaff(Event.Type.SALE_DELETED, command));
    return Result.getDefaultInstance();
  }

  public Result delete(Sale sale, Lot lot, Command command) {
    if (lot.isClosed()) {
      return booked();
    }
    remove(sale, lot, command, "");
    new RunningOrderEdits(workingSet).rename(sale, lot.id(), "", command);
    return Result.newBuilder().setSale(SaleViews.of(workingSet.shard, sale)).build();
  }

  public Result renumber(Sale sale, Lot lot, Command command) {
    String id = command.getRenumberLot().getNewLot();
    if (!SizeLimits.isId(id)) {
      return Code.INVALID.result("new_lot " + SizeLimits.ID_RULE);
    }
    if (workingSet.findLot(sale, id) != null) {
      return Code.LOT_EXISTS.result("the sale has a lot " + SizeLimits.quote(id) + " already");
    }
    if (lot.isClosed()) {
      return booked();
    }
    LotSpec spec = views.spec(sale, lot).setLot(id).build();
    var record = Lot.blank(sale);
    new MovedGoods(workingSet, sale).carry(lot, id, record);
    remove(sale, lot, command, workingSet.shard.features().remembersRemovedLots() ? id : "");
    Lot renumbered = catalogue.create(sale, spec, command, record);
    new RunningOrderEdits(workingSet).rename(sale, lot.id(), id, command);
    return views.forStaff(sale, renumbered);
  }

  private void remove(Sale sale, Lot lot, Command command, String renumberedAs) {
    var event = History.byStaff(Event.Type.LOT_DELETED, command).setWithLot(renumberedAs);
    workingSet.history.add(sale, lot, event.clone());
    workingSet.history.add(sale, event.setCode(lot.id()));
    if (sale.isTimed()) {
      timers.unfile(sale, lot);
    }
    new MovedGoods(workingSet, sale).vacate(lot);
    workingSet.deleteLot(sale, lot);
    FirstLot.deleted(workingSet, sale, lot.id());
    timers.reindex(sale);
  }

  /**
   * Only a recovery closes a draft's lot, if the sale was published in the history that was lost.
   */
  private static Result booked() {
    return Code.CLOSED.result("the accounts system has booked this lot");
  }
}
