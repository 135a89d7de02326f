package gavel.routing;

import gavel.ports.Loop;
import java.util.LinkedHashMap;
import java.util.Map;

/** The median of the ledger nodes' times, carried forward on this machine's monotonic clock. */
final class ServerClock {
  private static final long FORGET_MILLIS = 60_000;

  /** Hundreds of nodes each beat five times a second, too often to sort them all after each. */
  private static final long MEDIAN_MILLIS = 200;

  private static final int FEW = 8;

  private record Sample(long offset, long at) {}

  private final Loop loop;
  private final Map<String, Sample> samples = new LinkedHashMap<>();
  private long offset;
  private boolean changed;
  private long nextMedianAt = Long.MIN_VALUE;

  ServerClock(Loop loop) {
    this.loop = loop;
    offset = loop.wallMillis() - loop.millis();
  }

  void heard(String node, long time) {
    long now = loop.millis();
    samples.put(node, new Sample(time - now, now));
    changed = true;
  }

  long now() {
    long now = loop.millis();
    if (changed && (samples.size() <= FEW || now >= nextMedianAt)) {
      changed = false;
      nextMedianAt = now + MEDIAN_MILLIS;
      samples.values().removeIf(sample -> now - sample.at() > FORGET_MILLIS);
      long[] offsets = samples.values().stream().mapToLong(Sample::offset).sorted().toArray();
      if (offsets.length > 0) {
        // With an even number of samples, the last estimate breaks the tie.
        offset = Math.clamp(offset, offsets[(offsets.length - 1) / 2], offsets[offsets.length / 2]);
      }
    }
    return now + offset;
  }
}
