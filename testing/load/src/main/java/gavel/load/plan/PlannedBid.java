package gavel.load.plan;

import java.util.regex.Pattern;

/**
 * One bid, and what its bidder's link will do to it.
 *
 * @param due when it is first to reach the wire
 * @param again when the second request is due, for the mishaps that have one; for a lost request,
 *     when the request that never left was due
 */
public record PlannedBid(
    int id, int bidder, int lot, long amount, boolean max, long due, Mishap mishap, long again) {

  private static final Pattern KEY = Pattern.compile("k\\d{1,9}");

  /** What goes wrong on purpose. */
  public enum Mishap {
    NONE,
    /** The first request never leaves the device, and the retry goes through another gateway. */
    LOST_REQUEST,
    /** The device misses the answer, and asks again through another gateway. */
    LOST_REPLY,
    /** A copy goes through another gateway while the first is still in flight. */
    DOUBLE_SEND,
    /** Once the bid is answered, its key is sent again with another amount. */
    KEY_REUSE
  }

  public String key() {
    return "k" + id;
  }

  /** The id of the bid with this key, or -1 if no bid could have it. */
  public static int idOf(String key) {
    return KEY.matcher(key).matches() ? Integer.parseInt(key.substring(1)) : -1;
  }

  /** How many requests this puts on the wire when nothing else fails. */
  public int requests() {
    return mishap == Mishap.NONE || mishap == Mishap.LOST_REQUEST ? 1 : 2;
  }
}
