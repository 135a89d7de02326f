package gavel.ledger.health;

import gavel.ports.Loop;

/** Tells from the lateness of a node's ticks whether work that can wait should leave it the CPU. */
public final class LoopLag {
  /** More than a thread waits for a core on a machine that has any to spare. */
  private static final long LATE_MILLIS = 20;

  /** So that work which makes the node late runs for only a small part of the time. */
  private static final int REST_MULTIPLE = 30;

  private static final long LONGEST_REST_MILLIS = 3000;

  private final Loop loop;
  private long until;

  public LoopLag(Loop loop) {
    this.loop = loop;
    until = loop.millis();
  }

  public void late(long millis) {
    if (millis >= LATE_MILLIS) {
      long now = loop.millis();
      until = Math.min(Math.max(until, now) + REST_MULTIPLE * millis, now + LONGEST_REST_MILLIS);
    }
  }

  public boolean isFelt() {
    return loop.millis() < until;
  }
}
