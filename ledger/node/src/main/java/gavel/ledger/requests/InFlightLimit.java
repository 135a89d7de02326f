package gavel.ledger.requests;

/**
 * How many commands all of a node's owners may have logged but not yet applied. What is logged can
 * no longer be refused, so it must be little enough to apply in time, however slow the machine.
 */
public final class InFlightLimit {
  private static final long WORTH_NANOS = 100_000_000;

  /** A smaller entry's time is mostly its overhead, or one long command. */
  private static final int TELLING_COMMANDS = 64;

  /** The share of the measurements so far that each new one leaves. */
  private static final double KEPT = 0.875;

  // Until there are measurements, a command is taken to need 20 microseconds.
  private double commands = 1000;
  private double nanos = 20_000_000;
  private long logged;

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
    return logged * nanos >= WORTH_NANOS * commands;
  }
}
