package gavel.auction.catalogue;

import static java.util.stream.Collectors.toUnmodifiableSet;

import gavel.protocol.auction.LotSpec;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Release 0.7.0 took a dash or "N/A" in a file for a notice, and kept its mark as the cell's base.
 * The same cell is now read as blank. A mark is a hash, so the usual spellings are listed.
 */
final class PlaceholderNotices {
  private static final int NOTICE = LotSpec.NOTICE_FIELD_NUMBER;

  private static final Set<Long> MARKS =
      Stream.of(
              "N/a",
              "N.a",
              "N.a.",
              "Not applicable",
              "Not Applicable",
              "None",
              "Null",
              "Nil",
              "-",
              "--",
              "---",
              "–",
              "—",
              "?",
              "??",
              "???")
          .flatMap(it -> Stream.of(it, it.toLowerCase(Locale.ROOT), it.toUpperCase(Locale.ROOT)))
          .map(Cells::mark)
          .collect(toUnmodifiableSet());

  private PlaceholderNotices() {}

  /**
   * Makes such a base blank if staff have since edited the notice, so that the cell is still old.
   */
  static void rebase(Cells cells, long present) {
    Long last = cells.last(NOTICE);
    if (last != null && last != present && MARKS.contains(last)) {
      cells.note(NOTICE, 0, last);
    }
  }
}
