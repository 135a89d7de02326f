package gavel.ledger.peers;

import gavel.ledger.disk.Witness;
import gavel.ports.Loop;

/**
 * Notices that this node has long heard no other, because it was stopped, paused or cut off.
 * Meanwhile a vouch may have given it up, or it or a fellow may have been put back to a snapshot
 * with its memory. Nothing else would show either, so it may not vote until it is proven again.
 */
public final class Absences {
  /** Less than it takes to save a machine and put it back, or to replace one and vouch. */
  private static final long LONG_MILLIS = 10_000;

  private final Loop loop;
  private final Witness witness;
  private long inTouchAt;
  private long inTouchAtByTheWall;

  /** If the witness speaks for this disk, the count goes on from the last start. */
  public Absences(Loop loop, Witness witness, boolean witnessed) {
    this.loop = loop;
    this.witness = witness;
    inTouchAt = loop.millis();
    inTouchAtByTheWall = witnessed ? witness.inTouchAt() : Witness.NONE;
  }

  /** Whether a peer that is heard now ends one. A hypervisor may move either clock on, or both. */
  boolean endsOne() {
    long now = loop.millis();
    long wall = loop.wallMillis();
    boolean ends =
        inTouchAtByTheWall != Witness.NONE
            && Math.max(now - inTouchAt, wall - inTouchAtByTheWall) >= LONG_MILLIS;
    inTouchAt = now;
    inTouchAtByTheWall = wall;
    return ends;
  }

  void tellWitness() {
    witness.setInTouchAt(inTouchAtByTheWall);
  }
}
