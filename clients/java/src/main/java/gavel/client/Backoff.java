package gavel.client;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** Growing, randomized waits, so that clients who failed together do not return together. */
public record Backoff(Duration first, Duration longest) {
  public static final Backoff DEFAULT = new Backoff(Duration.ofMillis(100), Duration.ofSeconds(2));

  /** The wait after {@code failures} failures in a row: from half of the ceiling to all of it. */
  public Duration after(int failures, RandomGenerator random) {
    int doublings = Math.min(Math.max(failures - 1, 0), 20);
    long ceiling = Math.min(longest.toNanos(), first.toNanos() << doublings);
    return Duration.ofNanos(random.nextLong(ceiling / 2, ceiling + 1));
  }
}
