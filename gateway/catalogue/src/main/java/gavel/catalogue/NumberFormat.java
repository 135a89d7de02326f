package gavel.catalogue;

import java.math.BigDecimal;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a workbook's format says about a number.
 *
 * @param hours whether a date shows its time of day
 * @param unit the signs and words that it shows which may be units, with spaces between; for a
 *     date, all its text
 * @param dressed whether it shows any text beside the number or within it
 * @param digits the least that it shows before the point
 * @param decimals likewise, after the point
 * @param dayFirst whether a date in figures has its day before its month, or null if not known
 */
record NumberFormat(
    boolean date,
    boolean hours,
    String unit,
    boolean dressed,
    int digits,
    int decimals,
    @Nullable Boolean dayFirst) {
  private static final Pattern LITERALS = Pattern.compile("\"[^\"]*\"|\\[[^]]*]|[\\\\_*].|General");
  private static final Pattern DATE_PARTS = Pattern.compile("(?i)[ymdhs]");
  private static final Pattern ZEROS = Pattern.compile("[#,]*(0{1,30})(?:\\.(0{1,30}))?");

  /** A format's parts. Those in a group are shown as they are, such as the sign in [$€-407]. */
  private static final Pattern PART =
      Pattern.compile(
          "\"([^\"]*)\"|\\\\(.)|\\[\\$([^-\\]]*)[^]]*]|\\[[^]]*]|[_*].|(?i:general|e[+-])|[0#?.,@;]|(.)");

  /** A comma after the last digit shows 8000 as 8, and then a "k" only explains that. */
  private static final Pattern SCALED = Pattern.compile("[0#],(?![0#,])");

  private static final Pattern MULTIPLE = Pattern.compile("(?i)k|m|mn|thousands?|millions?");
  private static final Pattern LABEL = Pattern.compile("(?i)\\s*(lot|no\\.?|#)?\\s*");

  private static final Pattern DAY_AND_MONTH =
      Pattern.compile("(?i)(?<![dm])(?:(dd?\\W{1,4}mm?)|mm?\\W{1,4}dd?)\\W{1,4}y");

  /** The built-in formats that each reader's spreadsheet shows in its own country's order. */
  private static final Set<String> BY_LOCALE =
      Set.of("mm-dd-yy", "m/d/yy", "m/d/yyyy", "m/d/yy h:mm", "m/d/yyyy h:mm");

  static NumberFormat of(String code) {
    String bare = LITERALS.matcher(code).replaceAll("");
    Matcher zeros = ZEROS.matcher(bare.split(";", -1)[0]);
    boolean plain = zeros.matches();
    String text = text(code, NumberFormat::shown);
    boolean date = DATE_PARTS.matcher(bare).find();
    String units =
        bare.contains("%") ? "%" : units(text, SCALED.matcher(bare.replace(",,", ",")).find());
    return new NumberFormat(
        date,
        bare.contains("h") || bare.contains("H"),
        date ? text(code, NumberFormat::shownInDate) : units,
        !LABEL.matcher(text).matches(),
        plain ? zeros.group(1).length() : 0,
        plain && zeros.group(2) != null ? zeros.group(2).length() : 0,
        BY_LOCALE.contains(code) ? null : dayFirst(code));
  }

  private static @Nullable Boolean dayFirst(String code) {
    Matcher order = DAY_AND_MONTH.matcher(code);
    return order.find() ? Boolean.valueOf(order.group(1) != null) : null;
  }

  /** A code for a format that the library has none for. These are East Asian and Thai dates. */
  static String builtIn(int id) {
    boolean date = (id >= 27 && id <= 36) || (id >= 50 && id <= 58) || (id >= 71 && id <= 81);
    return date ? "yyyy-mm-dd" : "";
  }

  /** What is shown of a positive number, with spaces for its figures. */
  private static String text(String code, Function<MatchResult, String> shown) {
    return PART.matcher(code)
        .results()
        .takeWhile(part -> !part.group().equals(";"))
        .map(shown)
        .collect(Collectors.joining());
  }

  private static String shown(MatchResult part) {
    for (int group = 1; group <= part.groupCount(); group++) {
      if (part.group(group) != null) {
        return part.group(group);
      }
    }
    return " ";
  }

  /** An offset's zeros need no quotes in a date. */
  private static String shownInDate(MatchResult part) {
    if (part.group().equals("0")) {
      return "0";
    }
    return DATE_PARTS.matcher(part.group()).matches() ? " " : shown(part);
  }

  private static String units(String text, boolean scaled) {
    return Remarks.aboutAmounts(text)
        .filter(unit -> !(scaled && MULTIPLE.matcher(unit).matches()))
        .distinct()
        .collect(Collectors.joining(" "));
  }

  /** Lot 007 is often the number 7 shown with zeros, and lot 1.10 the number 1.1. */
  String pad(BigDecimal number) {
    if (number.scale() > 0) {
      return number.setScale(Math.max(number.scale(), decimals)).toPlainString();
    }
    String text = number.toPlainString();
    return number.signum() < 0 ? text : "0".repeat(Math.max(0, digits - text.length())) + text;
  }
}
