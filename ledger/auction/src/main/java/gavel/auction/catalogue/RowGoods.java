package gavel.auction.catalogue;

import com.google.protobuf.Descriptors.FieldDescriptor;
import gavel.auction.state.Code;
import gavel.auction.state.Problems;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.LotSpecOrBuilder;
import gavel.protocol.auction.store.FileCells;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Tells whether a row is for the goods that have its id now, where staff have moved some. */
final class RowGoods {
  /** The first of these in which two lots differ tells them apart. Other cells only suggest. */
  private static final List<FieldDescriptor> NAMING =
      Stream.of(
              LotSpec.TITLE_FIELD_NUMBER,
              LotSpec.DESCRIPTION_FIELD_NUMBER,
              LotSpec.IMAGES_FIELD_NUMBER)
          .map(LotSpec.getDescriptor()::findFieldByNumber)
          .toList();

  private static final FieldDescriptor TITLE = NAMING.getFirst();

  /** Whose row it is, from the safest answer to the worst. */
  private enum Whose {
    THIS_LOT,
    EITHER,
    PERHAPS_ANOTHER,
    ANOTHER
  }

  private final Cells cells;
  private final LotSpecOrBuilder row;
  private final Map<FieldDescriptor, Long> marks = new HashMap<>();

  /** The fields in which the row describes goods. */
  private final List<FieldDescriptor> fields;

  RowGoods(Cells cells, LotSpecOrBuilder row, List<FieldDescriptor> fields) {
    this.cells = cells;
    this.row = row;
    this.fields = fields;
  }

  boolean hasDepartedTitle() {
    return cells.record().getDepartedList().stream().anyMatch(other -> fits(TITLE, other));
  }

  /**
   * Returns whether the row may apply to this lot, and otherwise refuses it.
   *
   * @param sameGoods staff's word for it, which settles a doubt
   */
  boolean check(LotSpec lot, boolean sameGoods, Problems problems) {
    FileCells.Builder record = cells.record();
    Whose whose =
        record.getUnlisted() && !fits(TITLE, lot) ? Whose.PERHAPS_ANOTHER : Whose.THIS_LOT;
    for (var other : record.getDepartedList()) {
      Whose ofTwo = compare(lot, other);
      whose = ofTwo.compareTo(whose) > 0 ? ofTwo : whose;
    }
    if (whose == Whose.ANOTHER) {
      refuseRemoved(problems);
      return false;
    }
    if (whose == Whose.THIS_LOT || sameGoods) {
      record.clearUnlisted();
      return true;
    }
    if (whose == Whose.EITHER
        && (!record.getUnlisted() || fields.stream().allMatch(field -> fits(field, lot)))) {
      return true;
    }
    problems.conflict(
        Code.LOT_CONFLICT,
        "title",
        ("may be of other goods than \"%s\", which got this number by hand; correct the row, or"
                + " say that they are the same goods (same_goods) or to replace edits by hand (edits)")
            .formatted(Changes.excerpt(lot.getTitle())));
    return false;
  }

  static void refuseRemoved(Problems problems) {
    problems.conflict(
        Code.LOT_CONFLICT,
        "lot",
        "was deleted or renumbered by hand; correct or delete"
            + " the row, or say to replace edits by hand (edits)");
  }

  private Whose compare(LotSpec lot, FileCells.Departed other) {
    List<FieldDescriptor> telling =
        fields.stream().filter(field -> fits(field, lot) != fits(field, other)).toList();
    for (FieldDescriptor field : NAMING) {
      if (telling.contains(field)) {
        return fits(field, lot) ? Whose.THIS_LOT : Whose.ANOTHER;
      }
    }
    if (telling.isEmpty()) {
      return Whose.EITHER;
    }
    return telling.stream().allMatch(field -> fits(field, lot))
        ? Whose.THIS_LOT
        : Whose.PERHAPS_ANOTHER;
  }

  private boolean fits(FieldDescriptor field, LotSpec lot) {
    return row.getField(field).equals(lot.getField(field))
        || mark(field).equals(cells.last(field.getNumber()));
  }

  private boolean fits(FieldDescriptor field, FileCells.Departed other) {
    long mark = mark(field);
    return other.getCellsList().stream()
        .anyMatch(cell -> cell.getField() == field.getNumber() && cell.getLast() == mark);
  }

  private Long mark(FieldDescriptor field) {
    return marks.computeIfAbsent(field, _ -> Cells.mark(row.getField(field)));
  }
}
