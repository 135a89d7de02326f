package gavel.routing;

import gavel.ports.Deadlines;
import gavel.ports.Loop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Paces the rounds that subscribe and confirm topics. Each sale has only a few in flight, so an
 * owner that takes over many watches gets them as fast as it answers, and no faster.
 */
final class Rounds {
  static final int IN_FLIGHT = 128;

  /** After an owner has said that it is overloaded or recovering. */
  static final long REST_MILLIS = 250;

  /** A topic that has changed this lately goes ahead of its sale's quiet ones. */
  private static final long LIVELY_MILLIS = 10_000;

  private static final class Sale {
    final SequencedSet<Subscription> queue = new LinkedHashSet<>();

    /** These take every other turn, since one stream can queue thousands of watches. */
    final SequencedSet<Subscription> reads = new LinkedHashSet<>();

    boolean readsTurn;
    int inFlight;
    long servedAt = Long.MIN_VALUE;
    long restsUntil = Long.MIN_VALUE;
    boolean due;
  }

  private final Loop loop;
  private final Consumer<Subscription> start;
  private final Map<String, Sale> sales = new HashMap<>();
  private final SequencedSet<String> resting = new LinkedHashSet<>();

  /** Since when each has been queued, until that is so long that it goes stale. */
  private final SequencedMap<Subscription, Long> queuedAt = new LinkedHashMap<>();

  Rounds(Loop loop, Consumer<Subscription> start) {
    this.loop = loop;
    this.start = start;
  }

  /** Starts a round no sooner than the end of this turn, so that it serves all who come in it. */
  void add(Subscription subscription) {
    String id = subscription.topic.getSale();
    Sale sale = sales.computeIfAbsent(id, _ -> new Sale());
    if (subscription.reads > 0) {
      sale.reads.add(subscription);
    } else if (subscription.updatedAt > loop.millis() - LIVELY_MILLIS) {
      sale.queue.addFirst(subscription);
    } else {
      sale.queue.addLast(subscription);
    }
    queuedAt.put(subscription, loop.millis());
    startSoon(id, sale);
  }

  /** Moves a round that has yet to start among the reads. */
  void hurry(Subscription subscription) {
    Sale sale = sales.get(subscription.topic.getSale());
    if (sale != null && sale.queue.remove(subscription)) {
      sale.reads.add(subscription);
    }
  }

  /** Likewise if the owner is refusing rounds, as it does strangers' when it is nearly full. */
  void hurryPastRefusals(Subscription subscription) {
    if (resting.contains(subscription.topic.getSale())) {
      hurry(subscription);
    }
  }

  /** Whether its round has yet to start only because of others, which the owner is answering. */
  boolean isCrowdedOut(Subscription subscription) {
    Sale sale = sales.get(subscription.topic.getSale());
    return sale != null
        && sale.servedAt > loop.millis() - Deadlines.STALE
        && (sale.queue.contains(subscription) || sale.reads.contains(subscription));
  }

  /** Returns whether its round had yet to start. */
  boolean cancel(Subscription subscription) {
    Sale sale = sales.get(subscription.topic.getSale());
    queuedAt.remove(subscription);
    return sale != null && (sale.queue.remove(subscription) || sale.reads.remove(subscription));
  }

  void ended(Subscription subscription, Outcome<?> outcome) {
    String id = subscription.topic.getSale();
    Sale sale = sales.computeIfAbsent(id, _ -> new Sale());
    sale.inFlight--;
    if (outcome instanceof Outcome.Done) {
      sale.servedAt = loop.millis();
    } else if (outcome instanceof Outcome.Failed<?>(Failure why)
        && (why == Failure.OVERLOADED || why == Failure.RECOVERING)) {
      sale.restsUntil = loop.millis() + REST_MILLIS;
      resting.add(id);
    }
    startSoon(id, sale);
  }

  void tick() {
    List<String> rested = List.copyOf(resting);
    resting.clear();
    rested.forEach(id -> startSoon(id, sales.computeIfAbsent(id, _ -> new Sale())));
    while (!queuedAt.isEmpty()
        && loop.millis() - queuedAt.firstEntry().getValue() >= Deadlines.STALE) {
      queuedAt.pollFirstEntry().getKey().overdue();
    }
  }

  private void startSoon(String id, Sale sale) {
    if (!sale.due) {
      sale.due = true;
      loop.execute(() -> startNow(id, sale));
    }
  }

  private void startNow(String id, Sale sale) {
    sale.due = false;
    if (loop.millis() < sale.restsUntil) {
      resting.add(id);
      return;
    }
    while (sale.inFlight < IN_FLIGHT && !(sale.queue.isEmpty() && sale.reads.isEmpty())) {
      sale.readsTurn = sale.queue.isEmpty() || (!sale.readsTurn && !sale.reads.isEmpty());
      Subscription next = (sale.readsTurn ? sale.reads : sale.queue).removeFirst();
      queuedAt.remove(next);
      sale.inFlight++;
      start.accept(next);
    }
    if (sale.inFlight == 0) {
      sales.remove(id);
    }
  }
}
