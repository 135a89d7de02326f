package gavel.auction.catalogue;

import gavel.protocol.auction.LotSpec;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/** Lots may share a title, so the rest of an entry also says which goods were bid on. */
final class Goods {
  private Goods() {}

  /** The first field that no longer says what it said, or null. Adding to one replaces nothing. */
  static @Nullable String replaced(LotSpec before, LotSpec spec) {
    if (!spec.getDescription().contains(before.getDescription())) {
      return "description";
    }
    if (!spec.getCondition().contains(before.getCondition())) {
      return "condition";
    }
    if (!spec.getAttributesList().containsAll(before.getAttributesList())) {
      return "attributes";
    }
    return before.getImagesCount() > 0
            && Collections.disjoint(before.getImagesList(), spec.getImagesList())
        ? "images"
        : null;
  }
}
