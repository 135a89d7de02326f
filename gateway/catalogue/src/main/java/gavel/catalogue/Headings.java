package gavel.catalogue;

import static java.util.stream.Collectors.joining;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Recognises one kind of file's headings, whatever their case, spacing and punctuation. */
final class Headings {
  /** How far down a header is looked for, in rows that are not empty. */
  static final int SEARCHED_ROWS = 50;

  private static final int MAX_HEADING_CHARS = 60;

  /** Changing the case of a long word can take quadratic time. */
  private static final int MAX_READ_CHARS = 200;

  private static final Pattern REMARK = Pattern.compile("\\(.*\\)|\\[.*]");
  private static final Pattern PUNCTUATION = Pattern.compile("[^\\p{L}\\d]");

  /** Words that hold "reserve" or "limit" and mean neither. */
  private static final Pattern UNRELATED =
      Pattern.compile("\\b(preserv|unreserved|unlimited|delimit)");

  private final List<Field> fields;
  private final Map<String, Field> byKey = new HashMap<>();

  Headings(Field... fields) {
    this.fields = List.of(fields);
    for (Field field : fields) {
      field.headings().forEach(heading -> byKey.put(key(heading), field));
    }
  }

  List<Field> fields() {
    return fields;
  }

  @Nullable Field match(String heading) {
    if (heading.isEmpty() || heading.length() > MAX_HEADING_CHARS) {
      return null;
    }
    String key = key(Currencies.without(heading));
    Field numbered = byKey.get(key.replaceFirst("\\d+$", ""));
    return numbered != null && numbered.use() == Field.Use.REPEATED ? numbered : byKey.get(key);
  }

  boolean isRequired(String heading) {
    Field field = match(heading);
    return field != null && field.use() == Field.Use.REQUIRED;
  }

  /** The number that ends a heading such as Image 3, or 0. */
  static int number(String heading) {
    String digits = key(heading).replaceFirst("^.*\\D", "");
    return digits.isEmpty() || digits.length() > 9 ? 0 : Integer.parseInt(digits);
  }

  /** The guarded field that an unknown heading may be meant for. */
  @Nullable Field resembled(String heading) {
    String opening = heading.substring(0, Math.min(heading.length(), MAX_READ_CHARS));
    String words = UNRELATED.matcher(opening.toLowerCase(Locale.ROOT)).replaceAll("");
    return fields.stream()
        .filter(field -> field.use() == Field.Use.GUARDED)
        .filter(field -> words.contains(key(field.label())))
        .findFirst()
        .orElse(null);
  }

  /** How much a row looks like the header: the fields that it names, or 0 if none is required. */
  int score(Row row) {
    List<Field> named =
        row.cells().stream()
            .map(cell -> match(cell.text()))
            .filter(Objects::nonNull)
            .filter(field -> field.use() != Field.Use.CHECKED)
            .distinct()
            .toList();
    return named.stream().anyMatch(field -> field.use() == Field.Use.REQUIRED) ? named.size() : 0;
  }

  /** The first of the opening rows that looks most like the header, if any does. */
  @Nullable Row find(List<Row> rows) {
    Row best = null;
    int bestScore = 0;
    for (Row row : rows.subList(0, Math.min(rows.size(), SEARCHED_ROWS))) {
      int score = score(row);
      if (score > bestScore) {
        best = row;
        bestScore = score;
      }
    }
    return best;
  }

  int score(List<Row> rows) {
    Row header = find(rows);
    return header == null ? 0 : score(header);
  }

  /** Whether the rows have a header with every required column. */
  boolean complete(List<Row> rows) {
    Row header = find(rows);
    return header != null && missing(header).isEmpty();
  }

  List<Field> missing(Row header) {
    return fields.stream()
        .filter(field -> field.use() == Field.Use.REQUIRED)
        .filter(field -> header.cells().stream().noneMatch(c -> field.equals(match(c.text()))))
        .toList();
  }

  BadFile notFound() {
    return new BadFile(
        0,
        "no header was found; the file must be CSV, TSV or xlsx, with a row that names "
            + missing(new Row(0, List.of(), 0, false)).stream()
                .map(Field::label)
                .collect(joining(", ")));
  }

  /** What a heading has in brackets. */
  static String remark(String heading) {
    return REMARK.matcher(heading).results().map(MatchResult::group).collect(joining(" "));
  }

  static String withoutRemark(String heading) {
    return REMARK.matcher(heading).replaceAll("").strip();
  }

  private static String key(String heading) {
    return PUNCTUATION.matcher(withoutRemark(heading)).replaceAll("").toLowerCase(Locale.ROOT);
  }
}
