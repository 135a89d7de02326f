package gavel.broadcaster;

import gavel.gateway.json.Problem;
import gavel.transport.HttpHeads;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/**
 * An HTTP request without its body. A connection has only one, so a body is never read.
 *
 * @param headers by their names in lower case
 */
record RequestHead(String method, String path, Map<String, String> headers) {
  /** Takes the lines before the empty one, or throws a {@link Problem}. */
  static RequestHead parse(String text) {
    var lines = text.lines().iterator();
    String[] first = lines.hasNext() ? lines.next().split(" ", -1) : new String[0];
    if (first.length != 3 || !first[2].startsWith("HTTP/1.")) {
      throw Problem.invalid("this is not an HTTP/1.1 request");
    }
    Map<String, String> headers = new HashMap<>();
    for (int count = 1; lines.hasNext(); count++) {
      String line = lines.next();
      int colon = line.indexOf(':');
      if (colon < 1 || count > HttpHeads.MAX_LINES) {
        throw Problem.invalid("a header has no name, or there are over " + HttpHeads.MAX_LINES);
      }
      headers.merge(
          line.substring(0, colon).toLowerCase(Locale.ROOT),
          line.substring(colon + 1).strip(),
          (earlier, later) -> earlier + "," + later);
    }
    return new RequestHead(first[0], HttpHeads.withoutOrigin(first[1]).split("\\?", 2)[0], headers);
  }

  /** Empty if there is none. */
  String header(String name) {
    return headers.getOrDefault(name, "");
  }

  /** Whether a header that is a list has this item. */
  boolean lists(String name, String item) {
    for (String each : header(name).split(",", -1)) {
      if (each.strip().equalsIgnoreCase(item)) {
        return true;
      }
    }
    return false;
  }
}
