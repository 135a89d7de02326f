package gavel.ledger.leases;

import static gavel.ledger.leases.LaneReport.NEVER;

import gavel.ports.Deadlines;

/**
 * Counts the separate times that a gateway has begun to turn bids away. Each can move a sale by a
 * whole gap, however brief it is, so the time spent refusing understates their cost.
 */
final class Bouts {
  private static final int TOO_MANY = 3;

  private long lastAt = NEVER;
  private boolean isOver = true;
  private int count;

  /**
   * Returns whether one bout too many has just begun.
   *
   * @param at when the gateway last turned a bid away
   * @param through how far all of its lanes have reported. Silence ends no bout
   */
  boolean saw(long at, long through) {
    boolean begins = isOver && at - lastAt >= Deadlines.QUIET;
    if (begins) {
      count = at - lastAt < Deadlines.FORGIVEN ? count + 1 : 1;
    }
    lastAt = Math.max(lastAt, at);
    isOver = through - lastAt >= Deadlines.QUIET;
    return begins && count >= TOO_MANY;
  }
}
