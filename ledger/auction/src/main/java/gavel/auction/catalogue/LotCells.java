package gavel.auction.catalogue;

import com.google.protobuf.Descriptors.FieldDescriptor;
import gavel.auction.catalogue.Cells.Verdict;
import gavel.auction.state.Code;
import gavel.auction.state.Keys;
import gavel.auction.state.Lot;
import gavel.auction.state.Problems;
import gavel.auction.state.Rfc3339;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.CatalogueFile;
import gavel.protocol.auction.Imported;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.OnEdits;
import gavel.protocol.auction.store.FileCells;
import gavel.protocol.auction.store.ImportRow;
import gavel.protocol.auction.store.LotRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Weighs the {@link Cells} of one row of a catalogue. */
final class LotCells {
  private static final int TITLE = LotSpec.TITLE_FIELD_NUMBER;
  private static final int RESERVE = LotSpec.RESERVE_FIELD_NUMBER;
  private static final int ENDS_AT = LotSpec.ENDS_AT_FIELD_NUMBER;

  private static final String FOR_OTHER_GOODS =
      "was set to %s by hand, and this row may be of other goods; say that they are the same"
          + " goods (same_goods), or to replace edits by hand (edits)";

  /** Bounds the look through a lot's history. Beyond it, a blank is in doubt. */
  private static final int MAX_EVENTS = 200;

  /** The title is first among them. */
  private static final List<FieldDescriptor> ALL_FIELDS =
      LotSpec.getDescriptor().getFields().stream()
          .filter(field -> field.getNumber() != LotSpec.LOT_FIELD_NUMBER)
          .filter(field -> field.getNumber() != LotSpec.DISTINCT_FIELD_NUMBER)
          .toList();

  private static final List<List<FieldDescriptor>> KEPT =
      List.of(kept(false, false), kept(true, false), kept(false, true), kept(true, true));

  private final WorkingSet workingSet;
  private final Sale sale;
  private final CatalogueFile file;

  /** The rows that came in the same step. */
  private final List<LotSpec> nearby;

  /** This row, before it was merged with the lot. */
  private final LotSpec asSent;

  private final ImportRow.Builder row;
  private final Problems problems;
  private final Cells cells;
  private final boolean goodsInDoubt;
  private boolean hasOwnEnd;

  LotCells(
      WorkingSet workingSet,
      Sale sale,
      OtherGoods.Ruling ruling,
      List<LotSpec> nearby,
      LotSpec asSent,
      String id,
      ImportRow.Builder row,
      Problems problems) {
    this.workingSet = workingSet;
    this.sale = sale;
    file = ruling.columns();
    goodsInDoubt = ruling.inDoubt();
    this.nearby = nearby;
    this.asSent = asSent;
    this.row = row;
    this.problems = problems;
    cells = new Cells(workingSet.records, Keys.lotCells(sale.id, id), file.getOnEdits());
  }

  /** Those whose cells are kept. A sale without charges or details keeps what older formats did. */
  static List<FieldDescriptor> fields(Sale sale) {
    return KEPT.get(
        (sale.terms().getChargesCount() > 0 ? 1 : 0) + (sale.state.getHasDetails() ? 2 : 0));
  }

  private static List<FieldDescriptor> kept(boolean charges, boolean details) {
    return ALL_FIELDS.stream()
        .filter(field -> charges || field.getNumber() != LotSpec.CHARGES_FIELD_NUMBER)
        .filter(field -> details || !LotDetails.FIELDS.contains(field.getNumber()))
        .toList();
  }

  /** Puts the sale's own value back in each field of the row whose cell is not to apply. */
  void weigh(@Nullable LotSpec before, LotSpec.Builder spec) {
    hasOwnEnd = spec.getEndsAt() != 0;
    if (hasCell(RESERVE)) {
      new ReserveCells(workingSet).note(sale, before, spec.getReserve(), row);
    }
    if (before == null) {
      checkGoods(null, spec);
    } else {
      weighAll(workingSet.lot(sale, before.getLot()), before, spec);
    }
  }

  /** Has the row remember its cells, and the end that the timetable has given it. */
  void finish(@Nullable LotSpec before, LotSpec spec) {
    if (before == null) {
      fields(sale)
          .forEach(field -> cells.assume(field.getNumber(), Cells.mark(spec.getField(field))));
    } else if (!hasOwnEnd && spec.getEndsAt() != before.getEndsAt()) {
      cells.note(ENDS_AT, spec.getEndsAt(), before.getEndsAt());
    }
    if (cells.hasChanged()) {
      row.setCells(cells.toKeep());
      sale.state.getImportBuilder().setRelists(true);
    }
  }

  /** Whether an earlier file gave this end to the lot, and staff have moved it since. */
  boolean isOutdatedEnd(LotSpec before, long end) {
    return !hasOwnEnd && end != before.getEndsAt() && Long.valueOf(end).equals(cells.last(ENDS_AT));
  }

  void countKept() {
    Imported.Builder counts = sale.state.getImportBuilder().getCountsBuilder();
    counts.setKeptEdits(counts.getKeptEdits() + 1);
  }

  /** The lot's record, for what it holds besides cells. */
  FileCells.Builder record() {
    return cells.record();
  }

  /** Refuses a row for goods that have left its id, unless it is to undo that. False if it did. */
  private boolean checkGoods(@Nullable LotSpec present, LotSpec.Builder spec) {
    boolean undoes = file.getOnEdits() == OnEdits.REPLACE_EDITS;
    Problems refusals = undoes ? new Problems() : problems;
    var goods =
        new RowGoods(
            cells,
            spec,
            fields(sale).stream()
                .filter(it -> it.getNumber() != ENDS_AT && hasCell(it.getNumber()))
                .toList());
    if (present != null) {
      if (goods.check(present, sale.state.getImport().getSameGoods(), refusals)) {
        return true;
      }
    } else if (goods.hasDepartedTitle() || mayBeRemovedLot(spec)) {
      RowGoods.refuseRemoved(refusals);
    } else {
      cells.record().clearUnlisted();
      return true;
    }
    cells.record().clearUnlisted().clearDeparted();
    return undoes;
  }

  /** A file that has followed a renumbering may give the old number to other goods. */
  private boolean mayBeRemovedLot(LotSpec.Builder spec) {
    LotRecord former = new Respellings(workingSet).removedLot(sale, spec);
    return former != null
        && (former.getTitle().equals(spec.getTitle())
            || nearby.stream().noneMatch(other -> other.getTitle().equals(former.getTitle())));
  }

  private void weighAll(Lot lot, LotSpec before, LotSpec.Builder spec) {
    LotSpec present = before.toBuilder().setReserve(lot.state.getReserve()).build();
    if (!checkGoods(present, spec)) {
      // Its cells say nothing of this lot, so none of them is worth a fault of its own.
      spec.clear().mergeFrom(before);
      return;
    }
    assumeBases(cells, sale, lot, before);
    doubtOlderBlanks(
        workingSet, sale, lot, cells, present, field -> Cells.mark(spec.getField(field)) != 0);
    // An edit was made to the goods that had this number, and may not suit those that take it.
    boolean otherGoods =
        goodsInDoubt || (!sale.state.getImport().getSameGoods() && bringsOtherGoods(present, spec));
    for (FieldDescriptor field : fields(sale)) {
      int number = field.getNumber();
      if (NamedCells.isNamed(number) && workingSet.shard.features().gatesFiles()) {
        weighNames(field, lot, before, spec, otherGoods);
        continue;
      }
      if (!hasCell(number)) {
        continue;
      }
      if (number == ENDS_AT
          && spec.getEndsAt() == lot.state.getEndsAt()
          && lot.state.getEndsAt() != before.getEndsAt()) {
        // An export has the end as bids and pauses have left it.
        spec.setEndsAt(before.getEndsAt());
        continue;
      }
      long cell = Cells.mark(spec.getField(field));
      long has = Cells.mark(present.getField(field));
      if (number == LotSpec.NOTICE_FIELD_NUMBER && workingSet.shard.features().gatesFiles()) {
        PlaceholderNotices.rebase(cells, has);
      }
      Verdict verdict = cells.weigh(number, cell, has);
      boolean contested =
          verdict == Verdict.AGREES ? cells.isEdited(number, has) : verdict != Verdict.APPLIES;
      List<LotSpec> moved =
          otherGoods && number != TITLE && contested ? movedTo(present) : List.of();
      if (moved.stream().anyMatch(other -> other.getField(field).equals(present.getField(field)))) {
        verdict = verdict == Verdict.AGREES ? verdict : Verdict.APPLIES;
      } else if (verdict == Verdict.AGREES && otherGoods && number != TITLE && contested) {
        refuseEditLeftBehind(field, present, moved);
      } else if (otherGoods
          && contested
          && isOfTheGoods(number, lot)
          && mayHaveLeft(present, spec, moved)) {
        verdict = withoutEditOfOtherGoods(field, present, moved);
      } else if (verdict == Verdict.OUTDATED
          && ((otherGoods && number != TITLE) || (number == RESERVE && isReserveLeftOut(lot)))) {
        verdict = cells.doubt();
      }
      if (number == ENDS_AT && cell > has && new Turns(workingSet).isTakenOut(sale, lot.id())) {
        verdict = isNewTurn(lot, cell) ? Verdict.APPLIES : verdict;
      } else if (verdict == Verdict.DOUBTFUL && lot.isClosed()) {
        verdict = Verdict.OUTDATED;
      }
      cells.note(number, cell, has);
      carryOut(verdict, field, before, present, spec);
    }
  }

  /** Weighs each attribute, or each item of metadata, as a cell of its own. */
  private void weighNames(
      FieldDescriptor field, Lot lot, LotSpec before, LotSpec.Builder spec, boolean otherGoods) {
    boolean attributes = field.getNumber() == LotSpec.ATTRIBUTES_FIELD_NUMBER;
    List<String> lines = NamedCells.lines(before, field.getNumber());
    List<String> given = NamedCells.lines(spec, field.getNumber());
    var named = new NamedCells(cells, field.getNumber());
    named.split(lines);
    named.split(given);
    // Merging has put the row's lines in the lot's order.
    named.split(NamedCells.lines(asSent, field.getNumber()));
    List<String> applied = new ArrayList<>();
    Set<Integer> seen = new HashSet<>();
    for (String name : LotDetails.columns(file, field.getNumber())) {
      int number = named.number(name);
      List<String> values = NamedCells.values(lines, name);
      long cell = Cells.mark(NamedCells.values(given, name));
      long has = Cells.mark(values);
      // A closed lot cannot gain a column that an earlier release left out.
      if (!seen.add(number) || (has == 0 && (cell == 0 || lot.isClosed()))) {
        continue;
      }
      boolean hides = attributes && !file.getAttributeNamesList().contains(name);
      if (!hides) {
        named.assumeAbsent(name);
      }
      Verdict verdict = cells.weigh(number, cell, has);
      String shown = has == 0 ? "blank" : '"' + Changes.excerpt(String.join(", ", values)) + '"';
      String why = Cells.doubtful(shown);
      if (lot.isClosed() && verdict == Verdict.DOUBTFUL) {
        verdict = Verdict.OUTDATED;
      } else if (otherGoods
          && !lot.isClosed()
          && (verdict == Verdict.OUTDATED || verdict == Verdict.DOUBTFUL)) {
        verdict = cells.doubt() == Verdict.APPLIES ? Verdict.APPLIES : Verdict.DOUBTFUL;
        why = FOR_OTHER_GOODS.formatted(shown);
      }
      cells.note(number, cell, has);
      switch (verdict) {
        case AGREES, APPLIES -> applied.add(name);
        case OUTDATED -> countKept();
        case DOUBTFUL -> problems.conflict(Code.LOT_CONFLICT, name, why);
      }
    }
    spec.setField(field, LotDetails.replace(lines, applied, given));
  }

  /** A turn may differ from its base only because the row of another offering has moved it. */
  private boolean isNewTurn(Lot lot, long cell) {
    return !cells.all(ENDS_AT).contains(cell)
        && (cells.last(ENDS_AT) == null || new Turns(workingSet).movedEnd(sale, lot.id()) != 0);
  }

  /** A blank that has no base was cleared before format 5 if any save has changed its field. */
  private static void doubtOlderBlanks(
      WorkingSet workingSet,
      Sale sale,
      Lot lot,
      Cells cells,
      LotSpec present,
      Predicate<FieldDescriptor> mayBeFilled) {
    if (!lot.mayHaveOlderEdits(sale)) {
      return;
    }
    List<FieldDescriptor> filled =
        fields(sale).stream()
            .filter(field -> cells.last(field.getNumber()) == null)
            .filter(field -> Cells.mark(present.getField(field)) == 0)
            .filter(mayBeFilled)
            .toList();
    if (filled.isEmpty()) {
      return;
    }
    int[] read = {0};
    workingSet
        .history
        .of(sale, lot)
        .read(
            0,
            event -> {
              boolean tooLong = ++read[0] > MAX_EVENTS;
              filled.stream()
                  .filter(field -> tooLong || Differences.mayInclude(event, field))
                  .forEach(field -> cells.assume(field.getNumber(), Cells.UNKNOWN));
              return !tooLong;
            });
  }

  /** A new title may be other goods. So may other new words, where lots share a title. */
  private boolean bringsOtherGoods(LotSpec present, LotSpec.Builder spec) {
    LotSpec.Builder next = present.toBuilder();
    for (FieldDescriptor field : fields(sale)) {
      Object cell = spec.getField(field);
      Object has = present.getField(field);
      if (hasCell(field.getNumber())
          && !cell.equals(has)
          && cells.weigh(field.getNumber(), Cells.mark(cell), Cells.mark(has)) == Verdict.APPLIES) {
        next.setField(field, cell);
      }
    }
    return !next.getTitle().equals(present.getTitle())
        || (Goods.replaced(present, next.build()) != null
            && (hasUnseenRows()
                || nearby.stream()
                        .filter(other -> other.getTitle().equals(present.getTitle()))
                        .count()
                    > 1));
  }

  /** Whether the file has other steps, whose rows may say anything. */
  private boolean hasUnseenRows() {
    return nearby.size() < sale.state.getImport().getRows();
  }

  /** Refuses a file that moves goods without an edit of theirs, which this row happens to share. */
  private void refuseEditLeftBehind(FieldDescriptor field, LotSpec present, List<LotSpec> moved) {
    if (cells.doubt() == Verdict.APPLIES) {
      return;
    }
    if (!moved.isEmpty()) {
      refuseMove(field, present, moved.getFirst());
    } else if (hasUnseenRows()) {
      problems.conflict(
          Code.LOT_CONFLICT,
          "title",
          ("may be of other goods than those whose %s was set by hand; say that they are the same"
                  + " goods (same_goods), or to replace edits by hand (edits)")
              .formatted(field.getName()));
    }
  }

  /** Whether an edit of this field was made for the lot's goods, and can still be changed. */
  private boolean isOfTheGoods(int field, Lot lot) {
    return workingSet.shard.features().refusesDoubtfulRows()
        && field != TITLE
        && field != ENDS_AT
        && !lot.isClosed();
  }

  /** False if the goods keep their title, and the whole file is seen to move them nowhere. */
  private boolean mayHaveLeft(LotSpec present, LotSpec.Builder spec, List<LotSpec> moved) {
    return goodsInDoubt
        || !spec.getTitle().equals(present.getTitle())
        || !moved.isEmpty()
        || hasUnseenRows();
  }

  /** Refuses the file unless it replaces edits, since a kept one would pass to other goods. */
  private Verdict withoutEditOfOtherGoods(
      FieldDescriptor field, LotSpec present, List<LotSpec> moved) {
    if (cells.doubt() == Verdict.APPLIES) {
      return Verdict.APPLIES;
    }
    if (moved.isEmpty()) {
      problems.conflict(
          Code.LOT_CONFLICT, field.getName(), FOR_OTHER_GOODS.formatted(shown(field, present)));
    } else {
      refuseMove(field, present, moved.getFirst());
    }
    return Verdict.OUTDATED;
  }

  private void refuseMove(FieldDescriptor field, LotSpec present, LotSpec moved) {
    problems.conflict(
        Code.LOT_CONFLICT,
        field.getName(),
        ("was set to %s by hand for the goods that this file calls lot %s; correct their row,"
                + " or say to replace edits by hand (edits)")
            .formatted(shown(field, present), SizeLimits.quote(moved.getLot())));
  }

  /** The rows that give the lot's goods another number. */
  private List<LotSpec> movedTo(LotSpec present) {
    return nearby.stream()
        .filter(other -> isAlike(other, present))
        .filter(
            other -> {
              LotSpec there = CatalogueEdits.lastGiven(workingSet, sale, other.getLot());
              return there == null || !isAlike(there, present);
            })
        .toList();
  }

  private boolean isAlike(LotSpec one, LotSpec other) {
    return one.getTitle().equals(other.getTitle())
        && (!hasCell(LotSpec.DESCRIPTION_FIELD_NUMBER)
            || one.getDescription().equals(other.getDescription()));
  }

  /** Whether a row's images are those of the last file. */
  boolean repeatsImages(List<String> images) {
    return Long.valueOf(Cells.mark(images)).equals(cells.last(LotSpec.IMAGES_FIELD_NUMBER));
  }

  /** Keeps what a save by hand replaces where no file has left a base, as before format 5. */
  static void beforeEdit(WorkingSet workingSet, Sale sale, LotSpec before, LotSpec spec) {
    Keys key = Keys.lotCells(sale.id, before.getLot());
    var cells = new Cells(workingSet.records, key, OnEdits.REFUSE_FILE);
    Lot lot = workingSet.lot(sale, before.getLot());
    if (lot.state.getEdited() == 0) {
      assumeBases(cells, sale, lot, before);
    }
    if (workingSet.shard.features().gatesFiles()) {
      new NamedCells(cells, LotSpec.ATTRIBUTES_FIELD_NUMBER)
          .beforeEdit(before.getAttributesList(), spec.getAttributesList());
      new NamedCells(cells, LotSpec.METADATA_FIELD_NUMBER)
          .beforeEdit(before.getMetadataList(), spec.getMetadataList());
    }
    for (FieldDescriptor field : fields(sale)) {
      // With no base, a blank would pass for one that was never filled.
      long was = Cells.mark(before.getField(field));
      if (field.getNumber() != RESERVE && was != 0 && Cells.mark(spec.getField(field)) == 0) {
        cells.assume(field.getNumber(), was);
      }
    }
    if (cells.hasChanged()) {
      workingSet.records.put(key, cells.toKeep());
    }
  }

  /** A lot's cells, with the bases that only its own record and history can supply. */
  static Cells withAllBases(WorkingSet workingSet, Sale sale, Lot lot, LotSpec entry) {
    var cells =
        new Cells(workingSet.records, Keys.lotCells(sale.id, lot.id()), OnEdits.REFUSE_FILE);
    assumeBases(cells, sale, lot, entry);
    doubtOlderBlanks(workingSet, sale, lot, cells, entry, _ -> true);
    return cells;
  }

  /** Gives a base to the fields of a lot from before format 5, or from no file. */
  private static void assumeBases(Cells cells, Sale sale, Lot lot, LotSpec before) {
    LotSpec present = before.toBuilder().setReserve(lot.state.getReserve()).build();
    Long reserve = ReserveCells.lastCell(lot.state, before);
    if (reserve != null) {
      cells.assume(RESERVE, reserve);
    }
    if (lot.state.getEdited() == 0 && !sale.isFromFirstRules()) {
      fields(sale)
          .forEach(field -> cells.assume(field.getNumber(), Cells.mark(present.getField(field))));
    } else if (before.getReserve() != present.getReserve() && cells.last(RESERVE) == null) {
      // Any cell then counts as a new one over an edit, though the reserve was lowered to nothing.
      cells.assume(RESERVE, Cells.UNKNOWN);
    }
  }

  /** A save by hand replaces the whole entry, so it may have dropped the reserve by mistake. */
  private static boolean isReserveLeftOut(Lot lot) {
    return lot.state.getReserve() == 0 && !lot.state.getReserveCell().hasAmount();
  }

  private void carryOut(
      Verdict verdict,
      FieldDescriptor field,
      LotSpec before,
      LotSpec present,
      LotSpec.Builder spec) {
    if (verdict == Verdict.APPLIES) {
      if (field.getNumber() == RESERVE) {
        row.setRestoresReserve(spec.getReserve() == before.getReserve());
      }
      return;
    }
    spec.setField(field, before.getField(field));
    if (verdict == Verdict.OUTDATED) {
      countKept();
    } else if (verdict == Verdict.DOUBTFUL) {
      problems.conflict(Code.LOT_CONFLICT, field.getName(), Cells.doubtful(shown(field, present)));
    }
  }

  private String shown(FieldDescriptor field, LotSpec present) {
    Object value = present.getField(field);
    if (Cells.mark(value) == 0) {
      return "blank";
    }
    if (value instanceof Long figure) {
      return field.getNumber() == ENDS_AT ? Rfc3339.of(figure) : sale.money(figure);
    }
    return '"' + Changes.excerpt(value.toString()) + '"';
  }

  private boolean hasCell(int field) {
    return switch (field) {
      case ENDS_AT -> hasOwnEnd;
      case LotSpec.QUANTITY_FIELD_NUMBER -> file.getHasQuantities();
      case LotSpec.CLOSING_GROUP_FIELD_NUMBER -> file.getHasClosingGroups();
      case LotSpec.CHARGES_FIELD_NUMBER -> file.getHasCharges();
      case LotSpec.ATTRIBUTES_FIELD_NUMBER -> file.getAttributeNamesCount() > 0;
      case LotSpec.METADATA_FIELD_NUMBER -> file.getMetadataNamesCount() > 0;
      case LotSpec.NOTICE_FIELD_NUMBER -> file.getHasNotices();
      case LotSpec.IMAGES_FIELD_NUMBER -> file.getImageColumns() > 0;
      default -> !file.getAbsentList().contains(field);
    };
  }
}
