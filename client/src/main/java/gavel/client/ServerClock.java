package gavel.client;

import java.time.Duration;
import java.time.Instant;

/**
 * Server time, worked out from pings.
 *
 * <p>A pong was stamped between the ping's departure and its own arrival, which bounds the offset
 * on both sides. The bounds of all pongs are intersected, so the quickest round trips decide.
 */
public final class ServerClock {
  /** The server rounds its time down to a millisecond. */
  private static final Duration RESOLUTION = Duration.ofMillis(1);

  private Duration least = Duration.ZERO;
  private Duration most = Duration.ZERO;
  private boolean measured;

  /** Takes in one round trip. {@code sent} and {@code received} are by the local clock. */
  public synchronized void observe(Instant sent, Instant serverTime, Instant received) {
    Duration low = Duration.between(received, serverTime);
    Duration high = Duration.between(sent, serverTime).plus(RESOLUTION);
    // Bounds that exclude each other mean that a clock has moved, so the old ones are void.
    boolean fresh = !measured || low.compareTo(most) > 0 || high.compareTo(least) < 0;
    if (fresh || low.compareTo(least) > 0) {
      least = low;
    }
    if (fresh || high.compareTo(most) < 0) {
      most = high;
    }
    measured = true;
  }

  /** What to add to the local clock to get the server's; zero before the first pong. */
  public synchronized Duration offset() {
    return least.plus(most).dividedBy(2);
  }

  /** How far {@link #offset} may be wrong, either way. */
  public synchronized Duration uncertainty() {
    return most.minus(least).dividedBy(2);
  }

  /** The time to count down against. */
  public Instant now() {
    return Instant.now().plus(offset());
  }
}
