package gavel.routing;

import gavel.ports.Link;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * How many bytes of long commands a lane may have waiting on one ledger. A ledger must read a
 * command to refuse it, and bids wait behind that. So after it has refused one, and for as long as
 * a flood lasts, the lane keeps to a small share and refuses the rest itself.
 */
final class BulkWindow {
  /** As much as a ledger takes from all lanes together. */
  static final long WIDE_BYTES = 8L << 20;

  static final long NARROW_BYTES = 1L << 20;
  static final long NARROW_MILLIS = 3000;

  /** It is a flood once the lane has lately refused this many more than it has sent. */
  private static final int FLOOD = 16;

  private final Set<Call> waiting = new HashSet<>();
  private final Map<Link, Long> narrowUntil = new HashMap<>();
  private int surplus;

  boolean admits(Link owner, long now) {
    narrowUntil.values().removeIf(until -> until <= now);
    long bytes = waiting.stream().filter(c -> owner.equals(c.link)).mapToLong(Call::size).sum();
    boolean fits = bytes < (narrowUntil.containsKey(owner) ? NARROW_BYTES : WIDE_BYTES);
    surplus = Math.clamp(surplus + (fits ? -1 : 1), 0, FLOOD);
    if (surplus == FLOOD) {
      refused(owner, now);
    }
    return fits;
  }

  void refused(Link owner, long now) {
    narrowUntil.put(owner, now + NARROW_MILLIS);
  }

  void entered(Call call) {
    waiting.add(call);
  }

  void left(Call call) {
    waiting.remove(call);
  }
}
