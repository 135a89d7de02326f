package gavel.ledger.settlement;

import gavel.protocol.auction.Settlement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Decides which settlements an owner sends next. One cursor takes new ones from the pending
 * settlements, and another sweeps behind it for those to be sent again, so neither kind waits for
 * the other and memory does not grow with the number that fail. A failed call keeps its place in
 * the window while it rests, which is what spares a receiver that is down.
 */
final class DeliveryWindow {
  static final int PLACES = 256;

  /** Each refill costs a round of heartbeats, so new settlements wait for this much room. */
  private static final int REFILL = PLACES / 8;

  private static final long SHORTEST_REST_MILLIS = 100;
  private static final long LONGEST_REST_MILLIS = 2000;
  private static final long CONFLICT_RETRY_MILLIS = 60_000;

  /** The settlements whose delivery has yet to be logged, in order. */
  interface Source {
    List<Settlement> pending(long afterSequence, int max);
  }

  private record Rest(long sequence, long until) {}

  /** The least range that holds some sequence numbers. */
  private static final class Span {
    long first = Long.MAX_VALUE;
    long last;

    boolean isEmpty() {
      return first > last;
    }

    void add(long sequence) {
      first = Math.min(first, sequence);
      last = Math.max(last, sequence);
    }

    void moveTo(Span other) {
      if (!isEmpty()) {
        other.add(first);
        other.add(last);
      }
      clear();
    }

    void clear() {
      first = Long.MAX_VALUE;
      last = 0;
    }
  }

  private final RandomGenerator random;
  private final Source source;
  private final Predicate<Settlement> isOwn;
  private final Predicate<Settlement> mustWait;

  // Whatever is in flight or resting has a place, as a first attempt or as a retry.
  private final Set<Long> firstAttempts = new HashSet<>();
  private final Set<Long> retries = new HashSet<>();
  private final Queue<Rest> rests = new PriorityQueue<>(Comparator.comparingLong(Rest::until));
  private final Set<Long> bookedUnlogged = new HashSet<>();

  private final Span sweep = new Span();
  private final Span nextSweep = new Span();
  private final Span waitingAdjustments = new Span();
  private final Span conflicts = new Span();

  /** Everything up to this sequence number has been taken once. */
  private long reached;

  private boolean mayBeMore = true;
  private long restMillis;
  private long restGrowsAt = Long.MIN_VALUE;
  private long conflictsDueAt;

  /**
   * @param isOwn whether a settlement is for this window's receiver. It passes over the others.
   * @param mustWait true until the delivery of the settlement that one follows is logged
   */
  DeliveryWindow(
      RandomGenerator random,
      Source source,
      Predicate<Settlement> isOwn,
      Predicate<Settlement> mustWait) {
    this.random = random;
    this.isOwn = isOwn;
    this.source = source;
    this.mustWait = mustWait;
  }

  void created() {
    mayBeMore = true;
  }

  /** Ends the waits that are over, and says whether {@link #take} may have anything. */
  boolean hasWork(long now) {
    while (!rests.isEmpty() && rests.element().until() <= now) {
      long sequence = rests.remove().sequence();
      vacate(sequence);
      nextSweep.add(sequence);
    }
    if (now >= conflictsDueAt) {
      conflicts.moveTo(nextSweep);
    }
    if (sweep.isEmpty()) {
      nextSweep.moveTo(sweep);
    }
    return (!sweep.isEmpty() && roomForRetries() > 0) || (mayBeMore && room() >= REFILL);
  }

  /** The settlements to send now. The outcome of each must be reported. */
  List<Settlement> take() {
    List<Settlement> taken = new ArrayList<>();
    if (!sweep.isEmpty() && roomForRetries() > 0) {
      takeRetries(taken);
    }
    int room = room();
    if (mayBeMore && room > 0) {
      List<Settlement> fresh = source.pending(reached, room);
      mayBeMore = fresh.size() == room;
      for (Settlement settlement : fresh) {
        reached = settlement.getSequence();
        place(settlement, firstAttempts, taken);
      }
    }
    return taken;
  }

  void booked(long sequence) {
    vacate(sequence);
    bookedUnlogged.add(sequence);
    restMillis = 0;
  }

  void logged(List<Long> sequences) {
    sequences.forEach(bookedUnlogged::remove);
    waitingAdjustments.moveTo(nextSweep);
  }

  /** Rests grow longer for as long as nothing is booked. */
  void failed(long sequence, long now) {
    if (restMillis == 0 || now >= restGrowsAt) {
      restMillis = Math.clamp(2 * restMillis, SHORTEST_REST_MILLIS, LONGEST_REST_MILLIS);
      restGrowsAt = now + restMillis;
    }
    rests.add(new Rest(sequence, now + Jitter.around(restMillis, random)));
  }

  void conflicted(long sequence, long now) {
    vacate(sequence);
    if (conflicts.isEmpty()) {
      conflictsDueAt = now + CONFLICT_RETRY_MILLIS;
    }
    conflicts.add(sequence);
  }

  private void takeRetries(List<Settlement> taken) {
    int most = (int) Math.min(PLACES, sweep.last - sweep.first + 1);
    List<Settlement> pending = source.pending(sweep.first - 1, most);
    for (Settlement settlement : pending) {
      long sequence = settlement.getSequence();
      if (sequence > sweep.last) {
        sweep.clear();
        return;
      }
      if (roomForRetries() <= 0) {
        return;
      }
      sweep.first = sequence + 1;
      if (!firstAttempts.contains(sequence)
          && !retries.contains(sequence)
          && !bookedUnlogged.contains(sequence)) {
        place(settlement, retries, taken);
      }
    }
    if (sweep.isEmpty() || pending.size() < most) {
      sweep.clear();
    }
  }

  private void place(Settlement settlement, Set<Long> places, List<Settlement> taken) {
    if (!isOwn.test(settlement)) {
      return;
    }
    if (mustWait.test(settlement)) {
      waitingAdjustments.add(settlement.getSequence());
    } else {
      places.add(settlement.getSequence());
      taken.add(settlement);
    }
  }

  private void vacate(long sequence) {
    firstAttempts.remove(sequence);
    retries.remove(sequence);
  }

  private int room() {
    return PLACES - firstAttempts.size() - retries.size();
  }

  /** Settlements that the receiver will never take must leave room for the others. */
  private int roomForRetries() {
    return mayBeMore ? Math.min(room(), PLACES / 2 - retries.size()) : room();
  }
}
