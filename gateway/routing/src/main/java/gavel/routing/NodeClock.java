package gavel.routing;

import gavel.protocol.wire.Echo;

/**
 * Bounds on a ledger node's monotonic clock, as one link shows it. A beat was sent before it came,
 * and a watermark came after it was sent. The tightest bounds are kept while the link is slow, and
 * loosen only as fast as two clocks drift, or when a newer message contradicts them.
 */
final class NodeClock {
  private static final double DRIFT = 100e-6;

  /** The first few round trips may all have met one pause. */
  private static final int ENOUGH_ECHOES = 5;

  // What to add to this lane's clock.
  private double least = Double.NEGATIVE_INFINITY;
  private double most = Double.POSITIVE_INFINITY;

  private long boundedAt;
  private long echoes;

  NodeClock(long now) {
    boundedAt = now;
  }

  void beat(long clock, long now) {
    drift(now);
    least = Math.max(least, (double) (clock - now));
    most = Math.max(most, least);
  }

  void echo(Echo echo, long now) {
    drift(now);
    echoes++;
    most = Math.min(most, (double) (echo.getReceivedAt() - echo.getSentAt()));
    least = Math.min(least, most);
  }

  /** The earliest that the node's clock can have been at this time of the lane's. */
  long earliest(long local) {
    return local + Math.round(least);
  }

  /** The latest, once that has been measured. */
  long latest(long local) {
    return local + Math.round(echoes < ENOUGH_ECHOES ? least : most);
  }

  private void drift(long now) {
    least -= (now - boundedAt) * DRIFT;
    most += (now - boundedAt) * DRIFT;
    boundedAt = now;
  }
}
