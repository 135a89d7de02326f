package gavel.catalogue;

import gavel.protocol.auction.OnEdits;
import java.nio.charset.Charset;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What the user says about a file that the file cannot say itself. Null is "not said".
 *
 * @param decimalComma whether 1,50 is one and a half
 * @param dayFirst whether 01/07/2030 is in July
 * @param withHidden whether a workbook's hidden rows count
 * @param edits what to do with a cell that may be older than an edit by hand
 * @param firstClose as written, for it is read like a cell
 * @param judged whether a fault refuses the file
 */
public record Hints(
    @Nullable Charset encoding,
    @Nullable String sheet,
    @Nullable Boolean decimalComma,
    @Nullable Boolean dayFirst,
    @Nullable Boolean withHidden,
    @Nullable ZoneId zone,
    @Nullable String firstClose,
    @Nullable Duration gap,
    OnEdits edits,
    ColumnChoices columns,
    boolean judged) {

  /** The names that {@link #parse} asks for. */
  public static final List<String> NAMES =
      List.of(
          "encoding",
          "sheet",
          "decimal",
          "dates",
          "hidden",
          "zone",
          "first_close",
          "gap",
          "edits",
          "map",
          "skip",
          "skip_unknown");

  /** Those that may be given more than once. */
  public static final List<String> REPEATABLE = List.of("map", "skip");

  private static final Pattern GAP = Pattern.compile("(\\d{1,6}) ?(ms|s|m|h)");

  /**
   * Reads hints by name. An empty value is one that was not given.
   *
   * @throws IllegalArgumentException saying which value is wrong
   */
  public static Hints parse(Function<String, List<String>> given) {
    UnaryOperator<String> values = name -> given.apply(name).stream().findFirst().orElse("");
    Boolean skipUnknown = choice("skip_unknown", values.apply("skip_unknown"), "true", "false");
    String sheet = values.apply("sheet");
    String firstClose = values.apply("first_close");
    String gap = values.apply("gap");
    return new Hints(
        encoding(values.apply("encoding")),
        sheet.isEmpty() ? null : sheet,
        choice("decimal", values.apply("decimal"), "comma", "point"),
        choice("dates", values.apply("dates"), "dmy", "mdy"),
        choice("hidden", values.apply("hidden"), "import", "skip"),
        zone(values.apply("zone")),
        firstClose.isEmpty() ? null : firstClose,
        gap.isEmpty() ? null : gap(gap),
        edits(choice("edits", values.apply("edits"), "keep", "replace")),
        new ColumnChoices(
            given.apply("map"), given.apply("skip"), Boolean.TRUE.equals(skipUnknown)),
        true);
  }

  /**
   * For a file whose key has its answer already, and which is read only to word that answer. What
   * is read so must never be imported.
   */
  public Hints unjudged() {
    return new Hints(
        encoding,
        sheet,
        decimalComma,
        dayFirst,
        withHidden,
        zone,
        firstClose,
        gap,
        edits,
        columns,
        false);
  }

  private static @Nullable Boolean choice(String name, String value, String yes, String no) {
    String word = value.toLowerCase(Locale.ROOT);
    if (!List.of("", yes, no).contains(word)) {
      throw new IllegalArgumentException(name + " must be " + yes + " or " + no);
    }
    return word.isEmpty() ? null : word.equals(yes);
  }

  private static OnEdits edits(@Nullable Boolean keep) {
    if (keep == null) {
      return OnEdits.REFUSE_FILE;
    }
    return keep ? OnEdits.KEEP_EDITS : OnEdits.REPLACE_EDITS;
  }

  private static @Nullable Charset encoding(String name) {
    try {
      return name.isEmpty() ? null : Charset.forName(name);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("encoding must be a name such as windows-1252", e);
    }
  }

  private static @Nullable ZoneId zone(String name) {
    try {
      return name.isEmpty() ? null : ZoneId.of(name);
    } catch (DateTimeException e) {
      throw new IllegalArgumentException("zone must be a name such as Europe/London", e);
    }
  }

  private static Duration gap(String text) {
    Matcher parts = GAP.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException("gap must be a number and a unit, such as 30s or 2m");
    }
    long count = Long.parseLong(parts.group(1));
    return switch (parts.group(2)) {
      case "ms" -> Duration.ofMillis(count);
      case "s" -> Duration.ofSeconds(count);
      case "m" -> Duration.ofMinutes(count);
      default -> Duration.ofHours(count);
    };
  }
}
