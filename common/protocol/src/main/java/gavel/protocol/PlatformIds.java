package gavel.protocol;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The ids of other platforms' bidders. Each names its platform, so no recovery can lose that. */
public final class PlatformIds {
  private static final String PREFIX = "platform:";
  private static final String CODE = "[a-z0-9_-]{1,32}";
  private static final Pattern BIDDER =
      Pattern.compile(PREFIX + "(" + CODE + "):(?:paddle:([1-9][0-9]{0,8})|buyer:.+)");

  private PlatformIds() {}

  public static boolean isCode(String code) {
    return code.matches(CODE);
  }

  /** The name that its key has in histories and revocations. */
  public static String ofKey(String platform) {
    return PREFIX + platform;
  }

  /** The reverse of {@link #ofKey}, or "". */
  public static String platformOfKey(String name) {
    return name.startsWith(PREFIX) ? name.substring(PREFIX.length()) : "";
  }

  /** Stands for whoever has that paddle, until the platform's results name them. */
  public static String ofPaddle(String platform, int paddle) {
    return PREFIX + platform + ":paddle:" + paddle;
  }

  public static String ofBuyer(String platform, String id) {
    return PREFIX + platform + ":buyer:" + id;
  }

  /** The code in a bidder's id, or "". */
  public static String platform(String bidder) {
    Matcher id = BIDDER.matcher(bidder);
    return id.matches() ? id.group(1) : "";
  }

  /** The paddle that a bidder's id stands for, or 0. */
  public static int paddle(String bidder) {
    Matcher id = BIDDER.matcher(bidder);
    return id.matches() && id.group(2) != null ? Integer.parseInt(id.group(2)) : 0;
  }
}
