package gavel.notify;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Limits each bidder's reminders in a day. Watching costs nothing and needs no approval, and the
 * address may be someone else's. Every other notice takes a binding bid, or a decision by staff.
 */
final class ReminderLimit {
  static final int LOTS_A_DAY = 100;

  private record Recipient(String bidder, Notice.Channel channel) {}

  /** Keys and not counts, so that trying a reminder again costs nothing. */
  private final Map<Recipient, Set<Notice.Key>> allowed = new HashMap<>();

  private long day;

  synchronized boolean allows(Notice.Key key, long now) {
    long today = Duration.ofMillis(now).toDays();
    if (today > day) {
      day = today;
      allowed.clear();
    }
    Set<Notice.Key> theirs =
        allowed.computeIfAbsent(new Recipient(key.bidder(), key.channel()), _ -> new HashSet<>());
    return theirs.contains(key) || (theirs.size() < LOTS_A_DAY && theirs.add(key));
  }
}
