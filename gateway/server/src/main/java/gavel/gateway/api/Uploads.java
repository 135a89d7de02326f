package gavel.gateway.api;

import gavel.gateway.admission.ClientMemory;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;

/**
 * Has lists of lots and bidders take turns at the heap. A list is held, decoded, until its sale has
 * taken it all, and then needs up to a hundred times the room of its body. All lanes share this.
 *
 * <p>Lists have room of their own for the largest and some small ones. Beyond that they borrow from
 * the {@link ClientMemory}, while it has room to spare.
 */
final class Uploads {
  /** What the most rows and cells that a file may have come to. */
  private static final long LARGEST = 512L << 20;

  private static final int TEXT_GROWTH = 100;
  private static final int ZIP_GROWTH = 2_000;

  /** A list this small may go ahead of one that is waiting for more room. */
  private static final long SMALL = 32L << 20;

  /** The bodies of clients who have left are in no other budget. */
  private static final long MAX_WAITING_BYTES = 256L << 20;

  private record Waiting(long share, int bodyBytes, Runnable start) {}

  private final ClientMemory memory;
  private final long ownRoom;
  private final long mostBorrowed;
  private final List<Waiting> waiting = new ArrayList<>();

  /** What lists took beyond their shares, once they had been read. */
  private final IdentityHashMap<byte[], Long> grown = new IdentityHashMap<>();

  private long waitingBytes;
  private long taken;

  /** {@code clientBytes} is the size of that memory, which is half the heap. */
  Uploads(long clientBytes, ClientMemory memory) {
    this.memory = memory;
    ownRoom = Math.max(LARGEST, clientBytes / 8 * 5);
    mostBorrowed = clientBytes / 2;
  }

  /**
   * Runs {@code start}, on any thread, once there is room, and {@link #leave} must then follow.
   * Returns false if too much is waiting already.
   */
  synchronized boolean enter(byte[] body, Runnable start) {
    if (waitingBytes + body.length > MAX_WAITING_BYTES) {
      return false;
    }
    waiting.add(new Waiting(share(body), body.length, start));
    waitingBytes += body.length;
    startWhatFits();
    return true;
  }

  /**
   * Takes more room for a file that came to more than its size suggested, if there is any. It
   * cannot wait for that, since it holds its rows already.
   */
  synchronized boolean grow(byte[] body, long heapBytes) {
    long more = Math.min(LARGEST, heapBytes) - share(body);
    if (more <= 0) {
      return true;
    }
    if (!fits(more)) {
      return false;
    }
    grown.put(body, more);
    take(more);
    return true;
  }

  synchronized void leave(byte[] body) {
    take(-share(body) - Objects.requireNonNullElse(grown.remove(body), 0L));
    startWhatFits();
  }

  private void startWhatFits() {
    boolean first = true;
    for (var each = waiting.iterator(); each.hasNext(); ) {
      Waiting next = each.next();
      if (fits(next.share()) && (first || next.share() <= SMALL)) {
        each.remove();
        waitingBytes -= next.bodyBytes();
        take(next.share());
        next.start().run();
      } else {
        first = false;
      }
    }
  }

  private boolean fits(long more) {
    long borrowed = borrowedAt(taken + more);
    return borrowed == 0
        || (borrowed <= mostBorrowed && memory.canSpare(borrowed - borrowedAt(taken)));
  }

  private void take(long more) {
    memory.charge(borrowedAt(taken + more) - borrowedAt(taken));
    taken += more;
  }

  private long borrowedAt(long total) {
    return Math.max(0, total - ownRoom);
  }

  private static long share(byte[] body) {
    boolean zip = body.length > 1 && body[0] == 'P' && body[1] == 'K';
    return Math.min(LARGEST, (long) body.length * (zip ? ZIP_GROWTH : TEXT_GROWTH));
  }
}
