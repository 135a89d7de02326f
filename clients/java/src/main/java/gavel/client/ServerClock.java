package gavel.client;

import java.time.Duration;
import java.time.Instant;
import java.util.function.Supplier;

/**
 * Server time, worked out from pings.
 *
 * <p>A pong was stamped between the ping's departure and its own arrival, which bounds the offset
 * on both sides. The bounds of all pongs are intersected, so the quickest round trips decide.
 * Bounds widen with age, since the two clocks may drift apart.
 */
public final class ServerClock {
  /** The server rounds its time down to a millisecond. */
  private static final Duration RESOLUTION = Duration.ofMillis(1);

  /** The local clock and the stopwatch are not read at one instant, and may differ this much. */
  private static final Duration READING = Duration.ofMillis(50);

  private static final Duration UNBOUNDED = Duration.ofNanos(Long.MAX_VALUE);

  /** Where the local clock puts the stopwatch's zero. It moves with a step or a sleep. */
  private final Supplier<Instant> origin;

  private final Stopwatch stopwatch;

  private long nanosAtPong;
  private Instant originAtPong = Instant.EPOCH;
  private Duration least = Duration.ZERO;
  private Duration most = Duration.ZERO;
  private boolean measured;

  public ServerClock() {
    this(() -> Instant.now().minusNanos(System.nanoTime()), new Stopwatch());
  }

  ServerClock(Supplier<Instant> origin, Stopwatch stopwatch) {
    this.origin = origin;
    this.stopwatch = stopwatch;
  }

  /** Takes in one round trip. {@code sent} and {@code received} are by the local clock. */
  public synchronized void observe(Instant sent, Instant serverTime, Instant received) {
    Duration low = Duration.between(received, serverTime);
    Duration high = Duration.between(sent, serverTime).plus(RESOLUTION);
    Duration drift = drift();
    least = least.minus(drift);
    most = most.plus(drift);
    nanosAtPong = stopwatch.nanos();
    // Bounds that exclude each other mean that a clock has moved, so the old ones are void.
    boolean fresh =
        !measured || hasJumped() || low.compareTo(most) > 0 || high.compareTo(least) < 0;
    if (fresh || low.compareTo(least) > 0) {
      least = low;
    }
    if (fresh || high.compareTo(most) < 0) {
      most = high;
    }
    measured = true;
    originAtPong = origin.get();
  }

  /** What to add to the local clock to get the server's; zero before the first pong. */
  public synchronized Duration offset() {
    return least.plus(most).dividedBy(2);
  }

  /** How far {@link #offset} may be wrong, either way; centuries before the first pong. */
  public synchronized Duration uncertainty() {
    return measured ? most.minus(least).dividedBy(2).plus(drift()).plus(jump()) : UNBOUNDED;
  }

  /** Whether the local clock has been set, or the device has slept, since the last pong. */
  synchronized boolean hasJumped() {
    return measured && !jump().isZero();
  }

  private Duration drift() {
    return Duration.ofNanos((stopwatch.nanos() - nanosAtPong) / BidDates.DRIFT);
  }

  private Duration jump() {
    Duration moved = Duration.between(originAtPong, origin.get()).abs();
    return moved.compareTo(READING) > 0 ? moved : Duration.ZERO;
  }

  /** The time to count down against. */
  public Instant now() {
    return Instant.now().plus(offset());
  }
}
