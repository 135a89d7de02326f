package gavel.ledger.replication;

/**
 * How many bytes of entries a turn may apply before followers wait for the next. A node is deaf
 * while it applies, and a cold JVM needs most of a second for what a warm one does in 30 ms.
 */
final class TurnBudget {
  private static final long WORTH_NANOS = 30_000_000;
  private static final int LEAST_BYTES = 8 << 10;
  private static final int MOST_BYTES = 256 << 10;

  private int bytes = LEAST_BYTES;

  /** Whether a turn that has applied for this long must stop, whatever its entries' size. */
  static boolean isOver(long turnNanos) {
    return turnNanos > 2 * WORTH_NANOS;
  }

  int bytes() {
    return bytes;
  }

  /** Notes how long a turn took to apply its entries. */
  void measured(long turnBytes, long turnNanos) {
    if (turnBytes >= bytes / 2) {
      long fits = turnBytes * WORTH_NANOS / Math.max(1, turnNanos);
      bytes = Math.clamp(Math.min(fits, 2L * bytes), LEAST_BYTES, MOST_BYTES);
    }
  }
}
