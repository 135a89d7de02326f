package gavel.auction.state;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The forms in which people and spreadsheets write one id. */
public final class Spellings {
  public static final Pattern DECIMAL = Pattern.compile("(\\d+)(?:\\.(\\d*?)0*)?");
  public static final Pattern DIGITS = Pattern.compile("\\d+");
  public static final String GUARD = "'";
  private static final Pattern LEADING_ZEROS = Pattern.compile("(?<![\\d.])0+(?=\\d)");

  private Spellings() {}

  /** A text without the spaces, and the invisible marks, that copying leaves around it. */
  public static String stripped(String text) {
    int from = 0;
    int to = text.length();
    while (from < to && isPadding(text.charAt(from))) {
      from++;
    }
    while (from < to && isPadding(text.charAt(to - 1))) {
      to--;
    }
    return text.substring(from, to);
  }

  private static boolean isPadding(char c) {
    return c <= ' ' || Character.isSpaceChar(c) || c == '\uFEFF' || c == '\u200B';
  }

  /** An id without the zeros that lead its numbers: 7A for 007A, but 1.01 as it is. */
  public static String unpadded(String id) {
    return id.indexOf('0') < 0 ? id : LEADING_ZEROS.matcher(id).replaceAll("");
  }

  /** An id without the apostrophe that has a spreadsheet keep it as text. */
  public static String unguarded(String id) {
    return id.length() > 1 && id.startsWith(GUARD) ? id.substring(1) : id;
  }

  /**
   * The same, and if it is a whole number, without its plus or leading zeros. Every bid may ask.
   */
  public static String plain(String id) {
    String bare = unguarded(id);
    if (!bare.startsWith("0") && !bare.startsWith("+")) {
      return bare;
    }
    String digits = bare.startsWith("+") ? bare.substring(1) : bare;
    return DIGITS.matcher(digits).matches() ? unpadded(digits) : bare;
  }

  /** An id that is a number without the zeros that end its fraction, or else the id itself. */
  public static String trimmed(String id) {
    Matcher number = DECIMAL.matcher(id);
    if (!number.matches() || number.group(2) == null) {
      return id;
    }
    return number.group(2).isEmpty() ? number.group(1) : number.group(1) + "." + number.group(2);
  }
}
