package gavel.ledger.proposing;

/**
 * How many commands all of a node's owners may have logged but not yet applied. What is logged can
 * no longer be refused, so it must be little enough to apply in time, however slow the machine.
 */
public final class InFlightLimit {
  /** Under overload every command waits behind this much, so it only just covers a commit. */
  private static final long LEAST_MILLIS = 40;

  private static final long MOST_MILLIS = 100;

  /** A smaller entry's time is mostly its overhead, or one long command. */
  private static final int TELLING_COMMANDS = 64;

  /** The share of the measurements so far that each new one leaves. */
  private static final double KEPT = 0.875;

  // Until there are measurements, a command is taken to need 20 microseconds.
  private double commands = 1000;
  private double nanos = 20_000_000;
  private long logged;
  private long worthMillis = LEAST_MILLIS;

  /** A slow disk needs more in flight for the same rate. */
  public void syncTakes(long millis) {
    worthMillis = Math.clamp(millis, LEAST_MILLIS, MOST_MILLIS);
  }

  /** Notes how long an entry took to apply, on this node's owner or follower. */
  public void measured(int entryCommands, long entryNanos) {
    if (entryCommands >= TELLING_COMMANDS) {
      commands = commands * KEPT + entryCommands;
      nanos = nanos * KEPT + entryNanos;
    }
  }

  void take(int count) {
    logged += count;
  }

  void giveBack(int count) {
    logged -= count;
  }

  boolean isSpent() {
    return logged * nanos >= worthMillis * 1e6 * commands;
  }
}
