package gavel.gateway;

/**
 * Notices that a balancer has failed, by the end of its health checks. No requests would prove
 * nothing, since a quiet sale has none. Times are in milliseconds.
 */
final class BalancerChecks {
  /** Checks that last for less may be a person's, or those of a script that awaits a start. */
  private static final long STEADY_MILLIS = 10_000;

  private static final int STEADY_CHECKS = 5;
  private static final long LONGEST_INTERVAL_MILLIS = 35_000;
  private static final long JITTER_MILLIS = 1000;

  private int count;
  private long firstAt;
  private long lastAt;

  /** The longest of late. */
  private long interval;

  // The first and last clients that have come since the last check, if any.
  private long firstVisit = Long.MAX_VALUE;
  private long lastVisit = Long.MIN_VALUE;

  void checked(long now) {
    firstVisit = Long.MAX_VALUE;
    if (count == 0 || (!isSteady() && now - lastAt > LONGEST_INTERVAL_MILLIS)) {
      count = 0;
      firstAt = now;
      interval = 0;
    } else {
      long since = Math.min(now - lastAt, isSteady() ? patience() : LONGEST_INTERVAL_MILLIS);
      interval = Math.max(since, interval - interval / 8);
    }
    lastAt = now;
    count = Math.min(count + 1, STEADY_CHECKS);
  }

  boolean haveStopped(long now) {
    return isSteady() && now - Math.max(lastAt, lastVisit) > patience();
  }

  /**
   * Call if a client comes although the checks have stopped. A balancer that is starting or
   * stopping passes a few, so only a long run of them shows that its checks were turned off.
   */
  void visited(long now) {
    firstVisit = now > lastVisit + LONGEST_INTERVAL_MILLIS ? now : Math.min(firstVisit, now);
    lastVisit = now;
    if (now - firstVisit > LONGEST_INTERVAL_MILLIS) {
      count = 0;
    }
  }

  private boolean isSteady() {
    return count == STEADY_CHECKS && lastAt - firstAt >= STEADY_MILLIS;
  }

  private long patience() {
    return 2 * interval + JITTER_MILLIS;
  }
}
