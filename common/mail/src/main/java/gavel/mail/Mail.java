package gavel.mail;

import java.net.IDN;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * One plain-text message to one person.
 *
 * @param fromName shown beside the sender's address
 * @param headers more of them, such as a Message-ID, in printable ASCII
 */
public record Mail(
    String fromName,
    String from,
    String to,
    String subject,
    String text,
    Map<String, String> headers) {
  /** SMTP's own limit. */
  public static final int MAX_ADDRESS_CHARS = 254;

  /** No name, list, comment, quoting or route, since each could send it somewhere else. */
  private static final Pattern ADDRESS =
      Pattern.compile(
          "[\\w'+=&#$*/?^{}~-]+(\\.[\\w'+=&#$*/?^{}~-]+)*@[\\p{Alnum}-]+(\\.[\\p{Alnum}-]+)*");

  private static final Pattern BREAKS = Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}]+");

  /** A subject with no spaces cannot be folded, and servers refuse a line of 1,000. */
  private static final Pattern TOO_LONG = Pattern.compile("^(.{200}).+");

  private static final Pattern PRINTABLE = Pattern.compile("\\p{Print}*");

  public Mail {
    if (!isAddress(from) || !isAddress(to)) {
      throw new IllegalArgumentException("mail needs two plain addresses");
    }
    if (!headers.values().stream().allMatch(PRINTABLE.asMatchPredicate())) {
      throw new IllegalArgumentException("a header must be printable ASCII");
    }
    fromName = BREAKS.matcher(fromName).replaceAll(" ");
    subject = TOO_LONG.matcher(BREAKS.matcher(subject).replaceAll(" ")).replaceFirst("$1...");
  }

  public Mail(String fromName, String from, String to, String subject, String text) {
    this(fromName, from, to, subject, text, Map.of());
  }

  /** An address with its domain as mail servers spell it, or as it was if that is no domain. */
  public static String inAscii(String address) {
    int domain = address.lastIndexOf('@') + 1;
    try {
      return address.substring(0, domain) + IDN.toASCII(address.substring(domain));
    } catch (IllegalArgumentException _) {
      return address;
    }
  }

  /** Whether this is one bare address, in ASCII. */
  public static boolean isAddress(String text) {
    return text.length() <= MAX_ADDRESS_CHARS && ADDRESS.matcher(text).matches();
  }
}
