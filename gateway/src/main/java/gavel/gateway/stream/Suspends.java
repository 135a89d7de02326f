package gavel.gateway.stream;

import gavel.ports.Loop;

/**
 * Server time is carried forward on the monotonic clock, which may stop while a machine is
 * suspended. From inside, that looks like a step of the wall clock, so only the ledgers can tell.
 */
final class Suspends {
  private static final long JUMP_MILLIS = 250;

  /** Time for a link to be made again, and for ledgers that slept too to set their clocks. */
  static final long DOUBT_MILLIS = 900;

  private final Loop loop;
  private long wallAhead;
  private long doubtUntil;

  Suspends(Loop loop) {
    this.loop = loop;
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
    }
  }

  /** Runs a task that tells the time: now, or once beats have had time to correct it. */
  void outlast(Runnable tellTime) {
    look();
    long wait = doubtUntil - loop.millis();
    if (wait > 0) {
      loop.schedule(wait * 1_000_000, tellTime);
    } else {
      tellTime.run();
    }
  }
}
