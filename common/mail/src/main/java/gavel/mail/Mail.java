package gavel.mail;

import java.util.regex.Pattern;

/**
 * One plain-text message to one person.
 *
 * @param fromName shown beside the sender's address
 */
public record Mail(String fromName, String from, String to, String subject, String text) {
  /** SMTP's own limit. */
  public static final int MAX_ADDRESS_CHARS = 254;

  /** No name, list, comment, quoting or route, since each could send it somewhere else. */
  private static final Pattern ADDRESS =
      Pattern.compile(
          "[\\w'+=&#$*/?^{}~-]+(\\.[\\w'+=&#$*/?^{}~-]+)*@[\\p{Alnum}-]+(\\.[\\p{Alnum}-]+)*");

  private static final Pattern BREAKS = Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}]+");

  public Mail {
    if (!isAddress(from) || !isAddress(to)) {
      throw new IllegalArgumentException("mail needs two plain addresses");
    }
    fromName = BREAKS.matcher(fromName).replaceAll(" ");
    subject = BREAKS.matcher(subject).replaceAll(" ");
  }

  /** Whether this is one bare address, in ASCII. */
  public static boolean isAddress(String text) {
    return text.length() <= MAX_ADDRESS_CHARS && ADDRESS.matcher(text).matches();
  }
}
