package gavel.gateway.fanout;

import gavel.ports.Deadlines;
import gavel.ports.Loop;
import java.util.function.LongSupplier;

/**
 * Server time is carried forward on the monotonic clock, which may stop while a machine is
 * suspended. From inside, that looks like a step of the wall clock, so only the ledgers can tell.
 */
final class Suspends {
  private static final long JUMP_MILLIS = 250;

  /** Time for a link to be made again, and for ledgers that slept too to set their clocks. */
  static final long DOUBT_MILLIS = 900;

  /** Heartbeats that are heard sooner after a jump may have waited through it. */
  private static final long WAITED_MILLIS = 2 * Deadlines.GATEWAY_HEARTBEAT;

  private final Loop loop;
  private final LongSupplier ledgerHeardAt;
  private long trustedFrom = Long.MIN_VALUE;
  private long wallAhead;
  private long doubtUntil;

  Suspends(Loop loop, LongSupplier ledgerHeardAt) {
    this.loop = loop;
    this.ledgerHeardAt = ledgerHeardAt;
    doubtUntil = loop.millis();
    wallAhead = loop.wallMillis() - doubtUntil;
  }

  /** To be called often, so that a jump long past holds nothing up. */
  void look() {
    long now = loop.millis();
    long before = wallAhead;
    wallAhead = loop.wallMillis() - now;
    if (wallAhead - before >= JUMP_MILLIS) {
      doubtUntil = now + DOUBT_MILLIS;
      trustedFrom = now + WAITED_MILLIS;
    }
  }

  /**
   * Runs a task that tells the time: now, or once heartbeats have had time to correct it. If none
   * has come, the time is unknown and the task is dropped, so the client turns to another gateway.
   */
  void outlast(Runnable tellTime) {
    look();
    long wait = doubtUntil - loop.millis();
    if (wait > 0) {
      loop.schedule(wait * 1_000_000, () -> runIfCorrected(tellTime));
    } else {
      runIfCorrected(tellTime);
    }
  }

  /** Whether the time may be told now. */
  boolean isSureOfTime() {
    look();
    return doubtUntil <= loop.millis() && ledgerHeardAt.getAsLong() >= trustedFrom;
  }

  private void runIfCorrected(Runnable tellTime) {
    if (ledgerHeardAt.getAsLong() >= trustedFrom) {
      tellTime.run();
    }
  }
}
