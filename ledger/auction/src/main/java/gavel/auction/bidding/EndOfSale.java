package gavel.auction.bidding;

import gavel.auction.settlement.Settlements;
import gavel.auction.state.Code;
import gavel.auction.state.History;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Records;
import gavel.auction.state.Sale;
import gavel.auction.state.SaleViews;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.store.LotRecord;
import gavel.protocol.auction.store.SaleState;
import java.util.ArrayList;
import java.util.List;

/**
 * Passes the lots of a live sale that were never offered. All of them refuse bids from the command
 * on. A long catalogue then closes a part in each entry, as the sale's timer.
 */
public final class EndOfSale {
  private static final int LOTS_A_STEP = 500;

  private final WorkingSet workingSet;
  private final Settlements settlements;

  public EndOfSale(WorkingSet workingSet, Settlements settlements) {
    this.workingSet = workingSet;
    this.settlements = settlements;
  }

  public Result begin(Sale sale, Command command) {
    if (sale.isTimed()) {
      return Code.NOT_LIVE.result("a timed sale ends by the clock");
    }
    sale.state
        .getEndingBuilder()
        .setAt(workingSet.shard.now())
        .setActor(command.getActor())
        .setKey(command.getKey());
    workingSet.history.add(sale, History.byStaff(Event.Type.SALE_ENDED, command));
    // Lots that this entry has made are not yet in the store.
    pass(sale, sale.changedLots.stream().map(Lot::id).toList());
    advance(sale);
    return Result.newBuilder().setSale(SaleViews.of(workingSet.shard, sale)).build();
  }

  /** Takes the next step, if the sale is being ended, and returns whether it did. */
  public boolean advance(Sale sale) {
    if (!sale.isBeingEnded()) {
      return false;
    }
    List<String> ids = new ArrayList<>();
    workingSet.records.scanAfter(
        Keys.lots(sale.id),
        Keys.lots(sale.id).lot(sale.state.getEnding().getThrough()),
        (_, record) ->
            ids.add(Records.parse(record, LotRecord.parser()).getLot())
                && ids.size() < LOTS_A_STEP);
    pass(sale, ids);
    if (ids.size() < LOTS_A_STEP) {
      sale.state.clearEnding();
    } else {
      sale.state.getEndingBuilder().setThrough(ids.getLast());
    }
    return true;
  }

  private void pass(Sale sale, List<String> ids) {
    SaleState.Ending ending = sale.state.getEnding();
    Command origin =
        Command.newBuilder().setActor(ending.getActor()).setKey(ending.getKey()).build();
    for (String id : ids) {
      Lot lot = workingSet.findLot(sale, id);
      if (lot != null && lot.is(LotStatus.UPCOMING)) {
        settlements.close(
            sale,
            lot,
            LotStatus.PASSED,
            History.byStaff(Event.Type.CLOSED, origin).setCode("sale_ended"));
      }
    }
  }
}
