package gavel.gateway.fanout;

/**
 * How fast a lane went round its watchers when it last could not keep up with them. It goes by the
 * clock, so it counts bids, arrivals and the machine's stalls, which {@link SweepRate} leaves out.
 */
final class LapRate {
  /** Fewer may be a tick's beats, which fit in the network's queue and so say little about it. */
  static final int CROWD = 1_000;

  private static final long SAMPLE_NANOS = 1_000_000_000;

  private volatile int watchersInGoodTime;
  private boolean wasBehind;
  private long slicedAt;
  private long writes;
  private long nanos;

  /** Notes a slice of the sweep that has just ended. */
  void swept(int sockets, int stillQueued, long now) {
    if (wasBehind) {
      writes += sockets;
      nanos += now - slicedAt;
    }
    wasBehind = stillQueued >= CROWD;
    slicedAt = now;
    if (nanos >= SAMPLE_NANOS) {
      watchersInGoodTime = (int) (SweepRate.GOOD_LAP_NANOS * writes / nanos);
      writes = 0;
      nanos = 0;
    }
  }

  /** Zero until a storm has measured it. For any thread. */
  int watchersInGoodTime() {
    return watchersInGoodTime;
  }
}
