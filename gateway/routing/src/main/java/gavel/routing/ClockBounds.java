package gavel.routing;

import gavel.ports.Deadlines;
import gavel.ports.Loop;

/**
 * The ledgers' time from both sides. Nothing shows how a round trip divides between its two ways,
 * so each use takes the side on which an error harms no bidder. See journal/countdown-clock.md.
 */
final class ClockBounds {
  /** A heartbeat that seems older may instead be from a node whose clock has stood still. */
  private static final long LONGEST_JOURNEY_MILLIS = Deadlines.SILENCE;

  private final ClusterClock earliest;
  private final ClusterClock latest;

  ClockBounds(Loop loop) {
    earliest = new ClusterClock(loop);
    latest = new ClusterClock(loop);
  }

  /** Takes the time in a heartbeat that was sent at most {@code journey} milliseconds ago. */
  void heard(String node, long time, long journey) {
    earliest.heard(node, time, 0);
    latest.heard(node, time, Math.min(journey, LONGEST_JOURNEY_MILLIS));
  }

  long heardAt() {
    return earliest.heardAt();
  }

  long earliest() {
    return earliest.now();
  }

  long latest() {
    return Math.max(earliest.now(), latest.now());
  }
}
