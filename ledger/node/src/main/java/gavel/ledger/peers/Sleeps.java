package gavel.ledger.peers;

import gavel.ports.Loop;

/**
 * Notices that this node has not run for long. From inside, a machine that was put back to a
 * snapshot with its memory looks just like one that was paused, so neither may trust its disk.
 */
final class Sleeps {
  /** Less than it takes to save a machine and put it back. */
  static final long LONG_MILLIS = 10_000;

  private final Loop loop;
  private long ranAt = Long.MAX_VALUE;
  private long ranAtByTheWall = Long.MAX_VALUE;

  Sleeps(Loop loop) {
    this.loop = loop;
  }

  /** Whether it has since the last call. A hypervisor may move either clock on, or both. */
  boolean hasSlept() {
    long now = loop.millis();
    long wall = loop.wallMillis();
    boolean slept = now - LONG_MILLIS >= ranAt || wall - LONG_MILLIS >= ranAtByTheWall;
    ranAt = now;
    ranAtByTheWall = wall;
    return slept;
  }
}
