package gavel.load.worker;

import java.util.ArrayDeque;

/** Tells a gateway's silence from a worker's own delay in sending. Times are in microseconds. */
final class Silence {
  /** The time in which a gateway must answer. */
  private static final long PROMISED = 3_000_000;

  private static final long GIVE_UP = 5_000_000;

  private record Sweep(long began, long ended) {}

  private final ArrayDeque<Sweep> recent = new ArrayDeque<>();

  /** Whatever was sent before this has been with its gateway for the promised time. */
  private long owed = Long.MIN_VALUE;

  /**
   * Notes a sweep of the sockets, which wrote and read all that was waiting when it began.
   *
   * @return the time before which an attempt was sent, if it is to be given up now
   */
  long afterSweep(long began, long ended) {
    recent.add(new Sweep(began, ended));
    while (recent.element().ended() + PROMISED <= began) {
      owed = recent.remove().began();
    }
    return Math.min(began - GIVE_UP, owed);
  }
}
