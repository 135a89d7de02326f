package gavel.catalogue;

import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a workbook's format says about a number.
 *
 * @param hours whether a date shows its time of day
 * @param unit the signs of currencies and other units that it shows, with spaces between
 * @param digits the least that a format of plain zeros shows before the point
 * @param decimals likewise, after the point
 */
record NumberFormat(boolean date, boolean hours, String unit, int digits, int decimals) {
  private static final Pattern LITERALS = Pattern.compile("\"[^\"]*\"|\\[[^]]*]|[\\\\_*].|General");
  private static final Pattern DATE_PARTS = Pattern.compile("(?i)[ymdhs]");
  private static final Pattern ZEROS = Pattern.compile("(0{1,30})(?:\\.(0{1,30}))?");

  /** A currency with its locale, such as [$€-407]. */
  private static final Pattern BRACKETED = Pattern.compile("\\[\\$([^-\\]]+)");

  /** Colours, locales, padding as wide as a character, and the marks that quote text. */
  private static final Pattern UNSHOWN = Pattern.compile("\\[[^]]*]|[_*].|[\"\\\\]");

  /** A comma after the last digit shows 8000 as 8, and then a "k" only explains that. */
  private static final Pattern SCALED = Pattern.compile("[0#],(?![0#,])");

  static NumberFormat of(String code) {
    String bare = LITERALS.matcher(code).replaceAll("");
    Matcher zeros = ZEROS.matcher(code);
    boolean plain = zeros.matches();
    return new NumberFormat(
        DATE_PARTS.matcher(bare).find(),
        bare.contains("h") || bare.contains("H"),
        bare.contains("%") ? "%" : units(code, SCALED.matcher(bare.replace(",,", ",")).find()),
        plain ? zeros.group(1).length() : 0,
        plain && zeros.group(2) != null ? zeros.group(2).length() : 0);
  }

  /** A code for a format that the library has none for. These are East Asian and Thai dates. */
  static String builtIn(int id) {
    boolean date = (id >= 27 && id <= 36) || (id >= 50 && id <= 58) || (id >= 71 && id <= 81);
    return date ? "yyyy-mm-dd" : "";
  }

  private static String units(String code, boolean scaled) {
    Stream<String> bracketed = BRACKETED.matcher(code).results().map(sign -> sign.group(1).strip());
    Stream<String> shown = Currencies.units(UNSHOWN.matcher(code).replaceAll(""));
    return Stream.concat(bracketed, shown.filter(unit -> !(scaled && Currencies.isMultiple(unit))))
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
