package gavel.gateway.api;

import gavel.gateway.admission.ClientMemory;
import gavel.ports.SharedBytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The heap for the work of calls: their bodies, what those are decoded into, and long answers that
 * are being put together. Each call has one {@link Reservation}. All lanes share this.
 *
 * <p>The main pool is for staff. It holds the largest call and some more, and borrows from the
 * {@link ClientMemory} while that has room to spare. The public's calls, and staff's small ones
 * that would otherwise wait, use a side pool, which no one account can use up. See
 * journal/call-reservations.md.
 */
final class CallMemory {
  /** So that few calls can wait, however small their bodies are. */
  private static final int LEAST_WAITING_BYTES = 256 << 10;

  /** Whom a call counts against. Strangers are the public of the house "". */
  record Account(String house, boolean isPublic) {}

  private record Waiting(Reservation call, long bytes, long bodyBytes, Runnable start) {}

  private final ClientMemory memory;

  /** What the most rows and cells that a file may have come to, given the default heap. */
  private final long largest;

  private final SharedBytes side;
  private final SharedBytes waitingBodies;
  private final List<Waiting> waiting = new ArrayList<>();
  private final Map<Account, Long> inMainPool = new HashMap<>();
  private final long ownRoom;
  private final long mostBorrowed;
  private long taken;

  /** {@code clientBytes} is the size of that memory, which is half the heap. */
  CallMemory(long clientBytes, ClientMemory memory) {
    this.memory = memory;
    largest = Math.min(512L << 20, clientBytes / 2);
    ownRoom = clientBytes / 8 * 5;
    mostBorrowed = clientBytes / 2;
    side = new SharedBytes(clientBytes / 8, 1);
    waitingBodies = new SharedBytes(clientBytes / 4);
  }

  synchronized long reserved() {
    return taken + side.used() + waitingBodies.used();
  }

  /** Houses that hold least go first. Only a small call passes one that waits for more room. */
  private void startWhatFits() {
    waiting.sort(Comparator.comparingLong(it -> inMainPool.getOrDefault(it.call().account, 0L)));
    boolean isFirst = true;
    for (var each = waiting.iterator(); each.hasNext(); ) {
      Waiting next = each.next();
      Reservation call = next.call();
      isFirst = isFirst && call.takeMain(next.bytes());
      if (isFirst || (next.bytes() <= largest / 16 && call.takeSide(next.bytes()))) {
        each.remove();
        waitingBodies.giveBack(call.account, next.bodyBytes());
        next.start().run();
      }
    }
  }

  private boolean fits(long more) {
    long borrowed = borrowedAt(taken + more);
    return borrowed == 0
        || (borrowed <= mostBorrowed && memory.canSpare(borrowed - borrowedAt(taken)));
  }

  private void count(Account account, long more) {
    memory.charge(borrowedAt(taken + more) - borrowedAt(taken));
    taken += more;
    inMainPool.merge(account, more, Long::sum);
    inMainPool.remove(account, 0L);
  }

  private long borrowedAt(long total) {
    return Math.max(0, total - ownRoom);
  }

  /**
   * What one call holds, until it has been answered and its last job has ended, whether or not its
   * client is still there. One that takes nothing, as a bid's does, costs no lock.
   */
  final class Reservation {
    final Account account;

    /** Its reply and its jobs. Only for its lane. */
    private int users = 1;

    private volatile boolean mayHoldAny;
    private long mainBytes;
    private long sideBytes;

    Reservation(Account account) {
      this.account = account;
    }

    /**
     * Runs {@code start}, on any thread, once it holds so much, or the most that a call may.
     * Returns false if its house has too much waiting already.
     */
    boolean await(long bytes, int bodyBytes, Runnable start) {
      synchronized (CallMemory.this) {
        long body = Math.max(bodyBytes, Math.min(LEAST_WAITING_BYTES, largest / 16));
        if (!waitingBodies.take(account, body)) {
          return false;
        }
        waiting.add(new Waiting(this, Math.min(largest, bytes), body, start));
        startWhatFits();
        return true;
      }
    }

    /** Takes more at once, or returns false. Only for its lane. */
    boolean take(long bytes) {
      synchronized (CallMemory.this) {
        return users > 0 && (takeMain(bytes) || takeSide(bytes));
      }
    }

    /** Likewise, for a job whose file came to more than its size suggested. */
    boolean growTo(long bytes) {
      synchronized (CallMemory.this) {
        long more = Math.min(largest, bytes) - mainBytes - sideBytes;
        return more <= 0 || takeMain(more) || takeSide(more);
      }
    }

    /** Call on its lane for each job, which must {@link #release} it there. */
    void retain() {
      users++;
    }

    void release() {
      if (--users > 0 || !mayHoldAny) {
        return;
      }
      synchronized (CallMemory.this) {
        count(account, -mainBytes);
        side.giveBack(account, sideBytes);
        mainBytes = 0;
        sideBytes = 0;
        startWhatFits();
      }
    }

    private boolean takeMain(long bytes) {
      if (account.isPublic() || !fits(bytes)) {
        return false;
      }
      count(account, bytes);
      mainBytes += bytes;
      mayHoldAny = true;
      return true;
    }

    private boolean takeSide(long bytes) {
      if (!side.take(account, bytes)) {
        return false;
      }
      sideBytes += bytes;
      mayHoldAny = true;
      return true;
    }
  }
}
