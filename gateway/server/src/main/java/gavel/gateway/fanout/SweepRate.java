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

  private static final int SAMPLES_KEPT = 7;
  private static final int LEAST_SAMPLES = 5;

  /** Long enough to meet a host's quota, which is counted in tenths of a second. */
  private static final long NANOS_A_SAMPLE = 250_000_000;

  private final int[] kept = new int[SAMPLES_KEPT];
  private volatile int median;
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
    kept[(int) (samples++ % SAMPLES_KEPT)] = Math.max(1, (int) (GOOD_LAP_NANOS * writes / nanos));
    writes = 0;
    nanos = 0;
    if (samples >= LEAST_SAMPLES) {
      int[] sorted = Arrays.copyOf(kept, (int) Math.min(samples, SAMPLES_KEPT));
      Arrays.sort(sorted);
      median = sorted[sorted.length / 2];
    }
  }

  /** The watchers that are written to in 200 ms, or 0 until measured. For any thread. */
  int median() {
    return median;
  }
}
