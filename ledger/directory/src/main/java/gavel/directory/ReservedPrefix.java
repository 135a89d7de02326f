package gavel.directory;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A URL and a bar, such as {@code https://shop.example|}. No gateway lets a subject complete such a
 * beginning, so a provider can be given one without any other gateway's knowing.
 */
public final class ReservedPrefix {
  private static final Pattern FORM = Pattern.compile("https?://[^|]*\\|");

  private ReservedPrefix() {}

  /** The length of the one with which an id begins, or 0. */
  public static int lengthIn(String id) {
    Matcher form = FORM.matcher(id);
    return form.lookingAt() ? form.end() : 0;
  }
}
