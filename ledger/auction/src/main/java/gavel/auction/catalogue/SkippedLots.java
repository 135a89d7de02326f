package gavel.auction.catalogue;

import gavel.auction.state.Keys;
import gavel.auction.state.LotOrder;
import gavel.auction.state.Problems;
import gavel.auction.state.Records;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.Work;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.LotSpecOrBuilder;
import gavel.protocol.auction.store.LotRecord;
import gavel.protocol.auction.store.Timetable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Keeps a file's lots in order with those that it leaves out. */
final class SkippedLots {
  /** Bounds the look at the lots just after the last row, which count even if out of turn. */
  private static final int MAX_NEAR = 8;

  /** Bounds the look past later lots that have closed, or are out of turn. */
  private static final int MAX_LATER = 64;

  private final WorkingSet workingSet;
  private final Sale sale;
  private final Turns turns;
  private long bytes;

  SkippedLots(WorkingSet workingSet, Sale sale) {
    this.workingSet = workingSet;
    this.sale = sale;
    turns = new Turns(workingSet);
  }

  /** Call for a row that is in its turn, since no lot before it then matters. */
  void startAfter(String id) {
    table().setSearched(id).clearSkipped();
  }

  /**
   * Looks for the last lot in its turn before a row, if that is a new lot without a time. False if
   * this step has read all that it may, and the next must go on.
   */
  boolean searchUpTo(String id, LotSpec row) {
    if (!workingSet.shard.features().weighsCells()
        || !sale.isTimed()
        || sale.state.getLots() == 0
        || row.getEndsAt() != 0
        || !SizeLimits.isId(id)
        || workingSet.findLot(sale, id) != null) {
      return true;
    }
    LotSpec last = entry(table().getLastRow());
    String group = last == null ? "" : last.getClosingGroup();
    walk(table().getSearched(), id, lot -> visit(lot, group));
    return bytes < Work.STEP_BYTES;
  }

  /** Refuses a new lot whose end would be out of order. Call {@link #searchUpTo} first. */
  void check(LotSpec.Builder spec, Problems problems) {
    List<String> earlier = new ArrayList<>();
    if (!table().getLastRow().isEmpty()) {
      walk(
          table().getLastRow(),
          spec.getLot(),
          lot -> earlier.add(lot.getLot()) && earlier.size() < MAX_NEAR);
    }
    if (!table().getSkipped().isEmpty() && !isInEarlierPart(spec)) {
      earlier.addFirst(table().getSkipped());
    }
    for (String id : earlier) {
      LotSpec given = entry(id);
      if (given != null && isLeftOut(id) && turns.planned(sale, given) >= spec.getEndsAt()) {
        problems.require(
            false,
            "ends_at",
            "would not come after that of lot %s; put that lot in the file too, or give a time"
                .formatted(SizeLimits.quote(id)));
        return;
      }
    }
  }

  /**
   * Call for each row of a file that gives a gap. It notes a later lot that the gap has reached,
   * which then needs a row of its own. A file that begins after that lot is meant to pass it.
   *
   * @param laid whether the gap has given the row's lot a new end
   */
  void watchLaterLots(int index, @Nullable LotSpec before, LotSpecOrBuilder spec, boolean laid) {
    Timetable.Builder table = table();
    if (before != null) {
      table.setFormerTurn(turns.planned(sale, before));
    }
    if (laid) {
      table.getLastLaidBuilder().setIndex(index).setLot(spec.getLot()).setAt(spec.getEndsAt());
    }
    if (table.getPassed().equals(spec.getLot())) {
      table.clearPassed();
    }
    long from = Math.max(table.getFormerTurn(), table.getOrigin());
    long reached = table.getLastLaid().getAt();
    // Before format 7 a file of only new lots could run into later ones.
    boolean hasStart =
        table.getFormerTurn() != 0 || (from != 0 && workingSet.shard.features().gatesFiles());
    if (!table.getPassed().isEmpty() || !hasStart || reached <= from) {
      return;
    }
    int[] seen = {0};
    walk(
        spec.getLot(),
        lot -> {
          LotSpec given = isLeftOut(lot.getLot()) ? entry(lot.getLot()) : null;
          long end = given == null ? 0 : turns.planned(sale, given);
          if (end > from && end <= reached) {
            table.setPassed(lot.getLot()).setPassing(table.getLastLaid());
            return false;
          }
          return ++seen[0] < MAX_LATER && (given == null || turns.isOutOfTurn(sale, given));
        });
  }

  /** Call once all rows are staged. */
  void refusePassedLot(Problems problems) {
    Timetable table = sale.state.getImport().getTimetable();
    if (!table.getPassed().isEmpty() && !problems.any()) {
      problems.at(table.getPassing().getIndex(), table.getPassing().getLot());
      problems.require(
          false,
          "ends_at",
          ("would not come before that of lot %s; put that lot and the later ones in the file too,"
                  + " or give a shorter gap, or a time")
              .formatted(SizeLimits.quote(table.getPassed())));
    }
  }

  private boolean visit(LotRecord lot, String group) {
    String id = lot.getLot();
    table().setSearched(id);
    LotSpec given = isLeftOut(id) ? entry(id) : null;
    if (given != null
        && (!turns.isOutOfTurn(sale, turns.withTurn(sale, given)) || isPassedBy(group, given))) {
      table().setSkipped(id);
    }
    bytes += LeftBehind.BYTES_A_LOT + lot.getSerializedSize();
    bytes += given == null ? 0 : given.getSerializedSize();
    return bytes < Work.STEP_BYTES;
  }

  /** Format 5 excused a new lot that joins some with their own times before the sale's first. */
  private boolean isInEarlierPart(LotSpec.Builder spec) {
    if (workingSet.shard.features().refusesDoubtfulRows() || !turns.followsOwnTime(sale)) {
      return false;
    }
    List<String> first = new ArrayList<>();
    walk("", spec.getLot(), lot -> !first.add(lot.getLot()));
    LotSpec given = first.isEmpty() ? null : entry(first.getFirst());
    return given != null
        && !turns.isMovedByHand(sale, turns.withTurn(sale, given))
        && spec.getEndsAt() < turns.planned(sale, given);
  }

  /** Whether this is the last to close, so far, of the lots that the last row's group spans. */
  private boolean isPassedBy(String group, LotSpec given) {
    if (!turns.beginsBefore(sale, group, given.getLot()) || turns.isMovedByHand(sale, given)) {
      return false;
    }
    LotSpec found = entry(table().getSkipped());
    return found == null || turns.planned(sale, given) > turns.planned(sale, found);
  }

  private @Nullable LotSpec entry(String id) {
    return id.isEmpty() ? null : CatalogueEdits.lastGiven(workingSet, sale, id);
  }

  /** Whether goods that are still on offer have no row. They count in their first offer's place. */
  private boolean isLeftOut(String id) {
    var lot = workingSet.peekLot(sale, id);
    if (!lot.state.getReofferOf().isEmpty() || workingSet.findRow(sale, id) != null) {
      return false;
    }
    LotSpec latest = lot.state.getReofferedAs().isEmpty() ? null : turns.latest(sale, id);
    return latest == null ? !lot.isClosed() : !turns.hasEnded(sale, latest.getLot());
  }

  private void walk(String after, String before, Predicate<LotRecord> goesOn) {
    var end = new LotOrder(before);
    walk(after, lot -> new LotOrder(lot.getLot()).compareTo(end) < 0 && goesOn.test(lot));
  }

  private void walk(String after, Predicate<LotRecord> goesOn) {
    workingSet.records.scanAfter(
        Keys.lots(sale.id),
        Keys.lots(sale.id).lot(after),
        (_, value) -> goesOn.test(Records.parse(value, LotRecord.parser())));
  }

  private Timetable.Builder table() {
    return sale.state.getImportBuilder().getTimetableBuilder();
  }
}
