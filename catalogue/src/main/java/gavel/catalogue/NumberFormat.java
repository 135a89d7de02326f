package gavel.catalogue;

import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a workbook's format says about a number.
 *
 * @param unit the currency or percent sign that it shows, or ""
 * @param digits the least that a format of plain zeros shows before the point
 * @param decimals likewise, after the point
 */
record NumberFormat(boolean date, String unit, int digits, int decimals) {
  private static final Pattern LITERALS = Pattern.compile("\"[^\"]*\"|\\[[^]]*]|[\\\\_*].|General");
  private static final Pattern DATE_PARTS = Pattern.compile("(?i)[ymdhs]");
  private static final Pattern ZEROS = Pattern.compile("(0{1,30})(?:\\.(0{1,30}))?");

  /** A currency with its locale, such as [$€-407]. */
  private static final Pattern BRACKETED = Pattern.compile("\\[\\$([^-\\]]+)");

  /** Colours, locales, padding as wide as a character, and the marks that quote text. */
  private static final Pattern UNSHOWN = Pattern.compile("\\[[^]]*]|[_*].|[\"\\\\]");

  private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{Sc}]+");

  static NumberFormat of(String code) {
    String bare = LITERALS.matcher(code).replaceAll("");
    Matcher zeros = ZEROS.matcher(code);
    boolean plain = zeros.matches();
    return new NumberFormat(
        DATE_PARTS.matcher(bare).find(),
        bare.contains("%") ? "%" : currency(code),
        plain ? zeros.group(1).length() : 0,
        plain && zeros.group(2) != null ? zeros.group(2).length() : 0);
  }

  private static String currency(String code) {
    Matcher bracketed = BRACKETED.matcher(code);
    if (bracketed.find()) {
      return bracketed.group(1).strip();
    }
    return WORD.matcher(UNSHOWN.matcher(code).replaceAll(""))
        .results()
        .map(word -> word.group())
        .filter(Currencies::isMark)
        .findFirst()
        .orElse("");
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
