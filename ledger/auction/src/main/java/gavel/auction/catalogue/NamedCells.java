package gavel.auction.catalogue;

import gavel.protocol.NamedValue;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.LotSpecOrBuilder;
import java.util.List;

/** A lot's attributes, or its metadata, as {@link Cells}: one for each name. */
final class NamedCells {
  /** No field's own number has this bit. */
  private static final int NAMED = 1 << 30;

  /** No line has this name. Its cell shows that the list's base has been split. */
  private static final String SPLIT = "";

  private final Cells cells;
  private final int field;

  NamedCells(Cells cells, int field) {
    this.cells = cells;
    this.field = field;
  }

  static boolean isNamed(int field) {
    return field == LotSpec.ATTRIBUTES_FIELD_NUMBER || field == LotSpec.METADATA_FIELD_NUMBER;
  }

  /** The number under which the cell of this name is kept. */
  int number(String name) {
    return NAMED | (int) (Cells.mark(field + " " + LotDetails.key(name)) >>> 34);
  }

  static List<String> lines(LotSpecOrBuilder spec, int field) {
    return List.copyOf(
        field == LotSpec.ATTRIBUTES_FIELD_NUMBER
            ? spec.getAttributesList()
            : spec.getMetadataList());
  }

  static List<String> values(List<String> lines, String name) {
    String key = LotDetails.key(name);
    return NamedValue.of(lines).stream()
        .filter(line -> LotDetails.key(line.name()).equals(key))
        .map(NamedValue::value)
        .toList();
  }

  /** A new lot keeps one base for all its lines. If these are they, each name gets its own. */
  void split(List<String> lines) {
    if (!lines.isEmpty() && Long.valueOf(Cells.mark(lines)).equals(cells.last(field))) {
      NamedValue.of(lines).forEach(line -> assume(lines, line.name()));
      cells.assume(number(SPLIT), 0);
    }
  }

  /**
   * Gives a base to a name that has none. The last file did not have it, unless the list was edited
   * before format 7, and what that file had is no longer known.
   */
  void assumeAbsent(String name) {
    Long list = cells.last(field);
    if (list != null) {
      boolean known = list == 0 || list == Cells.UNKNOWN || cells.last(number(SPLIT)) != null;
      cells.assume(number(name), known ? 0 : Cells.UNKNOWN);
    }
  }

  /** Call before a save by hand. With no base, a name that it removes would pass for a new one. */
  void beforeEdit(List<String> before, List<String> after) {
    if (!before.equals(after)) {
      split(before);
      NamedValue.of(before).stream()
          .filter(line -> values(after, line.name()).isEmpty())
          .forEach(line -> assume(before, line.name()));
    }
  }

  private void assume(List<String> lines, String name) {
    cells.assume(number(name), Cells.mark(values(lines, name)));
  }
}
