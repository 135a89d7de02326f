package gavel.client;

import java.time.Duration;

/**
 * The client's waits that must outlast the servers'. The client does not depend on the servers'
 * code, so the first few repeat their deadlines, and {@code WaitsTest} compares the two.
 */
final class Waits {
  static final Duration ANSWER = Duration.ofSeconds(3);
  static final Duration QUEUE = Duration.ofMillis(1300);
  static final Duration USUAL_FAILOVER = Duration.ofMillis(700);
  static final Duration FAILOVER = Duration.ofSeconds(2);

  private static final Duration ROUND_TRIP = Duration.ofMillis(200);
  private static final Duration SLOW_NETWORK = Duration.ofSeconds(7);

  /** For the answer to one attempt at a request. */
  static final Duration REQUEST = ANSWER.plus(SLOW_NETWORK);

  /** Longer than a bid queues for a busy owner, so that copies do not add to an overload. */
  static final Duration BUSY_COPY_AFTER = QUEUE.plus(ROUND_TRIP);

  /** The wait before each scout. It is longer than a failover, and grows in a real outage. */
  static final Backoff SCOUTING = new Backoff(FAILOVER.multipliedBy(2), FAILOVER.multipliedBy(8));

  /** A lot that ends so soon may close before the first scout is back, so its bidders wait half. */
  static final Duration ENDING = SCOUTING.first().plus(FAILOVER);

  private Waits() {}
}
