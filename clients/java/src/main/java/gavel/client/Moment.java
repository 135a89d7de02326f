package gavel.client;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * A moment on this machine, which can be saved.
 *
 * @param wall in Unix milliseconds, by a clock that may be set
 * @param steady in milliseconds, by a clock that is never set but that only one process can read
 * @param process which process that is
 */
public record Moment(long wall, long steady, int process) {
  private static final int THIS_PROCESS = ThreadLocalRandom.current().nextInt();

  /** The two clocks are not read at one instant, and may differ by this many milliseconds. */
  private static final long READING = 50;

  static Moment now() {
    return new Moment(
        System.currentTimeMillis(), TimeUnit.NANOSECONDS.toMillis(System.nanoTime()), THIS_PROCESS);
  }

  long millisSince(Moment other) {
    return process == other.process ? steady - other.steady : wall - other.wall;
  }

  /** Whether no restart, sleep or setting of the clock lies between the two. */
  boolean isInStepWith(Moment other) {
    return process == other.process && Math.abs(wall - other.wall - millisSince(other)) <= READING;
  }
}
