package gavel.auction.catalogue;

import gavel.auction.state.Code;
import gavel.auction.state.FirstLot;
import gavel.auction.state.History;
import gavel.auction.state.ImportRows;
import gavel.auction.state.Keys;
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
import java.util.ArrayList;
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
    var gate = new FileGate(workingSet, sale, command);
    var problems = new Problems();
    List<String> given = resolve(sale, put.getLotsList(), gate, problems);
    List<String> before = RunningOrders.of(workingSet.records, sale);
    Keys cells = Keys.orderCells(sale.id);
    problems.at(0, "");
    boolean applies =
        !command.hasFile() || gate.admitsWhole(cells, "the running order", given, before, problems);
    Result refusal = gate.refusal(problems);
    if (refusal != null) {
      return refusal;
    }
    if (!put.getDryRun()) {
      if (applies && !before.equals(given)) {
        replace(sale, given, command);
      }
      if (command.hasFile()) {
        gate.keepCells();
      } else {
        FileGate.noteEdit(workingSet, sale, cells, FileGate.WHOLE);
      }
    }
    Imported.Builder counts = count(applies ? before : given, given);
    return Result.newBuilder()
        .setImported(counts.setKeptEdits(gate.keptEdits()).setDryRun(put.getDryRun()))
        .build();
  }

  /** Follows a draft's lot to its new id, or with none, leaves it out. */
  void rename(Sale sale, String from, String to, Command command) {
    List<String> lots = RunningOrders.of(workingSet.records, sale);
    if (lots.contains(from)) {
      var renamed = lots.stream().map(id -> id.equals(from) ? to : id).filter(id -> !id.isEmpty());
      replace(sale, renamed.toList(), command);
      FileGate.noteEdit(workingSet, sale, Keys.orderCells(sale.id));
    }
  }

  private List<String> resolve(Sale sale, List<String> lots, FileGate gate, Problems problems) {
    List<String> ids = new ArrayList<>();
    Set<String> goods = new HashSet<>();
    for (int i = 0; i < lots.size(); i++) {
      problems.at(i, lots.get(i));
      Lot lot = gate.lot(lots.get(i), problems);
      if (lot != null) {
        ids.add(lot.id());
        problems.require(
            goods.add(FirstLot.latest(workingSet, sale, lot).id()), "lot", "is listed twice");
      }
    }
    return ids;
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
