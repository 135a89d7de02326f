package gavel.ledger.health;

import gavel.ledger.clocks.Ticker;
import java.util.function.IntSupplier;

/**
 * Times a node's syncs against those of the quorum that could do without it. When that quorum is as
 * slow, or there is none, nothing is counted. All times are in ticks.
 */
public final class SyncRace {
  /** A sync shorter than this is never slow. */
  static final int SLOW_TICKS = 200 / Ticker.TICK_MILLIS;

  /** Stands for a quorum that cannot be had, or a peer that has not been heard from. */
  public static final int NO_RIVAL = Integer.MAX_VALUE;

  /** With the time that it takes to see that a sync is slow, this makes a second. */
  private static final int TICKS_TO_LOSE = 800 / Ticker.TICK_MILLIS;

  /** Syncs on equally slow disks differ by less. */
  private static final int SLOW_MULTIPLE = 4;

  /** This many ticks make up for a lost one. A disk may be slow in spells. */
  private static final int TICKS_TO_FORGIVE = 3;

  /** An idle disk is tested after this long, or after four times its last sync if that is more. */
  private static final int PROBE_TICKS = 250 / Ticker.TICK_MILLIS;

  private static final int LONGEST_PROBE_TICKS = 4000 / Ticker.TICK_MILLIS;

  private long syncsAtLastTick;
  private int thisSync;
  private int lastSync;
  private int idle;
  private boolean losing;
  private boolean lostLast;
  private int ticksLost;
  private int ticksWinning;

  /**
   * Returns whether the race has just been lost, and then starts another.
   *
   * @param rival the fastest such quorum's {@link #syncTicks}
   */
  boolean tick(boolean syncing, long syncs, IntSupplier rival) {
    long finished = syncs - syncsAtLastTick;
    syncsAtLastTick = syncs;
    if (finished > 0) {
      lastSync = finished == 1 ? thisSync : 0;
      lostLast = losing;
    }
    thisSync = syncing && finished == 0 ? thisSync + 1 : 0;
    idle = syncing || finished > 0 ? 0 : idle + 1;
    // A sync that follows a lost one counts from its start.
    int own = lostLast ? syncTicks() : thisSync;
    losing = syncing && own >= SLOW_TICKS && isFarAhead(rival.getAsInt(), own);
    if (losing) {
      ticksLost++;
    } else if (++ticksWinning % TICKS_TO_FORGIVE == 0) {
      ticksLost = Math.max(0, ticksLost - 1);
    }
    boolean lost = ticksLost >= TICKS_TO_LOSE;
    if (lost) {
      ticksLost = 0;
    }
    return lost;
  }

  boolean isOutrunBy(int rival) {
    return isFarAhead(rival, syncTicks());
  }

  private static boolean isFarAhead(int rival, int own) {
    return rival <= own / SLOW_MULTIPLE;
  }

  /** The last sync's length, or the age of the one under way if that is more. */
  int syncTicks() {
    return Math.max(thisSync, lastSync);
  }

  boolean hasSynced() {
    return syncsAtLastTick > 0;
  }

  int ticksInThisSync() {
    return thisSync;
  }

  boolean isBehind() {
    return ticksLost > 0;
  }

  /** Whether to sync even with nothing to save. Only a sync shows how fast a disk is. */
  boolean wantsSync() {
    return lostLast || idle >= Math.clamp(4L * lastSync, PROBE_TICKS, LONGEST_PROBE_TICKS);
  }
}
