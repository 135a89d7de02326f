package gavel.gateway.admission;

import gavel.ports.Loop;
import gavel.routing.Share;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/**
 * The connections of one rank that wait for a turn. Each {@link Share} that has any gets the same
 * time, however many they are and whatever their input costs. Within a share the oldest goes first.
 */
public final class Line<T> {
  private record Waiter<T>(T connection, long since, long serial) implements Comparable<Waiter<T>> {
    @Override
    public int compareTo(Waiter<T> other) {
      return since == other.since
          ? Long.compare(serial, other.serial)
          : Long.compare(since, other.since);
    }
  }

  private final class Turns {
    final Share share;
    final Queue<Waiter<T>> waiting = new PriorityQueue<>();
    long servedNanos = leastServedNanos;

    Turns(Share share) {
      this.share = share;
    }
  }

  /** What input of this rank has taken in the present turn, as it was read. */
  long spentNanos;

  private final Consumer<T> visit;
  private final Map<Share, Turns> byShare = new HashMap<>();
  private final Queue<Turns> leastServedFirst =
      new PriorityQueue<>(Comparator.comparingLong(turns -> turns.servedNanos));

  /** A share that joins starts from here, so it is soon served, and has saved nothing up. */
  private long leastServedNanos;

  private long serials;

  public Line(Consumer<T> visit) {
    this.visit = visit;
  }

  public boolean isEmpty() {
    return byShare.isEmpty();
  }

  public void add(T connection, Share share, long since) {
    Turns turns = byShare.get(share);
    if (turns == null) {
      turns = new Turns(share);
      byShare.put(turns.share, turns);
      leastServedFirst.add(turns);
    }
    turns.waiting.add(new Waiter<>(connection, since, serials++));
  }

  /** Tells since when the first of each share has waited. */
  public void eachOldest(ObjLongConsumer<Share> to) {
    for (Turns turns : byShare.values()) {
      if (!turns.waiting.isEmpty()) {
        to.accept(turns.share, turns.waiting.element().since());
      }
    }
  }

  /** Visits connections for about so long, and returns how long it took. */
  public long serve(Loop loop, long nanos) {
    spentNanos = 0;
    long start = loop.nanos();
    long spent = 0;
    while (!isEmpty() && spent < nanos) {
      Turns turns = leastServedFirst.remove();
      leastServedNanos = turns.servedNanos;
      visit.accept(turns.waiting.remove().connection());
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
