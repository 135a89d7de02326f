package gavel.gateway.json;

import java.util.ArrayList;
import java.util.List;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;

/** A version of a lot that an answer shows. */
public record ShownLot(String sale, String lot, long version) {
  /**
   * Those in an answer's body: every object that names a sale, a lot and a version. They are read
   * back from the JSON, so that no route and no shared answer can leave one out.
   */
  public static List<ShownLot> allIn(byte[] json) {
    List<ShownLot> found = new ArrayList<>();
    try (JsonParser parser = JsonWriter.FACTORY.createParser(ObjectReadContext.empty(), json)) {
      collect(parser, found);
    }
    return found;
  }

  /** Reads to the end of the object that the parser is in, or else of its input. */
  private static void collect(JsonParser parser, List<ShownLot> found) {
    String sale = null;
    String lot = null;
    long version = 0;
    for (JsonToken token = parser.nextToken();
        token != null && token != JsonToken.END_OBJECT;
        token = parser.nextToken()) {
      if (token == JsonToken.START_OBJECT) {
        collect(parser, found);
      } else if (token == JsonToken.VALUE_STRING && "sale".equals(parser.currentName())) {
        sale = parser.getString();
      } else if (token == JsonToken.VALUE_STRING && "lot".equals(parser.currentName())) {
        lot = parser.getString();
      } else if (token == JsonToken.VALUE_NUMBER_INT && "version".equals(parser.currentName())) {
        version = parser.getLongValue();
      }
    }
    if (sale != null && lot != null && version > 0) {
      found.add(new ShownLot(sale, lot, version));
    }
  }
}
