package gavel.gateway.admission;

import gavel.ports.Loop;
import gavel.routing.Share;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * The inlets of one rank that wait for a turn. Each {@link Share} that has any gets the same time,
 * however many they are and whatever their input costs. Within a share the oldest goes first.
 */
final class Line {
  private record Waiter(Inlet inlet, long since, long serial) implements Comparable<Waiter> {
    @Override
    public int compareTo(Waiter other) {
      return since == other.since
          ? Long.compare(serial, other.serial)
          : Long.compare(since, other.since);
    }
  }

  private final class Turns {
    final Share share;
    final Queue<Waiter> waiting = new PriorityQueue<>();
    long servedNanos = leastServedNanos;

    Turns(Share share) {
      this.share = share;
    }
  }

  /** What input of this rank has taken in the present turn, as it was read. */
  long spentNanos;

  private final Map<Share, Turns> byShare = new HashMap<>();
  private final Queue<Turns> leastServedFirst =
      new PriorityQueue<>(Comparator.comparingLong(turns -> turns.servedNanos));

  /** A share that joins starts from here, so it is soon served, and has saved nothing up. */
  private long leastServedNanos;

  private long serials;

  boolean isEmpty() {
    return byShare.isEmpty();
  }

  void add(Inlet inlet, long since) {
    Turns turns = byShare.get(inlet.share());
    if (turns == null) {
      turns = new Turns(inlet.share());
      byShare.put(turns.share, turns);
      leastServedFirst.add(turns);
    }
    turns.waiting.add(new Waiter(inlet, since, serials++));
  }

  /** Visits inlets for about so long, and returns how long it took. */
  long serve(Loop loop, long nanos) {
    spentNanos = 0;
    long start = loop.nanos();
    long spent = 0;
    while (!isEmpty() && spent < nanos) {
      Turns turns = leastServedFirst.remove();
      leastServedNanos = turns.servedNanos;
      turns.waiting.remove().inlet().visit();
      long took = loop.nanos() - start - spent;
      spent += took;
      turns.servedNanos += took;
      if (turns.waiting.isEmpty()) {
        byShare.remove(turns.share);
      } else {
        leastServedFirst.add(turns);
      }
    }
    return spent;
  }
}
