package gavel.client;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** Growing, randomized waits, so that clients who failed together do not return together. */
public record Backoff(Duration first, Duration longest) {
  public static final Backoff DEFAULT = new Backoff(Duration.ofMillis(100), Duration.ofSeconds(2));

  /** Leaves a bid's retry time to arrive within the 2 s for which a 503 holds its lot open. */
  public static final Backoff BIDS = new Backoff(DEFAULT.first, Duration.ofMillis(1600));

  /** The wait after {@code failures} failures in a row: from half of the ceiling to all of it. */
  public Duration after(int failures, RandomGenerator random) {
    int doublings = Math.min(Math.max(failures - 1, 0), 20);
    long ceiling = Math.min(longest.toNanos(), first.toNanos() << doublings);
    return Duration.ofNanos(random.nextLong(ceiling / 2, ceiling + 1));
  }
}
