package gavel.ledger.closing;

import gavel.auction.AuctionMachine;
import gavel.auction.OwnerCommands;
import gavel.auction.state.SaleTimes;
import gavel.ledger.clocks.ShardClock;
import gavel.ledger.clocks.Ticker;
import gavel.ledger.proposing.Proposer;
import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.protocol.wire.Reply;

/**
 * An owner's timer. It proposes a close straight after the entry that makes the lot's end final, so
 * that one wait for a quorum serves both. No gap that is logged later moves that end.
 */
public final class Closer {
  /** Few enough that a backlog of closes shares the log, and the loop, with bids. */
  private static final int CLOSES_PER_ENTRY = 200;

  /**
   * In a backlog, one batch is applied while the next is replicated. A third could overtake
   * commands that waited for a strike.
   */
  private static final int BATCHES_IN_FLIGHT = 2;

  private static final long LATE_MILLIS = 1000;

  /** How long settlements wait for a backlog of closes. A delivery costs more than its close. */
  private static final long PRECEDENCE_MILLIS = 1000;

  private final Proposer proposer;
  private final AuctionMachine auction;
  private final Finality finality;
  private final ShardClock clock;
  private final Runnable closedLate;
  private final Loop loop;
  private int closing;
  private boolean backlog;
  private long backlogSince;
  private boolean alarmSet;

  public Closer(
      Proposer proposer,
      AuctionMachine auction,
      Finality finality,
      ShardClock clock,
      Loop loop,
      Runnable closedLate) {
    this.proposer = proposer;
    this.finality = finality;
    this.auction = auction;
    this.clock = clock;
    this.closedLate = closedLate;
    this.loop = loop;
  }

  /**
   * Proposes the closes that are due, and returns whether the log needs an entry stamped now.
   *
   * @param lastHeard how far the last entry proposed makes ends final
   */
  public boolean drive(SaleTimes lastHeard) {
    long deadline = auction.nextDeadline();
    long now = clock.now();
    if (deadline <= now && (auction.isAnyDueBy(auction.heard()) || auction.isAnyDueBy(lastHeard))) {
      if (closing < (backlog ? BATCHES_IN_FLIGHT : 1)) {
        closing++;
        proposer.enqueue(
            OwnerCommands.closeDue(CLOSES_PER_ENTRY), (status, _) -> closed(status, deadline));
      }
    } else if (deadline <= now && auction.isAnyDueBy(finality.through(now))) {
      return true;
    } else {
      // The watermarks are asked for first, and the close follows on time.
      long next = auction.nextDeadlineAfter(now);
      long ask = next - Deadlines.SLACK;
      wakeIn((ask > now ? ask : next) - now);
      if (finality.givesUpAt() != Long.MAX_VALUE) {
        wakeIn(finality.givesUpAt() - loop.millis());
      }
    }
    return auction.needsTicks() && isIdleEntryDue(now - proposer.lastStamp());
  }

  /** They come early until they fall on the node's whole seconds, where all shards share a sync. */
  private boolean isIdleEntryDue(long idleMillis) {
    return idleMillis >= Deadlines.IDLE_ENTRY / 2
        && idleMillis > Math.floorMod(loop.millis(), Deadlines.IDLE_ENTRY);
  }

  /** Whether closes that watchers are waiting for should have the node to themselves. */
  public boolean takesPrecedence() {
    return backlog && closing > 0 && loop.millis() - backlogSince < PRECEDENCE_MILLIS;
  }

  private void wakeIn(long millis) {
    if (millis > 0 && millis <= Ticker.TICK_MILLIS && !alarmSet) {
      alarmSet = true;
      loop.schedule(
          millis * 1_000_000,
          () -> {
            alarmSet = false;
            proposer.wake();
          });
    }
  }

  private void closed(Reply.Status status, long deadline) {
    if (status == Reply.Status.OK && clock.now() - deadline > LATE_MILLIS) {
      closedLate.run();
    }
    closing--;
    if (!backlog) {
      backlogSince = loop.millis();
    }
    backlog = auction.isAnyDueBy(auction.heard());
  }
}
