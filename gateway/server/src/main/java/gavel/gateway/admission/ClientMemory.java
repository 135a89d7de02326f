package gavel.gateway.admission;

import gavel.gateway.json.Problem;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One budget, in estimated bytes, for what clients make a gateway hold: watches, lots' states,
 * input that waits and output that is not read. All lanes share it.
 *
 * <p>As it fills, strangers who hold much are refused first, then all strangers, and then those
 * with a token who hold much. So no crowd of strangers can take the room of a bidder.
 */
public final class ClientMemory {
  /** A connection may hold this much uncounted, so that a bid never needs the budget. */
  private static final int FREE_BYTES = 4 << 10;

  /** Holds the largest head that a request may have. */
  private static final int MODEST_BYTES = 48 << 10;

  private final long eighth;
  private final AtomicLong used = new AtomicLong();

  public ClientMemory(long bytes) {
    eighth = bytes / 8;
  }

  public static Problem noRoom() {
    return new Problem(503, "overloaded", "this gateway has no memory to spare for this client");
  }

  /** Counts what is held already, or with a negative number gives it back. */
  public void charge(long bytes) {
    if (bytes != 0) {
      used.addAndGet(bytes);
    }
  }

  public long used() {
    return used.get();
  }

  /** Whether such a client may come to hold more. */
  public boolean hasRoom(boolean signedIn, boolean holdsLittle) {
    return used.get() < eighth * (5 + (signedIn ? 2 : 0) + (holdsLittle ? 1 : 0));
  }

  /** Whether so much more could be charged, and nobody be refused for it. */
  public boolean canSpare(long bytes) {
    return used.get() + bytes < eighth * 5;
  }

  /** Whether such a client must give up what it holds, since that has grown after it was let in. */
  public boolean isOverdrawn(boolean signedIn) {
    return used.get() > eighth * (signedIn ? 9 : 7);
  }

  /** What one connection's input and output hold. Used only on its lane. */
  public final class Buffers {
    private long charged;

    /** Counts them at their present size. Returns false if they have grown without room. */
    public boolean resize(long bytes, boolean signedIn) {
      long more = Math.max(0, bytes - FREE_BYTES) - charged;
      charged += more;
      charge(more);
      return more <= 0 || hasRoom(signedIn, bytes <= MODEST_BYTES);
    }

    public void release() {
      charge(-charged);
      charged = 0;
    }
  }
}
