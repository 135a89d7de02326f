package gavel.routing;

import gavel.protocol.wire.Echo;

/**
 * Bounds on a ledger node's monotonic clock, as one link shows it. A heartbeat was sent before it
 * came, and a watermark came after it was sent. The tightest bounds are kept while the link is
 * slow, and loosen only as fast as two clocks drift, or when a newer message contradicts them.
 */
final class NodeClock {
  private static final double DRIFT = 100e-6;

  // What to add to this lane's clock.
  private double least = Double.NEGATIVE_INFINITY;
  private double most = Double.POSITIVE_INFINITY;

  private long boundedAt;

  NodeClock(long now) {
    boundedAt = now;
  }

  void heartbeat(long clock, long now) {
    drift(now);
    least = Math.max(least, (double) (clock - now));
    most = Math.max(most, least);
  }

  void echo(Echo echo, long now) {
    drift(now);
    most = Math.min(most, (double) (echo.getReceivedAt() - echo.getSentAt()));
    least = Math.min(least, most);
  }

  /** The earliest that the node's clock can have been at this time of the lane's. */
  long earliest(long local) {
    return local + Math.round(least);
  }

  /** The latest. Before the first echo it lacks a round trip, which only the node has measured. */
  long latest(long local) {
    return local + Math.round(isEchoed() ? most : least);
  }

  boolean isEchoed() {
    return Double.isFinite(most);
  }

  private void drift(long now) {
    least -= (now - boundedAt) * DRIFT;
    most += (now - boundedAt) * DRIFT;
    boundedAt = now;
  }
}
