package gavel.gateway.fanout;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Decides which of the pages that are out of touch should look for another server. A lane cannot
 * tell dead ledgers from being cut off itself, and a whole crowd's dials would swamp the servers
 * for nothing. So a few look, and the rest follow if those leave. See journal/out-of-touch.md.
 */
final class Outages {
  static final int SCOUTS = 8;

  /** Fewer may only have closed their tabs. */
  static final int CONVINCING = 3;

  /** The pages of one sale that have been told that they are out of touch. */
  private static final class Outage {
    final Set<Touch> scouts = new LinkedHashSet<>();
    final Set<Touch> others = new LinkedHashSet<>();
    int scoutsGone;
  }

  private final Map<String, Outage> bySale = new HashMap<>();

  /** Counts a page in, if it is new, and returns whether it should look elsewhere. */
  boolean enter(String sale, Touch page) {
    Outage outage = bySale.computeIfAbsent(sale, _ -> new Outage());
    if (outage.scouts.size() < SCOUTS && !outage.others.contains(page)) {
      outage.scouts.add(page);
    }
    if (outage.scouts.contains(page)) {
      return true;
    }
    outage.others.add(page);
    return outage.scoutsGone >= CONVINCING;
  }

  /**
   * @param isGone whether its stream has ended while it was still out of touch
   */
  void leave(String sale, Touch page, boolean isGone) {
    Outage outage = bySale.get(sale);
    if (outage == null) {
      return;
    }
    outage.others.remove(page);
    if (outage.scouts.remove(page) && isGone && ++outage.scoutsGone == CONVINCING) {
      outage.others.forEach(Touch::tellAgain);
    }
    if (outage.scouts.isEmpty() && outage.others.isEmpty()) {
      bySale.remove(sale);
    }
  }
}
