package gavel.notify;

import java.util.HashMap;
import java.util.Map;

/**
 * The sales whose notices cannot be judged just now, as when their shard is down. Each is tried by
 * one courier at a time, and with rests, so that the others are free for other sales.
 */
final class FailingSales {
  private static final long SHORTEST_REST_MS = 500;
  private static final long LONGEST_REST_MS = 20_000;

  private record Failure(long since, long nextTry) {
    /** A failover is soon over, and an outage that has lasted will probably go on. */
    long rest(long now) {
      return Math.clamp((now - since) / 2, SHORTEST_REST_MS, LONGEST_REST_MS);
    }
  }

  private final Map<String, Failure> failures = new HashMap<>();

  synchronized boolean has(String sale) {
    return failures.containsKey(sale);
  }

  /** When a notice should ask again, or 0 if it may be judged now. */
  synchronized long waitUntil(String sale, long now) {
    Failure failure = failures.get(sale);
    if (failure == null) {
      return 0;
    }
    if (now < failure.nextTry) {
      return now + failure.rest(now);
    }
    // The others wait for this try's outcome.
    failures.put(sale, new Failure(failure.since, now + LONGEST_REST_MS));
    return 0;
  }

  synchronized void failed(String sale, long now) {
    Failure first = failures.getOrDefault(sale, new Failure(now, now));
    failures.put(sale, new Failure(first.since, now + first.rest(now)));
  }

  synchronized void recovered(String sale) {
    failures.remove(sale);
  }
}
