package gavel.load.wire;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.function.LongSupplier;

/**
 * Microseconds since 1970 by the run's reference clock. It does not follow steps of the local one.
 */
public final class RunClock {
  private final LongSupplier source;

  /** {@code offset} is what to add to this machine's clock to get the reference. */
  public RunClock(Duration offset) {
    // The tightest of several readings, since the thread may be descheduled between the clocks.
    long best = Long.MIN_VALUE;
    for (int i = 0; i < 100; i++) {
      best = Math.max(best, micros(Instant.now().plus(offset)) - System.nanoTime() / 1000);
    }
    long origin = best;
    source = () -> origin + System.nanoTime() / 1000;
  }

  /** A clock that its caller advances. */
  public RunClock(LongSupplier source) {
    this.source = source;
  }

  public static long micros(Instant instant) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, instant);
  }

  public static Instant instant(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }

  public long now() {
    return source.getAsLong();
  }

  public void sleepUntil(long time) throws InterruptedException {
    Thread.sleep(Duration.of(Math.max(0, time - now()), ChronoUnit.MICROS));
  }
}
