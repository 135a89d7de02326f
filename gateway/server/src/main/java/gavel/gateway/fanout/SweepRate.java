package gavel.gateway.fanout;

/**
 * How fast a lane has lately swept, waits for the network included. Machines of one size differ
 * threefold, and the slowest gateway sets a sale's slowest screens. Only long sweeps count: beats
 * cost less the more there are, so they would make a full gateway look fast. {@link LapRate} says
 * what one really carries.
 */
final class SweepRate {
  /** A gateway can carry as many watchers as it writes to in this time. */
  static final double GOOD_LAP_NANOS = 200e6;

  /** Until it is measured, a lane is taken to write 50,000 times a second. */
  private static final double FIRST_NANOS_A_WRITE = 20_000;

  /** A few laps, so that one pause of the machine counts for little. */
  private static final int WRITES_A_SAMPLE = 20_000;

  private static final int SAMPLES_REMEMBERED = 4;

  private volatile double nanosAWrite = FIRST_NANOS_A_WRITE;
  private long writes;
  private long nanos;

  void swept(int sockets, long tookNanos) {
    writes += sockets;
    nanos += tookNanos;
    if (writes >= WRITES_A_SAMPLE) {
      double before = nanosAWrite;
      // One long freeze must not empty a gateway that may then see no sweep to correct it.
      double sample = Math.min((double) nanos / writes, 2 * before);
      nanosAWrite = before + (sample - before) / SAMPLES_REMEMBERED;
      writes = 0;
      nanos = 0;
    }
  }

  /** For any thread. */
  int watchersInGoodTime() {
    return (int) (GOOD_LAP_NANOS / nanosAWrite);
  }
}
