package gavel.gateway.signin;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import gavel.gateway.admission.TokenBucket;
import gavel.gateway.auth.SelfMade;
import gavel.gateway.config.HouseSignIn;
import gavel.gateway.json.Problem;
import gavel.mail.Handover;
import gavel.mail.Mail;
import java.io.IOException;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One house's sign-in links by email, and how often this gateway sends them. */
public final class MailedLinks {
  public static final Duration LIFE = Duration.ofMinutes(30);

  private static final Logger log = LoggerFactory.getLogger(MailedLinks.class);

  private static final int ID_DIGITS = 32;
  private static final int REMEMBERED = 65_536;

  /** So many at once for each key, and then one every so many seconds. */
  private final class Allowance {
    private final Cache<Object, TokenBucket> buckets =
        Caffeine.newBuilder().maximumSize(REMEMBERED).executor(Runnable::run).build();
    private final int burst;
    private final int seconds;

    Allowance(int burst, int seconds) {
      this.burst = burst;
      this.seconds = seconds;
    }

    synchronized boolean take(Object key) {
      long now = nanos.getAsLong();
      TokenBucket bucket = buckets.get(key, _ -> new TokenBucket(1, (burst - 1L) * seconds, now));
      if (bucket.isOverdrawnBy(0, now)) {
        return false;
      }
      bucket.spend(seconds, now);
      return true;
    }

    synchronized void giveBack(Object key) {
      TokenBucket bucket = buckets.getIfPresent(key);
      if (bucket != null) {
        bucket.spend(-seconds, nanos.getAsLong());
      }
    }
  }

  private final String house;
  private final HouseSignIn.ByEmail by;
  private final LongSupplier nanos;

  /** A whole saleroom may share one address. */
  private final Allowance networks = new Allowance(200, 10);

  private final Allowance mailboxes = new Allowance(3, 300);

  MailedLinks(String house, HouseSignIn.ByEmail by, LongSupplier nanos) {
    this.house = house;
    this.by = by;
    this.nanos = nanos;
  }

  /**
   * The id of whoever can read the mail that is sent to exactly this address.
   *
   * @param salt the house's, which keeps the id from confirming a guess. An older house has none
   */
  public String bidderAt(String address, String salt) {
    String hash = Hashes.of("bidder" + salt, house, address);
    return SelfMade.MAILED_ID_PREFIX + hash.substring(0, ID_DIGITS);
  }

  /** Counts a request against its sender's network, or throws a {@link Problem}. */
  public void admit(Object network) {
    if (!networks.take(network)) {
      throw new Problem(
          429, "rate_limited", "too many links have been asked for from here; wait a minute");
    }
  }

  /**
   * Tags share one allowance, apart from the bare address, whose owner they could else shut out.
   */
  private static String mailboxOf(String address) {
    return address.replaceFirst("\\+[^@]*@", "+@");
  }

  /**
   * Waits for the mail server. It says nothing of a mailbox that the server does not know. A link
   * that may have gone counts as sent.
   *
   * @return false if it was withheld, and other tags of the mailbox may be why
   */
  public boolean send(String address, String saleTitle, String url) {
    String mailbox = mailboxOf(address);
    return sendWithin(mailbox, address, saleTitle, url) || mailbox.equals(address);
  }

  /**
   * For a tagged address that has an account, and so an allowance of its own besides. Only the
   * mailbox's owner can make one.
   */
  public void sendToAccount(String address, String saleTitle, String url) {
    try {
      sendWithin(address, address, saleTitle, url);
    } catch (Problem _) {
      // It is in the log, and the requester has had their answer.
    }
  }

  private boolean sendWithin(String mailbox, String address, String saleTitle, String url) {
    if (!mailboxes.take(mailbox)) {
      return false;
    }
    String text =
        """
        Open this link on the device from which you will bid:

        %s

        It works once, within %d minutes. Do not pass it on, because whoever
        opens it can bid as you. If you did not ask for it, ignore this message.
        """
            .formatted(url, LIFE.toMinutes());
    try {
      var mail = new Mail(house, by.from(), address, "Sign in: " + saleTitle, text);
      switch (by.mailer().send(mail)) {
        case Handover.Sent _ -> {}
        case Handover.Refused _ ->
            log.warn("The mail server refused the recipient of a sign-in link for {}", house);
        case Handover.Unconfirmed(String cause) ->
            log.warn("The mail server did not confirm a sign-in link for {}: {}", house, cause);
      }
      return true;
    } catch (IOException e) {
      mailboxes.giveBack(mailbox);
      log.warn("Cannot send a sign-in link for {}: {}", house, e.toString());
      throw new Problem(503, "mail_unavailable", "the auction house cannot send mail just now");
    }
  }
}
