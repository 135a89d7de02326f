package gavel.routing;

import gavel.protocol.wire.Echo;
import org.jspecify.annotations.Nullable;

/**
 * Bounds on a ledger node's monotonic clock, as one link shows it. A heartbeat was sent before it
 * came, and a watermark came after it was sent. The tightest bounds are kept while the link is
 * slow. But either clock can be slewed or suspended, so whatever tightens one bound may instead
 * show that both have moved, and the other is then measured again.
 */
final class NodeClock {
  private static final double DRIFT = 100e-6;

  /** The most by which Linux slews a clock. */
  private static final double SLEW = 0.1;

  /** A smaller change of a bound is not taken for a move. */
  private static final long JITTER_MILLIS = 5;

  /** So many echoes that are each the quickest of a run are taken for a slew. */
  private static final int FALLS_OF_A_SLEW = 4;

  // What to add to this lane's clock.
  private double least = Double.NEGATIVE_INFINITY;
  private double most = Double.POSITIVE_INFINITY;

  /** A lower bound that holds even if a slow link hides a slew. */
  private double leastIfSlewed = Double.NEGATIVE_INFINITY;

  private int falls;
  private long quickestOfRun = Long.MIN_VALUE;
  private boolean seemsSlewed;

  // The bounds from the quickest round trip since the last move.
  private double measuredLeast = Double.NEGATIVE_INFINITY;
  private double measuredMost = Double.POSITIVE_INFINITY;

  /** The echo of an earlier watermark may be from before a move. */
  private long roseAt = Long.MIN_VALUE;

  private long boundedAt;
  private @Nullable Echo lastEcho;
  private @Nullable Echo newEcho;

  NodeClock(long now) {
    boundedAt = now;
  }

  /** It counts together with the heartbeat that follows it. */
  void echo(Echo echo) {
    newEcho = echo;
  }

  /** Returns for at least how long this shows the lane's clock to have just stood still, or 0. */
  long heartbeat(long clock, long now) {
    drift(now);
    long low = clock - now;
    long stood = 0;
    if (low > measuredLeast + JITTER_MILLIS) {
      stood = lastEcho == null ? 0 : Math.max(0, low - mostIfSlewed(lastEcho, now));
      rise(low, now);
    }
    least = Math.max(least, (double) low);
    leastIfSlewed = Math.max(leastIfSlewed, (double) low);
    if (newEcho != null) {
      if (newEcho.getSentAt() >= roseAt || !isEchoed()) {
        roundTrip(low, Math.max(low, offset(newEcho)));
      }
      lookForSlew(low, offset(newEcho));
      lastEcho = newEcho;
      newEcho = null;
    }
    most = Math.max(most, least);
    return stood;
  }

  /** A gentle slew shows in few echoes, so while heartbeats seem slow a run outlasts jitter. */
  private void lookForSlew(long low, long high) {
    boolean beatsSeemSlow = low < least - JITTER_MILLIS;
    if (high < quickestOfRun) {
      falls++;
      quickestOfRun = high;
    } else if (!beatsSeemSlow || high > quickestOfRun + JITTER_MILLIS) {
      falls = 0;
      quickestOfRun = high;
    }
    seemsSlewed = falls >= FALLS_OF_A_SLEW || (seemsSlewed && beatsSeemSlow);
  }

  private void rise(long low, long now) {
    measuredMost += low - measuredLeast;
    measuredLeast = low;
    most = Math.max(most, measuredMost);
    roseAt = now;
  }

  private void roundTrip(long low, long high) {
    boolean fell = high < measuredMost - JITTER_MILLIS;
    if (fell || high - low <= measuredMost - measuredLeast) {
      measuredLeast = low;
      measuredMost = high;
      least = low;
      most = high;
    }
    most = Math.min(most, (double) high);
  }

  /** The earliest that the node's clock can have been at this time of the lane's. */
  long earliest(long local) {
    double bound = seemsSlewed ? Math.min(least, leastIfSlewed + Watermarks.DOUBT_MILLIS) : least;
    return local + Math.round(bound);
  }

  /** The latest. Before the first echo it lacks a round trip, which only the node has measured. */
  long latest(long local) {
    return local + Math.round(isEchoed() ? most : least);
  }

  boolean isEchoed() {
    return Double.isFinite(most);
  }

  private static long offset(Echo echo) {
    return echo.getReceivedAt() - echo.getSentAt();
  }

  private static long mostIfSlewed(Echo echo, long now) {
    return offset(echo) + Math.round((now - echo.getSentAt()) * SLEW);
  }

  private void drift(long now) {
    least -= (now - boundedAt) * DRIFT;
    most += (now - boundedAt) * DRIFT;
    leastIfSlewed -= (now - boundedAt) * SLEW;
    boundedAt = now;
  }
}
