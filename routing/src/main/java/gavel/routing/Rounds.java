package gavel.routing;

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

  /** After an owner has said that it is overloaded. */
  static final long REST_MILLIS = 250;

  /** A topic that has changed this lately goes ahead of its sale's quiet ones. */
  private static final long LIVELY_MILLIS = 10_000;

  private static final class Sale {
    final SequencedSet<Subscription> queue = new LinkedHashSet<>();
    int inFlight;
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
    if (subscription.updatedAt > loop.millis() - LIVELY_MILLIS) {
      sale.queue.addFirst(subscription);
    } else {
      sale.queue.addLast(subscription);
    }
    queuedAt.put(subscription, loop.millis());
    startSoon(id, sale);
  }

  /** Returns whether its round had yet to start. */
  boolean cancel(Subscription subscription) {
    Sale sale = sales.get(subscription.topic.getSale());
    queuedAt.remove(subscription);
    return sale != null && sale.queue.remove(subscription);
  }

  void ended(Subscription subscription, boolean overloaded) {
    String id = subscription.topic.getSale();
    Sale sale = sales.computeIfAbsent(id, _ -> new Sale());
    sale.inFlight--;
    if (overloaded) {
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
        && loop.millis() - queuedAt.firstEntry().getValue() >= Shards.STALE_MILLIS) {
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
    while (sale.inFlight < IN_FLIGHT && !sale.queue.isEmpty()) {
      Subscription next = sale.queue.removeFirst();
      queuedAt.remove(next);
      sale.inFlight++;
      start.accept(next);
    }
    if (sale.inFlight == 0) {
      sales.remove(id);
    }
  }
}
