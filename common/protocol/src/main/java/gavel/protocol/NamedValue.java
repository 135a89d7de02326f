package gavel.protocol;

import java.util.List;

/** One of a lot's attributes, or of its metadata. It is stored as a line: "Artist: Gwen John". */
public record NamedValue(String name, String value) {
  private static final String BETWEEN = ": ";

  /** A line with no separator has no name. */
  public static NamedValue of(String line) {
    int at = line.indexOf(BETWEEN);
    return at < 0
        ? new NamedValue("", line)
        : new NamedValue(line.substring(0, at), line.substring(at + BETWEEN.length()));
  }

  public static List<NamedValue> of(List<String> lines) {
    return lines.stream().map(NamedValue::of).toList();
  }

  public String line() {
    return name + BETWEEN + value;
  }
}
