package gavel.catalogue;

import static java.util.stream.Collectors.joining;

import gavel.catalogue.ColumnChoices.Mapping;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Recognises one kind of file's headings, whatever their case, spacing and punctuation. */
final class Headings {
  /** How far down a header is looked for, in rows that are not empty. */
  static final int SEARCHED_ROWS = 50;

  /** Changing the case of a long word can take quadratic time. */
  private static final int MAX_HEADING_CHARS = 60;

  private static final Pattern REMARK = Pattern.compile("\\(.*\\)|\\[.*]");
  private static final Pattern PUNCTUATION = Pattern.compile("[^\\p{L}\\d]");
  private static final Pattern NUMBERED = Pattern.compile("\\d+$");

  private static final Pattern PRIVATE =
      Pattern.compile(
          "(?i)\\b(private|internal|confidential|secret|hidden|hide|staff|office|unpublished"
              + "|(not|never|don.?t)\\b.*\\b(publi|show|print|display|web|online))");
  private static final Set<String> PUBLISHED =
      Set.of("attributes", "description", "condition", "notice", "images");

  private final List<Field> fields;
  private final List<Platform> platforms;
  private final ColumnChoices choices;
  private final Map<String, Field> byKey = new HashMap<>();
  private final Map<Mapping, Field> mapped = new HashMap<>();

  Headings(List<Field> fields, List<Platform> platforms, ColumnChoices choices) {
    this.fields = fields;
    this.platforms = platforms;
    this.choices = choices;
    for (Field field : fields) {
      if (field.use() != Field.Use.MAPPED) {
        field.headings().forEach(heading -> byKey.put(key(heading), field));
      }
    }
    for (Mapping mapping : choices.mappings()) {
      target(mapping).ifPresent(field -> mapped.put(mapping, field));
    }
  }

  private Optional<Field> target(Mapping mapping) {
    String key = key(mapping.field());
    return fields.stream()
        .filter(field -> key(field.label()).equals(key))
        .findFirst()
        .or(() -> Optional.ofNullable(byKey.get(key)));
  }

  /** Whether a mapping names no field of this kind of file. It may be meant for another kind. */
  boolean isForeign(Mapping mapping) {
    return !mapped.containsKey(mapping);
  }

  List<String> labels() {
    return fields.stream().map(Field::label).toList();
  }

  List<Field> required() {
    return fields.stream().filter(field -> field.use() == Field.Use.REQUIRED).toList();
  }

  List<Platform> platforms() {
    return platforms;
  }

  ColumnChoices choices() {
    return choices;
  }

  /** The field that a column of this name holds. The user's word comes first. */
  @Nullable Field match(String name) {
    Mapping mapping = choices.mapping(name);
    if (mapping != null) {
      return mapped.get(mapping);
    }
    return choices.skips(name) ? null : known(name);
  }

  /** The field that a heading means by itself. */
  @Nullable Field known(String heading) {
    if (heading.isEmpty() || heading.length() > MAX_HEADING_CHARS) {
      return null;
    }
    String key = key(Currencies.without(heading));
    Field numbered = byKey.get(unnumbered(key));
    return numbered != null && numbered.use() == Field.Use.REPEATED ? numbered : byKey.get(key);
  }

  /**
   * Whether a heading's remark names another optional field, as in "Estimate (reserve)". A required
   * column can be nothing else, so "Username (email)" is not in doubt. A remark may also say that a
   * column which would be published is private.
   */
  boolean isAmbiguous(String heading) {
    if (heading.length() > MAX_HEADING_CHARS) {
      return false;
    }
    if (PRIVATE.matcher(remark(heading)).find() && isPublished(known(heading))) {
      return true;
    }
    Field other = known(PUNCTUATION.matcher(remark(heading)).replaceAll(" "));
    return other != null
        && other.use() == Field.Use.OPTIONAL
        && !other.equals(known(heading))
        && !isRequired(heading);
  }

  private static boolean isPublished(@Nullable Field field) {
    return field != null && PUBLISHED.contains(field.name());
  }

  /** Whether the usual headings, with nothing mapped, give every required field a column. */
  boolean knowsAllRequired(Row header) {
    return header.cells().stream().map(cell -> known(cell.text())).toList().containsAll(required());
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

  static String unnumbered(String key) {
    return NUMBERED.matcher(key).replaceFirst("");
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

  /**
   * Failing that, the fullest of the opening rows that holds only short words and has another under
   * it, so that the user can be asked what its columns are.
   */
  @Nullable Row findOrGuess(List<Row> rows) {
    Row found = find(rows);
    return found != null
        ? found
        : rows.stream()
            .limit(Math.max(0, Math.min(rows.size() - 1, SEARCHED_ROWS)))
            .filter(row -> row.filled() >= Math.max(2, required().size()))
            .filter(row -> row.cells().stream().allMatch(Headings::mayBeHeading))
            .max(Comparator.comparingLong(Row::filled))
            .orElse(null);
  }

  private static boolean mayBeHeading(SheetCell cell) {
    String text = cell.text();
    return text.isEmpty()
        || (cell.kind() == SheetCell.Kind.TEXT
            && key(text).chars().anyMatch(Character::isLetter)
            && text.chars().noneMatch(c -> c == '\uFFFD' || (c < ' ' && c != '\n')));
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
    return required().stream()
        .filter(field -> header.cells().stream().noneMatch(c -> field.equals(match(c.text()))))
        .toList();
  }

  BadFile notFound() {
    return new BadFile(
        0,
        "no header was found; the file must be CSV, TSV or xlsx, with a row that names "
            + required().stream().map(Field::label).collect(joining(", "))
            + ", or whose headings are mapped to those");
  }

  /** What a heading has in brackets. */
  static String remark(String heading) {
    return REMARK.matcher(heading).results().map(MatchResult::group).collect(joining(" "));
  }

  static String withoutRemark(String heading) {
    return REMARK.matcher(heading).replaceAll("").strip();
  }

  /** A heading as it is compared, or empty if the text is too long for one. */
  static String key(String heading) {
    return heading.length() > MAX_HEADING_CHARS
        ? ""
        : PUNCTUATION.matcher(withoutRemark(heading)).replaceAll("").toLowerCase(Locale.ROOT);
  }
}
