package gavel.mail;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.angus.mail.smtp.SMTPAddressFailedException;
import org.eclipse.angus.mail.smtp.SMTPSendFailedException;
import org.jspecify.annotations.Nullable;

/** A server's refusal of one command, with its text. */
record SmtpAnswer(String command, int code, String text) {
  /** RFC 3463's subject and detail, after the code. */
  private static final Pattern ENHANCED = Pattern.compile("^\\d{3}[ -]\\d\\.(\\d+\\.\\d+)");

  /** A bad or disabled mailbox. 1.7 and 1.8 are about the sender's address. */
  private static final Pattern OF_THE_MAILBOX = Pattern.compile("1\\.([1-6]|10)|2\\.1");

  /** Servers with no enhanced codes refuse to relay with the code for an unknown mailbox. */
  private static final Pattern OF_THE_SENDER = Pattern.compile("(?i)relay|auth|sender");

  /** The answer behind a failure, or null if the server gave none. */
  static @Nullable SmtpAnswer behind(@Nullable Throwable failure) {
    return switch (failure) {
      case null -> null;
      case SMTPAddressFailedException it ->
          new SmtpAnswer(it.getCommand(), it.getReturnCode(), ("" + it.getMessage()).strip());
      case SMTPSendFailedException it when it.getReturnCode() > 0 ->
          new SmtpAnswer(it.getCommand(), it.getReturnCode(), ("" + it.getMessage()).strip());
      default -> behind(failure.getCause());
    };
  }

  /** Any other refusal is about the server or the sender, and an operator can mend it. */
  boolean refusesTheMailbox() {
    if (code / 100 != 5 || !(command.startsWith("RCPT") || command.equals("."))) {
      return false;
    }
    Matcher enhanced = ENHANCED.matcher(text);
    return enhanced.find()
        ? OF_THE_MAILBOX.matcher(enhanced.group(1)).matches()
        : (code == 550 || code == 551 || code == 553) && !OF_THE_SENDER.matcher(text).find();
  }
}
