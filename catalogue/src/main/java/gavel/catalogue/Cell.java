package gavel.catalogue;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One cell, whatever kind of file it came from. */
record Cell(Kind kind, String text) {
  static final Cell EMPTY = new Cell(Kind.TEXT, "");

  /** How Excel is told to keep the zeros of 007 in a text file. */
  private static final Pattern GUARDED = Pattern.compile("=\"([^\"]*)\"");

  private static final Pattern FORMULA_ERROR =
      Pattern.compile("#(N/A|REF!|VALUE!|DIV/0!|NAME\\?|NUM!|NULL!|SPILL!|CALC!|#{3,})");

  enum Kind {
    TEXT,
    /** A workbook's number, with a decimal point and no grouping. */
    NUMBER,
    /** A workbook's date or time, in ISO 8601. */
    DATE,
    /** A formula that failed or was never calculated. */
    ERROR
  }

  static Cell of(String written) {
    int from = 0;
    int to = written.length();
    while (from < to && isPadding(written.charAt(from))) {
      from++;
    }
    while (from < to && isPadding(written.charAt(to - 1))) {
      to--;
    }
    if (from == to) {
      return EMPTY;
    }
    String text = written.substring(from, to).replace("\r\n", "\n").replace('\r', '\n');
    if (text.charAt(0) == '=') {
      Matcher guarded = GUARDED.matcher(text);
      text = guarded.matches() ? guarded.group(1) : text;
    }
    boolean failed = text.startsWith("#") && FORMULA_ERROR.matcher(text).matches();
    return new Cell(failed ? Kind.ERROR : Kind.TEXT, text);
  }

  /** Spaces, and the invisible marks that copying and old programs leave around a value. */
  private static boolean isPadding(char c) {
    return c <= ' ' || Character.isSpaceChar(c) || c == '\uFEFF' || c == '\u200B';
  }

  boolean isEmpty() {
    return text.isEmpty();
  }
}
