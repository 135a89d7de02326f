package gavel.storage;

import gavel.ledger.LedgerNode;
import java.util.concurrent.CancellationException;

/** Decides when a warm-up gives way to its real node. Used on that node's thread. */
final class RightOfWay {
  /** Even a held warm-up costs CPU, and bidders who are being kept waiting need all of it. */
  private static final long MOST_STARVED_COMMANDS = 500;

  private long commands = -1;
  private long starvedCommands;

  /**
   * Whether the warm-up should wait.
   *
   * @throws CancellationException if it should end, and leave the warming to real bids
   */
  boolean isNeededBy(LedgerNode node) {
    boolean starved = node.isStarvedOwner();
    long now = node.commands();
    if (starved && commands >= 0) {
      starvedCommands += Math.max(0, now - commands);
    }
    commands = now;
    if (starvedCommands > MOST_STARVED_COMMANDS) {
      throw new CancellationException("bidders need the CPU");
    }
    return starved || node.hasJustLostAPeer() || node.isCatchingUp();
  }
}
