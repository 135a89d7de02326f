package gavel.auction.catalogue;

import gavel.auction.state.Code;
import gavel.auction.state.FirstLot;
import gavel.auction.state.History;
import gavel.auction.state.ImportRows;
import gavel.auction.state.Lot;
import gavel.auction.state.Problems;
import gavel.auction.state.RunningOrders;
import gavel.auction.state.Sale;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Difference;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.Imported;
import gavel.protocol.auction.PutRunningOrder;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.store.ImportRow.Effect;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Changes to the order in which a live sale's lots are offered. */
public final class RunningOrderEdits {
  private final WorkingSet workingSet;

  public RunningOrderEdits(WorkingSet workingSet) {
    this.workingSet = workingSet;
  }

  public Result put(Sale sale, Command command) {
    PutRunningOrder put = command.getPutRunningOrder();
    if (sale.isTimed()) {
      return Code.NOT_LIVE.result("a timed sale's lots close in the order of their ends");
    }
    if (put.getLotsCount() > RunningOrders.MAX_LOTS) {
      return Code.TOO_LARGE.result("a running order may name " + RunningOrders.MAX_LOTS + " lots");
    }
    if (put.hasReplaces() && put.getReplaces() != sale.state.getRunningOrder()) {
      return Code.EDITED_MEANWHILE.result(
          "the running order has been changed since; nothing was saved");
    }
    Problems problems = check(sale, put.getLotsList());
    if (problems.any()) {
      return problems.refusal();
    }
    List<String> before = RunningOrders.of(workingSet.records, sale);
    if (!put.getDryRun() && !before.equals(put.getLotsList())) {
      replace(sale, put.getLotsList(), command);
    }
    return Result.newBuilder()
        .setImported(count(before, put.getLotsList()).setDryRun(put.getDryRun()))
        .build();
  }

  /** Follows a draft's lot to its new id, or with none, leaves it out. */
  void rename(Sale sale, String from, String to, Command command) {
    List<String> lots = RunningOrders.of(workingSet.records, sale);
    if (lots.contains(from)) {
      var renamed = lots.stream().map(id -> id.equals(from) ? to : id).filter(id -> !id.isEmpty());
      replace(sale, renamed.toList(), command);
    }
  }

  private Problems check(Sale sale, List<String> lots) {
    var problems = new Problems();
    Set<String> goods = new HashSet<>();
    for (int i = 0; i < lots.size(); i++) {
      problems.at(i, lots.get(i));
      Lot lot = workingSet.findLot(sale, lots.get(i));
      problems.require(lot != null, "lot", "is not in the sale");
      problems.require(
          lot == null || goods.add(FirstLot.latest(workingSet, sale, lot).id()),
          "lot",
          "is listed twice");
    }
    return problems;
  }

  private void replace(Sale sale, List<String> lots, Command command) {
    RunningOrders.save(workingSet, sale, lots);
    workingSet.history.add(
        sale,
        History.byStaff(Event.Type.SALE_CHANGED, command)
            .setDifference(Difference.newBuilder().addOnlyNamed("running_order")));
    FirstLot.reordered(workingSet, sale);
  }

  private static Imported.Builder count(List<String> before, List<String> after) {
    Set<String> listed = new HashSet<>(before);
    var counts = Imported.newBuilder();
    for (int i = 0; i < after.size(); i++) {
      boolean stays = i < before.size() && before.get(i).equals(after.get(i));
      Effect change = listed.contains(after.get(i)) ? Effect.UPDATE : Effect.CREATE;
      ImportRows.count(stays ? Effect.NONE : change, counts);
    }
    return counts;
  }
}
