package gavel.gateway;

import org.jspecify.annotations.Nullable;

/**
 * Notices that a balancer has failed, by the end of its health checks. No requests would prove
 * nothing, since a quiet sale has none. Times are in milliseconds.
 */
final class BalancerChecks {
  /** Null while there are no checks to miss. */
  private @Nullable CheckInterval interval;

  private long lastAt;

  // The first and last clients that have come since the last check, if any.
  private long firstVisit = Long.MAX_VALUE;
  private long lastVisit = Long.MIN_VALUE;

  void checked(long now) {
    firstVisit = Long.MAX_VALUE;
    lastAt = now;
    if (interval == null) {
      interval = new CheckInterval(now);
    } else {
      interval.checked(now);
    }
  }

  boolean haveStopped(long now) {
    return interval != null && now - Math.max(lastAt, lastVisit) > interval.patience();
  }

  /**
   * Call if a client comes although the checks have stopped. A balancer that is starting or
   * stopping passes a few, so only a long run of them shows that its checks were turned off.
   */
  void visited(long now) {
    firstVisit = now > lastVisit + CheckInterval.LONGEST_MILLIS ? now : Math.min(firstVisit, now);
    lastVisit = now;
    if (now - firstVisit > CheckInterval.LONGEST_MILLIS) {
      interval = null;
    }
  }
}
