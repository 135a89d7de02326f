package gavel.gateway.admission;

import gavel.ports.Deadlines;
import java.util.concurrent.TimeUnit;

/**
 * Slows an HTTP client that goes on asking when it is over its rate, by putting its 429s off. Its
 * connection then brings nothing more. To stop reading after the answer would do the same, but
 * could delay the bid of another who shares that connection or address. Used on one lane.
 */
public final class Refusals {
  /** So many of a client's go at once each second, and a burst of twice that. */
  static final int PROMPT_A_SECOND = 500;

  /** A bid's refusal is still in time. */
  private static final long LONGEST_NANOS = TimeUnit.MILLISECONDS.toNanos(Deadlines.CALL);

  /** The answer ends such a connection, and a flood would then cost a new one for each request. */
  private static final long LONGEST_SURPLUS_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final RequestRates rates = new RequestRates(PROMPT_A_SECOND);

  /**
   * Counts a refusal, and returns for how many nanoseconds to put it off.
   *
   * @param isSurplus whether its bidder has more connections than they may keep
   */
  public long delay(Client client, boolean isSurplus, long now) {
    long longest = isSurplus ? LONGEST_SURPLUS_NANOS : LONGEST_NANOS;
    TokenBucket bucket = rates.of(client, now);
    return bucket.spend(0, now) >= longest ? longest : Math.min(longest, bucket.spend(1, now));
  }
}
