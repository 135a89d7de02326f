package gavel.gateway.stream;

/** A token bucket that can be overdrawn: work already read is done, and paid for by a pause. */
public final class Allowance {
  /** A stream's units a second. A bid or a ping costs one. */
  static final int BIDDER = 25_000;

  static final int ANONYMOUS = 5_000;

  private static final long SECOND = 1_000_000_000;

  /** How far ahead of its rate a client may get. */
  private static final long BURST = 2 * SECOND;

  private final long nanosPerUnit;
  private long paidUntil;

  public Allowance(int unitsPerSecond, long now) {
    nanosPerUnit = SECOND / unitsPerSecond;
    paidUntil = now;
  }

  /** Returns how many nanoseconds the spender must now wait. */
  public long spend(int units, long now) {
    if (paidUntil - now < 0) {
      paidUntil = now;
    }
    paidUntil += units * nanosPerUnit;
    return Math.max(0, paidUntil - now - BURST);
  }
}
