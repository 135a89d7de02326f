package gavel.routing;

import gavel.ports.Deadlines;
import gavel.ports.Loop;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/** How far this machine's wall clock is from the median of its own and the ledger nodes'. */
final class WallClockCheck {
  /** More than a heartbeat can be delayed on a link that is kept. */
  private static final long TOLERATED_MILLIS = Deadlines.RELINK;

  /** Heartbeats that waited through a pause look slow, until the next ones come. */
  private static final long STEADY_MILLIS = Deadlines.MISSED_HEARTBEATS;

  private record Sample(long ahead, long at) {}

  private final Loop loop;
  private final Map<String, Sample> byNode = new HashMap<>();
  private long candidate;
  private long candidateSince;
  private long correction;
  private boolean isMeasured;
  private volatile long firstDisagreement;

  WallClockCheck(Loop loop) {
    this.loop = loop;
  }

  void heard(String node, long wallClock) {
    byNode.put(node, new Sample(wallClock - loop.wallMillis(), loop.millis()));
    long apart = Math.abs(wallClock - loop.wallMillis());
    if (!isMeasured && apart > Math.max(TOLERATED_MILLIS, firstDisagreement)) {
      firstDisagreement = apart;
    }
  }

  /** Whether enough nodes have ever been heard, for long enough, to settle the correction. */
  boolean isMeasured() {
    return isMeasured;
  }

  /** Until then, the most by which any node has clearly differed. Any thread may ask. */
  long firstDisagreement() {
    return firstDisagreement;
  }

  /** What to add to the wall clock. It is 0 unless that is clearly wrong. */
  long correction() {
    return correction;
  }

  /** The cell has so many ledger nodes, of which two can outvote this machine. */
  void tick(int nodes) {
    long now = loop.millis();
    byNode.values().removeIf(sample -> now - sample.at() > Deadlines.STALE);
    if (byNode.isEmpty()) {
      candidateSince = now;
      return;
    }
    long[] ahead =
        LongStream.concat(LongStream.of(0), byNode.values().stream().mapToLong(Sample::ahead))
            .sorted()
            .toArray();
    // A tie goes to this machine.
    long median = Math.clamp(0, ahead[(ahead.length - 1) / 2], ahead[ahead.length / 2]);
    if (Math.abs(median - candidate) > Deadlines.STALE) {
      candidate = median;
      candidateSince = now;
    } else if (now - candidateSince >= STEADY_MILLIS) {
      correction = Math.abs(candidate) > TOLERATED_MILLIS ? candidate : 0;
      isMeasured |= byNode.size() >= Math.min(2, nodes);
    }
  }
}
