package gavel.catalogue;

import java.util.regex.Pattern;

/** What people write in a column of codes or names where there is none to give. */
final class Placeholders {
  private static final Pattern NONE =
      Pattern.compile("(?i)n/a|n\\.a\\.?|not applicable|none|null|nil|[-–—?]+");

  private static final Pattern YES_OR_NO =
      Pattern.compile("(?i)y(es)?|no?|na|true|false|x|0([.,]0+)?");

  private Placeholders() {}

  static boolean saysNone(SheetCell cell) {
    return NONE.matcher(cell.text()).matches();
  }

  /** Whether it may say that there is a code or none, and not which. */
  static boolean mayBeYesOrNo(SheetCell cell) {
    return YES_OR_NO.matcher(cell.text()).matches();
  }
}
