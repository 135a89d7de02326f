package gavel.auction.catalogue;

import gavel.auction.settlement.Reoffers;
import gavel.auction.state.Code;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Problems;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.CatalogueFile;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.OnEdits;
import gavel.protocol.auction.store.FileCells;
import gavel.protocol.auction.store.ImportRow;
import gavel.protocol.auction.store.Timetable;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a timed sale's lots stand in its timetable. A group shares one turn. A withdrawn or void
 * lot keeps a turn, which files move though its entry is fixed. Its re-offers share that turn: each
 * move is recorded once, with the latest of them.
 */
public final class Turns {
  /** Bounds the look at a re-offer's earlier offerings. */
  private static final int MAX_EARLIER = 8;

  /** How far a turn lies after its lot's entry, and the sale's shift when a file last moved it. */
  private record Delay(long millis, long shiftThen) {}

  private final WorkingSet workingSet;

  public Turns(WorkingSet workingSet) {
    this.workingSet = workingSet;
  }

  /** A lot's end with the pauses and gaps since it was given, but without its extensions. */
  long planned(Sale sale, LotSpec given) {
    long moved = movedEnd(sale, given.getLot());
    return moved != 0 ? moved : shifted(sale, given);
  }

  private long shifted(Sale sale, LotSpec given) {
    if (!workingSet.shard.features().shiftsTimetables() || sale.state.getShift() == 0) {
      return given.getEndsAt();
    }
    Lot lot = workingSet.lot(sale, given.getLot());
    long shifted = given.getEndsAt() + sale.state.getShift() - lot.state.getShiftWhenGiven();
    // A closed lot's end stays behind, but its turn moves with the others.
    return lot.isClosed() && lot.state.hasShiftWhenGiven()
        ? shifted
        : Math.min(shifted, lot.state.getEndsAt());
  }

  /** When a lot that was taken out would now end, if files have moved its turn. Otherwise 0. */
  public long movedEnd(Sale sale, String id) {
    Delay delay = delay(sale, id);
    LotSpec given = delay.millis == 0 ? null : entry(sale, id);
    return given == null ? 0 : shifted(sale, given) + delay.millis;
  }

  /** Whether staff have taken the lot out of the sale, so that only its turn can move. */
  boolean isTakenOut(Sale sale, String id) {
    if (!workingSet.shard.features().weighsCells() || !sale.isTimed()) {
      return false;
    }
    Lot lot = workingSet.peekLot(sale, id);
    return lot.is(LotStatus.WITHDRAWN) || lot.is(LotStatus.VOID);
  }

  /** An entry, with the turn that files have given its lot since it was taken out. */
  LotSpec withTurn(Sale sale, LotSpec given) {
    Delay delay = delay(sale, given.getLot());
    if (delay.millis == 0) {
      return given;
    }
    long shiftSince = sale.state.getShift() - delay.shiftThen;
    return given.toBuilder().setEndsAt(shifted(sale, given) + delay.millis - shiftSince).build();
  }

  /** The entry of the latest offering of a lot's goods. */
  @Nullable LotSpec latest(Sale sale, String id) {
    return entry(sale, new Reoffers(workingSet).chain(sale.id, id).getLast());
  }

  /** Whether a lot's end may be out of order, so that no new lot's turn should be read from it. */
  boolean isOutOfTurn(Sale sale, LotSpec given) {
    Cells cells = cells(sale, given.getLot());
    Long end = cells.last(LotSpec.ENDS_AT_FIELD_NUMBER);
    return cells.record().getOutOfTurn()
        || (end == null ? !given.getClosingGroup().isEmpty() : end != given.getEndsAt());
  }

  /**
   * Whether this end would undo one that staff gave the lot, or is one that they gave another of
   * its group.
   */
  boolean crossesMovedEnd(Sale sale, LotSpec given, long end) {
    return isMovedByHand(sale, given)
        || workingSet.groups.places(sale, given.getClosingGroup()).stream()
            .map(id -> entry(sale, id))
            .anyMatch(
                other ->
                    other != null && planned(sale, other) == end && isMovedByHand(sale, other));
  }

  /** For format 5: whether the file's last row is for a lot whose time some row gave. */
  boolean followsOwnTime(Sale sale) {
    String last = sale.state.getImportOrBuilder().getTimetable().getLastRow();
    if (last.isEmpty() || sale.state.getLots() == 0) {
      return false;
    }
    ImportRow staged = workingSet.findRow(sale, last);
    return (staged != null && staged.hasCells())
        ? staged.getCells().getOwnTime()
        : cells(sale, last).record().getOwnTime();
  }

  /** Whether a group has a lot whose number comes before this one. */
  boolean beginsBefore(Sale sale, String group, String id) {
    byte[] key = Keys.lots(sale.id).lot(id).bytes();
    return workingSet.groups.places(sale, group).stream()
        .anyMatch(other -> Arrays.compareUnsigned(Keys.lots(sale.id).lot(other).bytes(), key) < 0);
  }

  boolean isMovedByHand(Sale sale, LotSpec given) {
    Long end = cells(sale, given.getLot()).last(LotSpec.ENDS_AT_FIELD_NUMBER);
    return end != null && end != given.getEndsAt();
  }

  private Cells cells(Sale sale, String id) {
    return new Cells(workingSet.records, Keys.lotCells(sale.id, id), OnEdits.REFUSE_FILE);
  }

  /** Records a move in the cells of the latest offering. */
  void putOff(Sale sale, String latest, FileCells.Builder cells, long millis) {
    cells.setPutOffMs(cells.getPutOffMs() + millis).setShiftAtTurn(sale.state.getShift());
    if (hasEnded(sale, latest)) {
      cells.setPutOffSinceEndMs(cells.getPutOffSinceEndMs() + millis);
    }
  }

  boolean hasEnded(Sale sale, String id) {
    return workingSet.peekLot(sale, id).isOver(sale, workingSet.shard.now());
  }

  /**
   * Gives a row the end of its group, and returns whether it did. Lots that staff have left in one
   * group with different ends keep those, unless a gap lays the sale out afresh and can join them.
   */
  boolean joinGroup(
      Sale sale,
      CatalogueFile file,
      @Nullable LotSpec before,
      LotSpec.Builder spec,
      Problems problems) {
    Timetable table = sale.state.getImport().getTimetable();
    boolean member = before != null && before.getClosingGroup().equals(spec.getClosingGroup());
    boolean afresh = file.hasGapMs() || (file.hasFirstClose() && !table.getBegun());
    List<String> others =
        workingSet.groups.places(sale, spec.getClosingGroup()).stream()
            .filter(id -> !id.equals(spec.getLot()))
            .toList();
    for (String id : others) {
      ImportRow staged = workingSet.findRow(sale, id);
      LotSpec given = entry(sale, id);
      boolean leaves =
          staged != null
              && staged.hasLot()
              && !staged.getLot().getClosingGroup().equals(spec.getClosingGroup());
      boolean placed = staged != null || hasRowOfFirstOffer(sale, id);
      if (leaves || (!placed && (member || afresh || given == null))) {
        continue;
      }
      long was = given == null ? 0 : planned(sale, given);
      long end = placed ? was : was + table.getShift();
      if (staged != null
          && staged.hasLot()
          && (given == null || staged.getLot().getEndsAt() != given.getEndsAt())) {
        end = staged.getLot().getEndsAt();
      }
      if (before != null
          && member
          && was != planned(sale, before)
          && (!file.hasGapMs() || (!sale.isDraft() && end < planned(sale, before)))) {
        continue;
      }
      spec.setEndsAt(before == null ? end : shared(sale, before, id, end, problems));
      return true;
    }
    return false;
  }

  /** A re-offer has no row of its own if that of the lot which it replaces leaves it in place. */
  private boolean hasRowOfFirstOffer(Sale sale, String id) {
    Lot lot = workingSet.findLot(sale, id);
    for (int i = 0; i < MAX_EARLIER && lot != null && !lot.state.getReofferOf().isEmpty(); i++) {
      if (workingSet.findRow(sale, lot.state.getReofferOf()) != null) {
        return true;
      }
      lot = workingSet.findLot(sale, lot.state.getReofferOf());
    }
    return false;
  }

  private long shared(Sale sale, LotSpec before, String other, long end, Problems problems) {
    long planned = planned(sale, before);
    if (end < planned && !sale.isDraft() && !workingSet.peekLot(sale, before.getLot()).isClosed()) {
      problems.conflict(
          Code.LOT_CONFLICT,
          "closing_group",
          "would have it end earlier, with lot %s; give the group's lots one time under Ends At"
              .formatted(SizeLimits.quote(other)));
      return before.getEndsAt();
    }
    return end == planned ? before.getEndsAt() : end;
  }

  private Delay delay(Sale sale, String id) {
    long millis = 0;
    long shiftThen = 0;
    if (isTakenOut(sale, id)) {
      for (String offering : new Reoffers(workingSet).chain(sale.id, id).reversed()) {
        var cells = workingSet.records.find(Keys.lotCells(sale.id, offering), FileCells.parser());
        if (cells != null) {
          millis += offering.equals(id) ? cells.getPutOffSinceEndMs() : cells.getPutOffMs();
          shiftThen = Math.max(shiftThen, cells.getShiftAtTurn());
        }
        if (offering.equals(id)) {
          break;
        }
      }
    }
    return new Delay(millis, shiftThen);
  }

  private @Nullable LotSpec entry(Sale sale, String id) {
    return CatalogueEdits.lastGiven(workingSet, sale, id);
  }
}
