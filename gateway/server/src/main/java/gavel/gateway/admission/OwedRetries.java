package gavel.gateway.admission;

import java.util.function.LongSupplier;

/**
 * Counts the bids that a lane has refused in an outage, which all come back when it ends. That
 * burst ends by itself, and a refusal would only bring each bid once more. So the lane places as
 * many late bids beyond their streams' shares before it takes its lateness for an overload.
 */
public final class OwedRetries {
  /** About 0.4 s of a lane's work, which is all that this can add to a true overload. */
  static final int MOST = 8192;

  /** Several of a client's longest pauses between attempts. */
  static final long LAPSE_MILLIS = 10_000;

  private final LongSupplier millis;
  private int owed;
  private long lastAt;

  public OwedRetries(LongSupplier millis) {
    this.millis = millis;
  }

  public void add() {
    owed = any() ? Math.min(owed + 1, MOST) : 1;
    lastAt = millis.getAsLong();
  }

  public boolean any() {
    return owed > 0 && millis.getAsLong() - lastAt < LAPSE_MILLIS;
  }

  public void take() {
    owed--;
  }
}
