package gavel.auction.catalogue;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import gavel.auction.state.Code;
import gavel.auction.state.Keys;
import gavel.auction.state.Problems;
import gavel.auction.state.Records;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.AmountBasis;
import gavel.protocol.auction.CatalogueFile;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.OnEdits;
import gavel.protocol.auction.PutLots;
import gavel.protocol.auction.store.FileCells;
import gavel.protocol.auction.store.ImportRow;
import gavel.protocol.auction.store.LotRecord;
import gavel.protocol.auction.store.Timetable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Completes a file's rows from the sale's lots, so that what a file does not say stays. */
final class CatalogueFiles {
  private static final long DEFAULT_GAP_MS = 30_000;
  private static final long SECOND_MS = 1_000;

  /** Bounds the look past lots that are out of turn, as all are where each has its own time. */
  private static final int MAX_LATER = 8;

  private final WorkingSet workingSet;
  private final Turns turns;

  CatalogueFiles(WorkingSet workingSet) {
    this.workingSet = workingSet;
    turns = new Turns(workingSet);
  }

  /** The whole entry that the import's next row gives the lot with this id. */
  LotSpec merge(
      Sale sale,
      PutLots part,
      OtherGoods goods,
      String id,
      LotSpec given,
      ImportRow.Builder row,
      Problems problems) {
    CatalogueFile file = part.getFile();
    LotSpec.Builder spec = given.toBuilder().setLot(id).clearDistinct();
    if (LotDetails.areIn(file)) {
      sale.state.setHasDetails(true);
    }
    LotSpec entry = CatalogueEdits.lastGiven(workingSet, sale, id);
    LotSpec before = entry == null ? null : turns.withTurn(sale, entry);
    OtherGoods.Ruling ruling = goods.judge(before, given);
    LotCells cells =
        workingSet.shard.features().weighsCells() && SizeLimits.isId(id)
            ? new LotCells(workingSet, sale, ruling, part.getLotsList(), given, id, row, problems)
            : null;
    if (cells == null && !file.getAbsentList().contains(LotSpec.RESERVE_FIELD_NUMBER)) {
      spec.setReserve(new ReserveCells(workingSet).merge(sale, before, given.getReserve(), row));
    }
    if (before != null) {
      keepUnsaid(workingSet, ruling.columns(), before, spec, cells);
      if (cells != null && Respellings.hasGuard(before.getConsignor(), spec.getConsignor())) {
        spec.setConsignor(before.getConsignor());
      }
    }
    if (cells != null) {
      cells.weigh(before, spec);
      ruling.object(problems);
      checkPieces(file, spec, problems);
      new Respellings(workingSet).seller(sale, spec.getConsignor(), before, problems);
    }
    if (entry != null) {
      if (workingSet.shard.features().catchesRespellings()) {
        Respellings.consignor(spec.getConsignor(), entry.getConsignor(), problems);
      }
      row.setMergedWith(digest(entry));
    }
    boolean hasOwnEnd = spec.getEndsAt() != 0;
    boolean isFirst = !sale.state.getImportOrBuilder().getTimetable().getBegun();
    if (sale.isTimed()) {
      if (cells == null) {
        schedule(sale, file, row, before, spec, problems);
      } else {
        scheduleAroundEdit(sale, file, row, before, spec, cells, problems);
      }
      if (spec.getEndsAt() == 0) {
        problems.require(false, "ends_at", "is needed for a new lot; give a time or a first close");
        spec.setEndsAt(SizeLimits.MAX_TIME);
      }
    }
    if (cells == null) {
      return spec.build();
    }
    boolean takenOut = before != null && turns.isTakenOut(sale, id);
    if (file.hasGapMs() && sale.isTimed() && workingSet.shard.features().refusesDoubtfulRows()) {
      boolean moves = before == null || spec.getEndsAt() != before.getEndsAt();
      boolean laid = moves && !takenOut && !cells.record().getOutOfTurn();
      new SkippedLots(workingSet, sale).watchLaterLots(row.getIndex(), before, spec, laid);
    }
    if (before != null && sale.isTimed() && movesLater(sale, before, spec.getEndsAt())) {
      new LeftBehind(workingSet, sale).putOff(spec.getEndsAt());
      long later = spec.getEndsAt() - turns.planned(sale, before);
      var lot = workingSet.peekLot(sale, id).state;
      if (lot.getReofferedAs().isEmpty() && (takenOut || !lot.getReofferOf().isEmpty())) {
        turns.putOff(sale, id, cells.record(), later);
      } else if (takenOut) {
        row.setPutsOffMs(later).setGivesTurn(hasOwnEnd || file.hasGapMs());
        if (hasOwnEnd || (isFirst && !file.hasGapMs())) {
          checkReofferInStep(sale, part, before, hasOwnEnd ? spec.getEndsAt() : 0, problems);
        }
      }
    }
    cells.finish(before, spec.build());
    return (entry != null && takenOut ? spec.setEndsAt(entry.getEndsAt()) : spec).build();
  }

  /** The same first close and gap again are like an old cell: they undo no end given by hand. */
  private void scheduleAroundEdit(
      Sale sale,
      CatalogueFile file,
      ImportRow.Builder row,
      @Nullable LotSpec before,
      LotSpec.Builder spec,
      LotCells cells,
      Problems problems) {
    long layout = layout(sale, file, row.getIndex(), before, spec);
    FileCells.Builder record = cells.record();
    if (!workingSet.shard.features().refusesDoubtfulRows()
        && (spec.getEndsAt() == 0
            ? before == null && turns.followsOwnTime(sale)
            : before == null || spec.getEndsAt() != before.getEndsAt())) {
      record.setOwnTime(true);
    }
    if (before == null) {
      record.setOutOfTurn(schedule(sale, file, row, null, spec, problems)).setLayout(layout);
      return;
    }
    boolean oldFirstClose =
        row.getIndex() == 0
            && file.hasFirstClose()
            && !file.hasGapMs()
            && cells.isOutdatedEnd(before, file.getFirstClose());
    CatalogueFile meant =
        oldFirstClose ? file.toBuilder().setFirstClose(before.getEndsAt()).build() : file;
    record.setOutOfTurn(schedule(sale, meant, row, before, spec, problems));
    long end = spec.getEndsAt();
    boolean moves = end != before.getEndsAt();
    boolean regroups = !spec.getClosingGroup().equals(before.getClosingGroup());
    boolean sameLayout = layout != 0 && layout == record.getLayout() && !regroups;
    if (oldFirstClose
        || (file.hasGapMs() && cells.isOutdatedEnd(before, end))
        || (sameLayout && moves && turns.crossesMovedEnd(sale, before, end))) {
      spec.setEndsAt(before.getEndsAt());
      record.setOutOfTurn(true);
      cells.countKept();
    } else if (layout != 0 || moves) {
      record.setLayout(layout);
    }
  }

  /** A mark of the first close and the gap that lay a row out, or 0 if none do. */
  private static long layout(
      Sale sale, CatalogueFile file, int index, @Nullable LotSpec before, LotSpec.Builder spec) {
    Timetable.Builder table = sale.state.getImportBuilder().getTimetableBuilder();
    if (index == 0) {
      table.setOrigin(
          file.hasFirstClose() || before == null ? file.getFirstClose() : before.getEndsAt());
    }
    return file.hasGapMs() && table.getOrigin() != 0 && spec.getEndsAt() == 0
        ? Cells.mark(List.of(table.getOrigin(), file.getGapMs()))
        : 0;
  }

  /**
   * Refuses to reckon from a void lot's turn if its re-offer has left that. Staff may have moved it
   * alone, or with the whole sale.
   */
  private void checkReofferInStep(
      Sale sale, PutLots part, LotSpec before, long ownEnd, Problems problems) {
    LotSpec latest = turns.latest(sale, before.getLot());
    if (latest == null || turns.hasEnded(sale, latest.getLot())) {
      return;
    }
    long end = turns.planned(sale, latest);
    boolean settled =
        ownEnd != 0
            && (ownEnd == end
                || part.getFile().getOnEdits() == OnEdits.REPLACE_EDITS
                || part.getLotsList().stream().anyMatch(it -> it.getLot().equals(latest.getLot())));
    if (end != turns.planned(sale, before) && !settled) {
      problems.conflict(
          Code.LOT_CONFLICT,
          "ends_at",
          "would move lot %s, which offers it again at a time of its own; give the row that id instead"
              .formatted(SizeLimits.quote(latest.getLot())));
    }
  }

  /** The entry for an implied row, if the row {@code of} has put off a lot that has a re-offer. */
  @Nullable LotSpec movedReoffer(
      Sale sale, CatalogueFile file, String id, ImportRow.Builder of, ImportRow.Builder row) {
    long later = of.getPutsOffMs();
    LotSpec latest = later == 0 ? null : turns.latest(sale, id);
    if (latest == null || workingSet.findRow(sale, latest.getLot()) != null) {
      return null;
    }
    long end = turns.planned(sale, latest) + later;
    if (turns.hasEnded(sale, latest.getLot())) {
      end = latest.getEndsAt();
    } else if (of.getGivesTurn()) {
      // Staff may have put it off by hand already.
      LotSpec given = workingSet.records.get(Keys.spec(sale.id, id), LotSpec.parser());
      long turn = turns.planned(sale, given) + later;
      end = turn > turns.planned(sale, latest) ? turn : latest.getEndsAt();
    }
    Keys key = Keys.lotCells(sale.id, latest.getLot());
    var cells = new Cells(workingSet.records, key, file.getOnEdits());
    if (end != latest.getEndsAt()) {
      cells.note(LotSpec.ENDS_AT_FIELD_NUMBER, end, latest.getEndsAt());
    }
    turns.putOff(sale, latest.getLot(), cells.record(), later);
    row.setMergedWith(digest(latest)).setCells(cells.toKeep());
    sale.state.getImportBuilder().setRelists(true);
    return latest.toBuilder().setEndsAt(end).build();
  }

  private boolean movesLater(Sale sale, LotSpec before, long end) {
    return end != before.getEndsAt() && end > turns.planned(sale, before);
  }

  /** Refuses a row whose amounts may count for each piece, and be meant for all, or the reverse. */
  private static void checkPieces(CatalogueFile file, LotSpec.Builder spec, Problems problems) {
    boolean byThePiece = spec.getQuantity() > 1;
    problems.require(
        !(byThePiece && file.getOverlooksQuantities()),
        "quantities",
        "would be left out, though this lot is priced by the piece; map their column to Quantity,"
            + " or skip it");
    problems.require(
        !(byThePiece && file.getBasis() == AmountBasis.WHOLE_LOT),
        "quantity",
        "makes its amounts count for each piece, but the file says that they are for the lot;"
            + " give them for each, and take that out");
    problems.require(
        byThePiece || file.getHasQuantities() || file.getBasis() != AmountBasis.EACH_PIECE,
        "quantities",
        "are not read, but the file says that its amounts are for each; map a column"
            + " to Quantity, or give them for the lot and take that out");
  }

  /** Whether another request has changed the lot since the row was merged with it. */
  boolean isStale(Sale sale, ImportRow row) {
    LotSpec now = CatalogueEdits.lastGiven(workingSet, sale, row.getLot().getLot());
    return now != null
        && !row.getMergedWith().isEmpty()
        && !row.getMergedWith().equals(digest(now));
  }

  /** Puts in a row whatever the lot has that the file has no column for. */
  static void keepUnsaid(
      WorkingSet workingSet,
      CatalogueFile file,
      LotSpec before,
      LotSpec.Builder spec,
      @Nullable LotCells cells) {
    for (FieldDescriptor field : LotSpec.getDescriptor().getFields()) {
      if (file.getAbsentList().contains(field.getNumber())) {
        spec.setField(field, before.getField(field));
      }
    }
    if (!file.getHasQuantities()) {
      spec.setQuantity(before.getQuantity());
    }
    if (!file.getHasCharges()) {
      spec.clearCharges().addAllCharges(before.getChargesList());
    }
    if (!file.getHasClosingGroups()) {
      spec.setClosingGroup(before.getClosingGroup());
    }
    LotDetails.keepUnsaid(file, before, spec, workingSet.shard.features().gatesFiles());
    keepMoreImages(file, before, spec, cells);
  }

  /** Keeps the images for which the file has no columns. An old cell is weighed as it is. */
  private static void keepMoreImages(
      CatalogueFile file, LotSpec before, LotSpec.Builder spec, @Nullable LotCells cells) {
    List<String> given = List.copyOf(spec.getImagesList());
    boolean rearranged =
        !before.getImagesList().stream().limit(given.size()).toList().equals(given);
    if (given.size() == file.getImageColumns()
        && !(cells != null && rearranged && cells.repeatsImages(given))) {
      before.getImagesList().stream()
          .skip(given.size())
          .filter(image -> cells == null || !given.contains(image))
          .forEach(spec::addImages);
    }
  }

  /**
   * A gap lays all the lots out afresh. Without one, those that the sale has keep their spacing,
   * and move only as far as the first of them must to end at the first close. A new lot follows the
   * row before it. Returns whether the lot is out of turn.
   */
  private boolean schedule(
      Sale sale,
      CatalogueFile file,
      ImportRow.Builder row,
      @Nullable LotSpec before,
      LotSpec.Builder spec,
      Problems problems) {
    Timetable.Builder table = sale.state.getImportBuilder().getTimetableBuilder();
    boolean shifts = workingSet.shard.features().shiftsTimetables();
    if (row.getIndex() == 0 && file.hasFirstClose()) {
      table.setNext(file.getFirstClose());
      table.setShift(before == null || shifts ? 0 : file.getFirstClose() - before.getEndsAt());
    }
    boolean weighs = workingSet.shard.features().weighsCells() && SizeLimits.isId(spec.getLot());
    boolean timetabled = weighs && spec.getEndsAt() == 0;
    var skipped = new SkippedLots(workingSet, sale);
    if (weighs && row.getIndex() == 0 && file.hasFirstClose()) {
      skipped.startAfter(spec.getLot());
    }
    if (timetabled && turns.joinGroup(sale, file, before, spec, problems)) {
      table.setLastRow(spec.getLot());
      // Where lots are being laid out its turn passes unused, as that of a lot with a time does.
      if (table.hasNext() && (file.hasGapMs() || table.getLastEnd() == 0)) {
        table.setNext(table.getNext() + gap(sale, file, table));
      } else if (table.getOutOfTurn() && table.getLastTurn() != 0) {
        table.setNext(table.getLastTurn() + gap(sale, file, table)).clearLastLot().clearOutOfTurn();
      }
      return true;
    }
    boolean outOfTurn = weighs && isOutOfTurn(sale, file, before, spec.getEndsAt());
    if (spec.getEndsAt() != 0) {
      table.clearLastLot();
      if (shifts && !file.hasFirstClose() && !file.hasGapMs()) {
        table.setNext(spec.getEndsAt()).setLastLot(before == null ? "" : spec.getLot());
      }
    } else if (before != null) {
      boolean afterNewLotsOnly = table.getBegun() && table.getLastEnd() == 0;
      if (afterNewLotsOnly && file.hasFirstClose() && !file.hasGapMs()) {
        checkAfterNewFirstLot(sale, file, before, problems);
      }
      long reached = table.getNext() - gap(sale, file, table);
      spec.setEndsAt(reschedule(sale, file, before, table));
      // A group whose first lot has no row takes the timetable no further back than if it had one.
      if (outOfTurn
          && table.getLastTurn() == 0
          && table.getNext() < reached
          && turns.beginsBefore(sale, spec.getClosingGroup(), table.getLastRow())) {
        table.setNext(reached);
      }
    } else if (table.hasNext()) {
      if (!file.hasGapMs() && !table.getLastLot().isEmpty()) {
        // A pause or a gap may have moved that lot on from the end that staff gave it.
        long end = workingSet.lot(sale, table.getLastLot()).state.getEndsAt();
        table.setNext(Math.max(table.getNext(), end + gap(sale, file, table))).clearLastLot();
      }
      if (shifts && !file.hasGapMs() && (table.getBegun() || !file.hasFirstClose())) {
        row.setSlippedIn(slipIn(sale, spec.getLot(), gap(sale, file, table), table, problems));
      }
      if (file.getGuardsTurn() && row.getIndex() == 0) {
        checkNewFirstLot(sale, file, spec.getLot(), problems);
      }
      spec.setEndsAt(table.getNext());
      table.setBegun(shifts);
    }
    if (timetabled && before == null && spec.getEndsAt() != 0 && sale.state.getLots() > 0) {
      skipped.check(spec, problems);
    }
    if (weighs) {
      // A gap alone leaves the first lot where it is, though that may be ahead of its turn.
      if (!outOfTurn
          && !(file.hasGapMs()
              && !file.hasFirstClose()
              && before != null
              && turns.isOutOfTurn(sale, before))) {
        skipped.startAfter(spec.getLot());
      }
      table.setLastRow(spec.getLot());
      if (table.hasNext() && (timetabled || (!file.hasFirstClose() && !file.hasGapMs()))) {
        keepOrder(table, outOfTurn);
      }
    }
    if (table.hasNext()) {
      table.setNext(table.getNext() + gap(sale, file, table));
    }
    return outOfTurn;
  }

  /** Whether a row that takes no end from a group leaves its lot out of turn. */
  private boolean isOutOfTurn(
      Sale sale, CatalogueFile file, @Nullable LotSpec before, long ownEnd) {
    if (ownEnd != 0) {
      return before == null || ownEnd != before.getEndsAt() || turns.isOutOfTurn(sale, before);
    }
    return !file.hasGapMs()
        && (before == null
            ? sale.state.getImportOrBuilder().getTimetable().getOutOfTurn()
            : turns.isOutOfTurn(sale, before));
  }

  /**
   * A lot that is out of turn does not take the timetable back before the last that was in turn.
   */
  private static void keepOrder(Timetable.Builder table, boolean outOfTurn) {
    if (!outOfTurn) {
      table.setLastTurn(table.getNext());
    } else if (table.getNext() < table.getLastTurn()) {
      table.setNext(table.getLastTurn());
    }
    table.setOutOfTurn(table.getNext() != table.getLastTurn());
  }

  private void checkAfterNewFirstLot(
      Sale sale, CatalogueFile file, LotSpec lot, Problems problems) {
    String remedy = " the new first lot; give an earlier first close, or a gap";
    long lead = turns.planned(sale, lot) - file.getFirstClose();
    problems.require(lead != 0, "ends_at", "would be shared with" + remedy);
    if (file.getGuardsTurn() && !workingSet.peekLot(sale, lot.getLot()).isClosed()) {
      problems.require(lead >= 0, "ends_at", "would come before that of" + remedy);
    }
  }

  /** The sale's next lot need not be in the file. */
  private void checkNewFirstLot(Sale sale, CatalogueFile file, String id, Problems problems) {
    LotSpec next = next(sale, id);
    if (next != null && !workingSet.peekLot(sale, next.getLot()).isClosed()) {
      problems.require(
          turns.planned(sale, next) != file.getFirstClose(),
          "ends_at",
          "would be shared with lot "
              + SizeLimits.quote(next.getLot())
              + "; give an earlier first close, or a gap if they are to begin together");
    }
  }

  /** The sale's first lot after this id. */
  private @Nullable LotSpec next(Sale sale, String id) {
    ByteString key = ByteString.copyFrom(Keys.lots(sale.id).lot(id).bytes());
    var found =
        workingSet.records.first(Keys.lots(sale.id), key.concat(ByteString.copyFrom(new byte[1])));
    if (found == null) {
      return null;
    }
    String next = Records.parse(found.getValue(), LotRecord.parser()).getLot();
    return workingSet.records.get(Keys.spec(sale.id, next), LotSpec.parser());
  }

  /** Brings a new lot's turn forward to halfway, if the sale's next lot would not end after it. */
  private boolean slipIn(
      Sale sale, String id, long gap, Timetable.Builder table, Problems problems) {
    long previous = table.getNext() - gap;
    LotSpec next = nextToEnd(sale, id, previous - table.getShift());
    if (next == null) {
      return false;
    }
    long room = turns.planned(sale, next) + table.getShift() - previous;
    if (room > gap) {
      return false;
    }
    long half = room / 2 / SECOND_MS * SECOND_MS;
    problems.require(
        half > 0,
        "ends_at",
        "has no room before lot "
            + SizeLimits.quote(next.getLot())
            + "; give a time, or a gap to space the lots afresh"
            + (workingSet.shard.features().refusesDoubtfulRows()
                ? ", with all the later ones in the file"
                : ""));
    table.setNext(previous + half);
    return true;
  }

  /** Of the lots after this id, up to one that is in its turn, the first to end after this time. */
  private @Nullable LotSpec nextToEnd(Sale sale, String id, long time) {
    List<LotSpec> later = new ArrayList<>();
    LotSpec lot = next(sale, id);
    for (int i = 0; lot != null && i <= SizeLimits.MAX_GROUP && later.size() < MAX_LATER; i++) {
      if (turns.planned(sale, lot) > time) {
        later.add(lot);
      }
      if (!workingSet.shard.features().weighsCells()
          || !turns.isOutOfTurn(sale, turns.withTurn(sale, lot))) {
        break;
      }
      lot = next(sale, lot.getLot());
    }
    return later.stream().min(Comparator.comparingLong(it -> turns.planned(sale, it))).orElse(null);
  }

  /** The end to give a lot that the sale has. One that stays where it is keeps the end it had. */
  private long reschedule(Sale sale, CatalogueFile file, LotSpec before, Timetable.Builder table) {
    long planned = turns.planned(sale, before);
    if (workingSet.shard.features().shiftsTimetables()) {
      // Its turn is the one that it was given, from which only pauses and gaps have moved it.
      if (table.hasNext() && table.getNext() == before.getEndsAt()) {
        table.setNext(planned);
      }
      if (!table.getBegun() && file.hasFirstClose()) {
        table.setShift(table.getNext() - planned);
      }
      table.setBegun(true);
    }
    if (!file.hasGapMs() || !table.hasNext()) {
      follow(sale, table, before.getLot(), planned + table.getShift());
    }
    return table.getNext() == planned ? before.getEndsAt() : table.getNext();
  }

  /** Carries the timetable on from a lot that has kept its place. */
  private void follow(Sale sale, Timetable.Builder table, String lot, long end) {
    long gap = table.getLastEnd() == 0 ? 0 : end - table.getLastEnd();
    table.setNext(end).setLastLot(lot);
    if (gap > 0 && (table.getGap() == 0 || gap < table.getGap())) {
      if (workingSet.peekLot(sale, lot).state.getSlippedIn()) {
        return;
      }
      table.setGap(gap);
    }
    table.setLastEnd(end);
  }

  private static long gap(Sale sale, CatalogueFile file, Timetable.Builder table) {
    if (file.hasGapMs()) {
      return file.getGapMs();
    }
    if (table.getGap() > 0) {
      return table.getGap();
    }
    return sale.state.getGapMs() > 0 ? sale.state.getGapMs() : DEFAULT_GAP_MS;
  }

  private static ByteString digest(LotSpec spec) {
    return ByteString.copyFrom(Records.sha256(spec.toByteArray()));
  }
}
