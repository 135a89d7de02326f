package gavel.gateway.fanout;

import java.util.Arrays;

/**
 * How fast a lane has lately swept, waits for the network included. Machines of one size differ
 * threefold, and the slowest sets a sale's slowest screens. Only long sweeps count: ordinary beats
 * cost less the more there are, so they would make a full gateway look fast. {@link LapRate} says
 * what one really carries.
 */
final class SweepRate {
  /** A gateway can carry as many watchers as it writes to in this time. */
  static final double GOOD_LAP_NANOS = 200e6;

  /** It goes by their median, so that a freeze of any length counts for nothing. */
  static final int SAMPLES_KEPT = 5;

  private static final int LEAST_SAMPLES = 3;

  /** Long enough to meet a host's quota, which is counted in tenths of a second. */
  private static final long NANOS_A_SAMPLE = 250_000_000;

  private final double[] kept = new double[SAMPLES_KEPT];
  private volatile int watchersInGoodTime;
  private long samples;
  private long writes;
  private long nanos;

  void swept(int sockets, long tookNanos) {
    writes += sockets;
    nanos += tookNanos;
    if (nanos >= NANOS_A_SAMPLE) {
      sample();
    }
  }

  private void sample() {
    kept[(int) (samples++ % SAMPLES_KEPT)] = GOOD_LAP_NANOS * writes / nanos;
    writes = 0;
    nanos = 0;
    if (samples >= LEAST_SAMPLES) {
      double[] sorted = Arrays.copyOf(kept, (int) Math.min(samples, SAMPLES_KEPT));
      Arrays.sort(sorted);
      watchersInGoodTime = Math.max(1, (int) sorted[sorted.length / 2]);
    }
  }

  long samples() {
    return samples;
  }

  /** Zero until it has been measured. For any thread. */
  int watchersInGoodTime() {
    return watchersInGoodTime;
  }
}
