package gavel.auction.catalogue;

import gavel.auction.state.Keys;
import gavel.auction.state.Problems;
import gavel.auction.state.Records;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.Work;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.store.LotRecord;
import gavel.protocol.auction.store.Timetable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Keeps a new lot from closing before an earlier one that its file leaves out. */
final class SkippedLots {
  /** Bounds the look at the lots just after the last row, which count even if out of turn. */
  private static final int MAX_NEAR = 8;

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

  /** Whether a new lot joins some that files have given times before the sale's first lot. */
  private boolean isInEarlierPart(LotSpec.Builder spec) {
    if (!turns.followsOwnTime(sale)) {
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
    byte[] end = Keys.lots(sale.id).lot(before).bytes();
    workingSet.records.scanAfter(
        Keys.lots(sale.id),
        Keys.lots(sale.id).lot(after),
        (key, value) ->
            Arrays.compareUnsigned(key, end) < 0
                && goesOn.test(Records.parse(value, LotRecord.parser())));
  }

  private Timetable.Builder table() {
    return sale.state.getImportBuilder().getTimetableBuilder();
  }
}
