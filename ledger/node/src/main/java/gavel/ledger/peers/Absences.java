package gavel.ledger.peers;

import gavel.ledger.disk.Witness;
import gavel.ports.Loop;

/**
 * Notices that this node has not run for long, because it was stopped or paused. Meanwhile a vouch
 * may have given it up, or it or a fellow may have been put back to a snapshot with its memory.
 * Nothing else would show either, so it may not vote until it is proven again.
 */
public final class Absences {
  /** Less than it takes to save a machine and put it back. A vouch waits it out. */
  public static final long LONG_MILLIS = 10_000;

  private final Loop loop;
  private final Witness witness;
  private long ranAt = Long.MAX_VALUE;

  /** Only the time between two starts is read from the wall clock, which may be stepped. */
  public Absences(Loop loop, Witness witness, boolean witnessed) {
    this.loop = loop;
    this.witness = witness;
    if (witnessed && witness.ranAt() != Witness.NONE) {
      ranAt = loop.millis() - Math.max(0, loop.wallMillis() - witness.ranAt());
    } else {
      witness.setRanAt(Witness.NONE);
    }
  }

  /** Whether there has been one since the last call. */
  boolean endsOne() {
    long before = ranAt;
    ranAt = loop.millis();
    return ranAt - LONG_MILLIS >= before;
  }

  void tellWitness() {
    witness.setRanAt(loop.wallMillis());
  }
}
