package gavel.auction.catalogue;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import gavel.protocol.auction.Difference;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.SaleTerms;
import java.util.Set;

/** What a save changed, for the history. */
final class Differences {
  /** These are only named, or each corrected word would store a long text twice more. */
  private static final Set<String> LONG =
      Set.of("description", "condition", "images", "attributes", "metadata");

  private Differences() {}

  static Difference.Builder of(LotSpec before, LotSpec after) {
    var found = Difference.newBuilder();
    return compare(before, after, found.getLotBeforeBuilder(), found.getLotAfterBuilder(), found);
  }

  static Difference.Builder of(SaleTerms before, SaleTerms after) {
    var found = Difference.newBuilder();
    return compare(
        before, after, found.getTermsBeforeBuilder(), found.getTermsAfterBuilder(), found);
  }

  /**
   * Whether this is a save of a lot that changed the field, or that does not say what it changed.
   */
  static boolean mayInclude(Event event, FieldDescriptor field) {
    return event.getType() == Event.Type.LOT_CHANGED
        && (!event.hasDifference()
            || event.getDifference().getFieldsList().contains(field.getNumber())
            || event.getDifference().getOnlyNamedList().contains(field.getName()));
  }

  private static Difference.Builder compare(
      Message before,
      Message after,
      Message.Builder from,
      Message.Builder to,
      Difference.Builder found) {
    for (var field : before.getDescriptorForType().getFields()) {
      boolean had = field.isRepeated() || before.hasField(field);
      boolean has = field.isRepeated() || after.hasField(field);
      if (had == has && before.getField(field).equals(after.getField(field))) {
        continue;
      }
      if (LONG.contains(field.getName())) {
        found.addOnlyNamed(field.getName());
        continue;
      }
      found.addFields(field.getNumber());
      if (had) {
        from.setField(field, before.getField(field));
      }
      if (has) {
        to.setField(field, after.getField(field));
      }
    }
    return found;
  }
}
