package gavel.gateway.photographs;

import java.text.Normalizer;
import java.util.Comparator;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What the name of a photograph's file says.
 *
 * @param folder the path before it, in small letters and with forward slashes; or empty
 * @param stem without its folder or a picture's extension
 * @param isPicture whether it had such an extension
 */
record FileName(String folder, String stem, boolean isPicture) {
  static final Comparator<FileName> ORDER =
      Comparator.comparingInt(FileName::position).thenComparing(FileName::key);

  private static final Pattern EXTENSION =
      Pattern.compile("(?i)(\\.(jpe?g|jpe|jfif|png|tiff?|webp|gif|bmp))$");

  /** As in 27_2, 27-2, 27_b and 27 (2). */
  private static final Pattern NUMBERED =
      Pattern.compile("(?s)(.*[^ _.-])(?:[ _.-]{1,3}([0-9]{1,6}|[a-zA-Z])| ?\\(([0-9]{1,6})\\))");

  private static final Pattern LETTERED = Pattern.compile("(?s)(.*[0-9])[ .-]{1,3}([a-zA-Z])");

  private static final int FIRST_LETTER = 1_000_000;

  static FileName of(String name) {
    String file = withoutFolder(name);
    String folder = composed(name.substring(0, name.length() - file.length())).replace('\\', '/');
    Matcher extension = EXTENSION.matcher(composed(file));
    return new FileName(
        folder.toLowerCase(Locale.ROOT).replaceFirst("^\\.?/", ""),
        extension.replaceFirst("").strip(),
        extension.reset().find());
  }

  static String withoutFolder(String name) {
    return name.substring(Math.max(name.lastIndexOf('/'), name.lastIndexOf('\\')) + 1);
  }

  /** A Mac writes an accent as a character of its own. */
  private static String composed(String text) {
    return Normalizer.normalize(text, Normalizer.Form.NFC);
  }

  /** Whether this path, which a catalogue gave, may lead to the folder of a file that is sent. */
  boolean isBeside(FileName sent) {
    return !sent.folder.isEmpty() && ("/" + folder).endsWith("/" + sent.folder);
  }

  /** Two names with one key are the same photograph of a lot. */
  String key() {
    return stem.toLowerCase(Locale.ROOT);
  }

  /** The stem without the photograph's number, if it ends in one. */
  @Nullable String beforeNumber() {
    Matcher parts = NUMBERED.matcher(stem);
    return parts.matches() ? parts.group(1) : null;
  }

  /** 27-A may be lot 27A, as well as a photograph of lot 27. An underscore says the latter. */
  @Nullable String withLetterJoined() {
    Matcher parts = LETTERED.matcher(stem);
    return parts.matches() ? parts.group(1) + parts.group(2) : null;
  }

  private int position() {
    Matcher parts = NUMBERED.matcher(key());
    if (!parts.matches()) {
      return -1;
    }
    String number = parts.group(2) != null ? parts.group(2) : parts.group(3);
    char first = number.charAt(0);
    return Character.isDigit(first) ? Integer.parseInt(number) : FIRST_LETTER + first;
  }
}
