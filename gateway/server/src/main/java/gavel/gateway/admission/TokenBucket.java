package gavel.gateway.admission;

/** A token bucket that can be overdrawn: work already read is done, and paid for by a pause. */
public final class TokenBucket {
  /** A stream's units a second. A bid or a ping costs one. */
  public static final int BIDDER = 25_000;

  public static final int ANONYMOUS = 5_000;

  private static final long SECOND = 1_000_000_000;

  private static final long USUAL_BURST_SECONDS = 2;

  /** How far ahead of its rate a client may get. */
  private final long burst;

  private final long nanosPerUnit;
  private long paidUntil;

  public TokenBucket(int unitsPerSecond, long now) {
    this(unitsPerSecond, USUAL_BURST_SECONDS, now);
  }

  public TokenBucket(int unitsPerSecond, long burstSeconds, long now) {
    burst = burstSeconds * SECOND;
    nanosPerUnit = SECOND / unitsPerSecond;
    paidUntil = now;
  }

  /** Returns how many nanoseconds the spender must now wait. */
  public long spend(int units, long now) {
    if (paidUntil - now < 0) {
      paidUntil = now;
    }
    paidUntil += units * nanosPerUnit;
    return Math.max(0, paidUntil - now - burst);
  }

  /** Whether more than this many units are owed. */
  public boolean isOverdrawnBy(int units, long now) {
    return spend(0, now) > units * nanosPerUnit;
  }
}
