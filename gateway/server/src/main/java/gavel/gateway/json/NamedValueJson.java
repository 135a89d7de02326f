package gavel.gateway.json;

import gavel.protocol.NamedValue;
import java.util.List;

/** A lot's attributes and metadata in JSON. */
final class NamedValueJson {
  /** The ledger has the tighter limits. */
  private static final int MOST = 100;

  private NamedValueJson() {}

  static void write(JsonWriter out, String name, List<String> lines) {
    if (!lines.isEmpty()) {
      out.objects(
          name,
          NamedValue.of(lines),
          (inner, each) -> inner.text("name", each.name()).text("value", each.value()));
    }
  }

  static List<String> read(Fields fields, String name) {
    return fields.objects(name, MOST).stream().map(NamedValueJson::line).toList();
  }

  private static String line(Fields each) {
    String name = each.only("name", "value").text("name", Fields.MAX_LINE_CHARS).strip();
    if (name.contains(":")) {
      throw Problem.invalid(each.nameOf("name") + " may not have a colon");
    }
    return new NamedValue(name, each.text("value", Fields.MAX_LINE_CHARS).strip()).line();
  }
}
