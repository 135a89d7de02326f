package gavel.gateway.json;

import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import gavel.protocol.auction.Charge;
import gavel.protocol.auction.Difference;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/**
 * An event's {@code changes}. The fields of terms and lots have their public names in the schema.
 */
final class DifferenceJson {
  private DifferenceJson() {}

  static void changes(JsonWriter out, Difference difference) {
    boolean ofLot = difference.hasLotAfter();
    Message before = ofLot ? difference.getLotBefore() : difference.getTermsBefore();
    Message after = ofLot ? difference.getLotAfter() : difference.getTermsAfter();
    List<Consumer<JsonWriter>> changes = new ArrayList<>();
    for (FieldDescriptor field : after.getDescriptorForType().getFields()) {
      if (difference.getFieldsList().contains(field.getNumber())) {
        changes.add(
            change -> {
              value(change.text("field", field.getName()), "from", before, field);
              value(change, "to", after, field);
            });
      }
    }
    for (String name : difference.getOnlyNamedList()) {
      changes.add(change -> change.text("field", name));
    }
    out.objects("changes", changes, (item, change) -> change.accept(item));
  }

  private static JsonWriter value(JsonWriter out, String name, Message of, FieldDescriptor field) {
    return switch (of.getField(field)) {
      case List<?> codes when field.getType() == FieldDescriptor.Type.STRING ->
          out.texts(name, codes.stream().map(String.class::cast).toList());
      case List<?> bands -> out.objects(name, bands, (item, band) -> band(item, (Message) band));
      case EnumValueDescriptor word -> out.text(name, word.getName().toLowerCase(Locale.ROOT));
      case Long time when field.getName().endsWith("_at") -> out.time(name, time);
      case Number number when of.hasField(field) -> out.number(name, number.longValue());
      case Boolean flag -> out.flag(name, flag);
      case String text -> out.textOrNull(name, text);
      default -> out.text(name, null);
    };
  }

  private static void band(JsonWriter out, Message band) {
    if (band instanceof Charge charge) {
      ChargeJson.charge(out, charge);
      return;
    }
    for (FieldDescriptor field : band.getDescriptorForType().getFields()) {
      if (band.getField(field) instanceof Number number) {
        out.number(field.getName(), number.longValue());
      } else {
        value(out, field.getName(), band, field);
      }
    }
  }
}
