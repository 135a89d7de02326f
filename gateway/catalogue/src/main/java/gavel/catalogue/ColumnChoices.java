package gavel.catalogue;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What the user says that a file's columns are. A column is named by its heading, or as "column D".
 * A row above the header is named as "row 1".
 */
final class ColumnChoices {
  private static final Pattern SPACES = Pattern.compile("\\s+");
  private static final Pattern MUST_BE_FILLED = Pattern.compile("(?<=[^ *]) ?\\*$");

  /** Changing the case of a long word can take quadratic time. */
  static final int MAX_NAME_CHARS = 200;

  /** Says that a column holds a field, each as the user wrote it. */
  record Mapping(String column, String field) {}

  private final Map<String, Mapping> mapped = new LinkedHashMap<>();
  private final Set<String> skipped = new HashSet<>();
  private final boolean skipsUnknown;

  ColumnChoices(List<String> map, List<String> skip, boolean skipsUnknown) {
    this.skipsUnknown = skipsUnknown;
    skip.stream().map(ColumnChoices::key).filter(key -> !key.isEmpty()).forEach(skipped::add);
    map.stream().filter(pair -> !pair.isEmpty()).forEach(this::add);
  }

  private void add(String pair) {
    int colon = pair.lastIndexOf(':');
    var mapping =
        new Mapping(pair.substring(0, Math.max(colon, 0)), pair.substring(colon + 1).strip());
    String key = key(mapping.column());
    if (key.isEmpty() || mapping.field().isEmpty()) {
      throw new IllegalArgumentException(
          "map must be a column and a field, such as Minimum:Reserve");
    }
    Mapping other = mapped.put(key, mapping);
    if (skipped.contains(key) || (other != null && !other.field().equals(mapping.field()))) {
      throw new IllegalArgumentException(
          "the column " + mapping.column() + " may be mapped to one field, or else skipped");
    }
  }

  List<Mapping> mappings() {
    return List.copyOf(mapped.values());
  }

  @Nullable Mapping mapping(String name) {
    return mapped.isEmpty() ? null : mapped.get(key(name));
  }

  boolean skips(String name) {
    return !skipped.isEmpty() && skipped.contains(key(name));
  }

  boolean settles(String name) {
    return skips(name) || mapping(name) != null;
  }

  boolean skipsUnknown() {
    return skipsUnknown;
  }

  /**
   * Only case, spacing and a last asterisk are overlooked, for "Price (min)" is not "Price
   * (start)".
   */
  private static String key(String name) {
    return name.length() > MAX_NAME_CHARS
        ? ""
        : MUST_BE_FILLED
            .matcher(SPACES.matcher(SheetCell.of(name).text()).replaceAll(" "))
            .replaceFirst("")
            .toUpperCase(Locale.ROOT);
  }
}
