package gavel.routing;

import gavel.ports.Deadlines;
import gavel.ports.Loop;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The median of the ledger nodes' times, carried forward on this machine's monotonic clock. A
 * heartbeat that has waited, as in a pause of this process, makes its node look slow. So a node's
 * time falls only gradually, or once its heartbeats have said so for a while.
 */
final class ClusterClock {
  private static final long FORGET_MILLIS = 60_000;

  /**
   * Hundreds of nodes each send heartbeats five times a second, too often to sort them all after
   * each.
   */
  private static final long MEDIAN_MILLIS = Deadlines.GATEWAY_HEARTBEAT;

  private static final int FEW = 8;

  /** More than a clock that is running slow loses between two heartbeats. */
  private static final long GRADUAL_MILLIS = 20;

  private static final long DOUBT_MILLIS = 2000;

  /** A silence counts for no more than this, since it may have been this process's own. */
  private static final long LONGEST_GAP_MILLIS = Deadlines.LATE_HEARTBEAT;

  /** The offset includes the journey. {@code at} is on the scale of {@link #listened}. */
  private record Sample(long offset, long journey, long at) {}

  private final Loop loop;
  private final Map<String, Sample> samples = new LinkedHashMap<>();
  private long offset;
  private long heardAt;

  /** For how long heartbeats have been arriving. */
  private long listened;

  private boolean changed;
  private long nextMedianAt = Long.MIN_VALUE;

  ClusterClock(Loop loop) {
    this.loop = loop;
    heardAt = loop.millis();
    offset = loop.wallMillis() - heardAt;
  }

  /** Takes a heartbeat's time, and the milliseconds to allow for its journey. */
  void heard(String node, long time, long journey) {
    long now = loop.millis();
    listened += Math.min(now - heardAt, LONGEST_GAP_MILLIS);
    heardAt = now;
    Sample last = samples.get(node);
    if (last == null
        // A smaller allowance is no sign that a heartbeat has waited.
        || time - now + Math.max(journey, last.journey()) >= last.offset() - GRADUAL_MILLIS
        || listened - last.at() >= DOUBT_MILLIS) {
      samples.put(node, new Sample(time + journey - now, journey, listened));
      changed = true;
    }
  }

  long heardAt() {
    return heardAt;
  }

  long now() {
    long now = loop.millis();
    if (changed && (samples.size() <= FEW || now >= nextMedianAt)) {
      changed = false;
      nextMedianAt = now + MEDIAN_MILLIS;
      samples.values().removeIf(sample -> listened - sample.at() > FORGET_MILLIS);
      long[] offsets = samples.values().stream().mapToLong(Sample::offset).sorted().toArray();
      if (offsets.length > 0) {
        // With an even number of samples, the last estimate breaks the tie.
        offset = Math.clamp(offset, offsets[(offsets.length - 1) / 2], offsets[offsets.length / 2]);
      }
    }
    return now + offset;
  }
}
