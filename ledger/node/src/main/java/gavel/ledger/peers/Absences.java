package gavel.ledger.peers;

import gavel.ledger.disk.Witness;
import gavel.ports.Loop;

/**
 * Notices that this node has long heard no other, because it was stopped, paused or cut off.
 * Meanwhile a vouch may have given it up, or it or a fellow may have been put back to a snapshot
 * with its memory. Nothing else would show either, so it may not vote until it is proven again.
 */
public final class Absences {
  /** Less than it takes to save a machine and put it back. A vouch waits it out. */
  public static final long LONG_MILLIS = 10_000;

  private final Loop loop;
  private final Witness witness;
  private long inTouchAt = Long.MAX_VALUE;

  /** Only the time between two starts is read from the wall clock, which may be stepped. */
  public Absences(Loop loop, Witness witness, boolean witnessed) {
    this.loop = loop;
    this.witness = witness;
    if (witnessed && witness.inTouchAt() != Witness.NONE) {
      inTouchAt = loop.millis() - Math.max(0, loop.wallMillis() - witness.inTouchAt());
    } else {
      witness.setInTouchAt(Witness.NONE);
    }
  }

  /** Whether a peer that is heard now ends one. */
  boolean endsOne() {
    long before = inTouchAt;
    inTouchAt = loop.millis();
    return inTouchAt - LONG_MILLIS >= before;
  }

  /** Call just after a peer was heard. */
  void tellWitness() {
    witness.setInTouchAt(loop.wallMillis());
  }
}
