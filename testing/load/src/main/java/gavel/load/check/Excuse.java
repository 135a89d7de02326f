package gavel.load.check;

import gavel.load.trace.Request.Attempt;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * What promise 7 leaves out, and so may explain a bid that was made in time and refused as closed.
 * Times are microseconds.
 */
public enum Excuse {
  RATE_LIMIT,
  SLOW_RETRY,
  /** The network, a stall of the gateway's or one of the tool's own can have used up its time. */
  SHORT_DELAY,
  /** It met a gateway that was not working, with too little time left to find another. */
  FAILED_GATEWAY;

  /** Gavel notices any longer stall, or wait at a door. */
  private static final long SHORT = 500_000;

  /** Enough for both copies. */
  private static final long TO_FIND_ANOTHER = 2_000_000;

  /** The 2 s for which a 503 holds a lot open, less the last 100 ms and the journeys. */
  private static final long PROMPT = 1_800_000;

  /**
   * Finds none if the bid was shut out.
   *
   * @param bidders all that its bidder sent, since a failed bid waits while another is retried
   * @param deadline by when it had to be read
   * @param stall the longest for which the tool itself stood still
   */
  static Optional<Excuse> of(List<Attempt> bid, List<Attempt> bidders, long deadline, long stall) {
    List<Attempt> timely = bid.stream().filter(copy -> copy.sent() <= deadline).toList();
    long made = timely.stream().mapToLong(Attempt::sent).min().orElseThrow();
    long waited = deadline - made - stall;
    if (timely.stream().anyMatch(copy -> copy.status() == 429)) {
      return Optional.of(RATE_LIMIT);
    } else if (pausedNear(deadline, made, bidders)) {
      return Optional.of(SLOW_RETRY);
    } else if (waited < SHORT) {
      return Optional.of(SHORT_DELAY);
    }
    return waited < TO_FIND_ANOTHER && timely.stream().anyMatch(Excuse::metFailedGateway)
        ? Optional.of(FAILED_GATEWAY)
        : Optional.empty();
  }

  private static boolean metFailedGateway(Attempt copy) {
    return copy.status() == 0 || copy.body().contains("lost its lease");
  }

  /** An earlier pause cost the bid nothing, since it was tried again in good time. */
  private static boolean pausedNear(long deadline, long made, List<Attempt> bidders) {
    long busyUntil = made;
    for (Attempt next : bidders.stream().sorted(Comparator.comparingLong(Attempt::sent)).toList()) {
      if (busyUntil > deadline) {
        break;
      }
      if (next.sent() - busyUntil > PROMPT && next.sent() > deadline - SHORT) {
        return true;
      }
      busyUntil = Math.max(busyUntil, next.arrivedAfter());
    }
    return false;
  }

  /** The name in a report. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
