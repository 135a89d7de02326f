package gavel.catalogue;

import java.util.regex.Pattern;

/** What people write in a column of codes or names where there is none to give. */
final class Placeholders {
  private static final Pattern NONE =
      Pattern.compile("(?i)n/a|n\\.a\\.?|not applicable|none|null|nil|[-–—?]+");

  private static final Pattern YES_OR_NO =
      Pattern.compile("(?i)y(es)?|no?|na|true|false|x|0([.,]0+)?");

  private static final Pattern UNDECIDED =
      Pattern.compile(
          "(?i)[(\\[]?(t[./]?b[./]?[acd]|to be (advised|announced|confirmed|decided|determined)"
              + "|unknown|not known|unassigned|pending)[.?)\\]]*");

  private static final Pattern ANYBODY =
      Pattern.compile(
          "(?i)0+([.,]0+)?|na|nan|guest|anon(ymous)?|unsold|not sold|passed|floor( bid(der)?)?|(sale)?room"
              + "|ditto|(same )?as above|[^\\p{L}\\p{N}]+");

  private Placeholders() {}

  static boolean saysNone(SheetCell cell) {
    return saysNone(cell.text());
  }

  static boolean saysNone(String text) {
    return NONE.matcher(text).matches();
  }

  /** Whether a cell for an id stands for nobody in particular, so that many may share it. */
  static boolean namesNobody(String text) {
    return saysNone(text) || saysUndecided(text) || ANYBODY.matcher(text).matches();
  }

  /** Whether it says that there is one, which has yet to be given. */
  static boolean saysUndecided(String text) {
    return UNDECIDED.matcher(text).matches();
  }

  /** Whether it may say that there is a code or none, and not which. */
  static boolean mayBeYesOrNo(SheetCell cell) {
    return YES_OR_NO.matcher(cell.text()).matches();
  }
}
