package gavel.catalogue;

import gavel.auction.state.Spellings;
import java.text.Normalizer;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One cell, whatever kind of file it came from.
 *
 * @param unit the signs of currencies and other units that a workbook's format shows beside it; for
 *     a date, any text, which may name a zone
 * @param dressed whether that format shows any text with it, as in V0012
 * @param dayFirst how that format orders a date's figures, if it surely says
 */
record SheetCell(Kind kind, String text, String unit, boolean dressed, @Nullable Boolean dayFirst) {
  static final SheetCell EMPTY = new SheetCell(Kind.TEXT, "");

  /** How Excel is told to keep the zeros of 007 in a text file. */
  private static final Pattern GUARDED = Pattern.compile("=\"([^\"]*)\"");

  private static final Pattern FORMULA_ERROR =
      Pattern.compile("#(N/A|REF!|VALUE!|DIV/0!|NAME\\?|NUM!|NULL!|SPILL!|CALC!|#{3,})");

  private static final Pattern GROUPING = Pattern.compile("[,' ]");
  private static final Pattern FORMATTED_WHOLE =
      Pattern.compile("(\\d+|[1-9]\\d{0,2}(?:[,' ]\\d{3}){1,5})(?:[.,]00?)?");

  /** No field takes more. Normalising, like changing case, can take quadratic time. */
  private static final int MAX_SAVED_CHARS = 100_000;

  private static final int MAX_WORD_CHARS = 30;

  enum Kind {
    TEXT,
    /** A workbook's number, with a decimal point and no grouping. */
    NUMBER,
    /** A workbook's date or time, in ISO 8601. */
    DATE,
    /** A formula that failed or was never calculated. */
    ERROR,
    /** Covered by a merged cell that starts in another column. */
    COVERED
  }

  SheetCell(Kind kind, String text) {
    this(kind, text, "", false, null);
  }

  static SheetCell of(String written) {
    String stripped = Spellings.stripped(written);
    if (stripped.isEmpty()) {
      return EMPTY;
    }
    String text = plain(stripped.replace("\r\n", "\n"));
    if (text.charAt(0) == '=') {
      Matcher guarded = GUARDED.matcher(text);
      text = guarded.matches() ? guarded.group(1) : text;
    }
    boolean failed = text.startsWith("#") && FORMULA_ERROR.matcher(text).matches();
    return new SheetCell(failed ? Kind.ERROR : Kind.TEXT, text);
  }

  /** Gives one spelling to what looks the same: accents, spaces, line ends and wide digits. */
  private static String plain(String text) {
    if (text.length() > MAX_SAVED_CHARS || isPlain(text)) {
      return text;
    }
    char[] chars = Normalizer.normalize(text, Normalizer.Form.NFC).toCharArray();
    for (int i = 0; i < chars.length; i++) {
      char c = chars[i];
      if (c == '\r') {
        chars[i] = '\n';
      } else if (c == '\u00A0' || c == '\u202F') {
        chars[i] = ' ';
      } else if (c >= '０' && c <= '９') {
        chars[i] = (char) (c - '０' + '0');
      }
    }
    return new String(chars);
  }

  /** Below the combining marks, normalising changes nothing. */
  private static boolean isPlain(String text) {
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c >= '\u0300' || c == '\r' || c == '\u00A0') {
        return false;
      }
    }
    return true;
  }

  /** The cell as its sheet shows it, for a message. */
  String shown() {
    return (unit.equals("%") || kind == Kind.DATE ? text : unit + text).replace('\n', ' ');
  }

  /** The text in lower case, if it is short enough to be a word or two that a field knows. */
  String word() {
    return text.length() > MAX_WORD_CHARS ? "" : text.toLowerCase(Locale.ROOT);
  }

  /** The text, without any grouping or empty decimals that a number format gave a whole number. */
  String bare() {
    Matcher whole = FORMATTED_WHOLE.matcher(text);
    return whole.matches() ? GROUPING.matcher(whole.group(1)).replaceAll("") : text;
  }

  boolean hasDigit() {
    return text.chars().anyMatch(Character::isDigit);
  }

  boolean isEmpty() {
    return text.isEmpty();
  }
}
