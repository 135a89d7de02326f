package gavel.ledger.houses;

import gavel.ledger.settlement.Jitter;
import gavel.ports.HouseCalls.Delivery;
import gavel.ports.Loop;
import gavel.protocol.auction.FeedEvent;
import gavel.protocol.auction.FeedPage;
import gavel.protocol.house.FeedPosition;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * Posts one shard's events to one webhook. It holds a single page, with one call open for each of a
 * few sales, so a receiver that hangs costs that page and nothing more. It gives up on no event.
 */
final class Courier {
  static final int EVENTS_A_PAGE = 256;
  static final int SALES_AT_ONCE = 8;
  private static final long SHORTEST_REST_MILLIS = 100;
  private static final long LONGEST_REST_MILLIS = 10_000;

  /** Makes one attempt, and calls back on the loop. */
  interface Post {
    void post(FeedEvent event, Consumer<Delivery> done);
  }

  private final Loop loop;
  private final RandomGenerator random;
  private final Function<FeedPosition, FeedPage> feed;
  private final Function<FeedEvent, String> idOf;
  private final BooleanSupplier mayCall;

  /** The page's events that have not been taken, by sale. The sale to go next is first. */
  private final SequencedMap<String, Queue<FeedEvent>> waiting = new LinkedHashMap<>();

  private final Set<String> calling = new HashSet<>();

  /** By sale, why its next event was not taken. */
  private final SequencedMap<String, String> failures = new LinkedHashMap<>();

  private Post post;
  private FeedPosition delivered;
  private FeedPosition pageEnd;
  private long restMillis;
  private long restsUntil = Long.MIN_VALUE;
  private boolean stopped;

  Courier(
      Loop loop,
      RandomGenerator random,
      FeedPosition from,
      Function<FeedPosition, FeedPage> feed,
      Post post,
      Function<FeedEvent, String> idOf,
      BooleanSupplier mayCall) {
    this.idOf = idOf;
    this.mayCall = mayCall;
    this.loop = loop;
    this.random = random;
    this.feed = feed;
    this.post = post;
    delivered = from;
    pageEnd = from;
  }

  /** Every event up to here has been taken. */
  FeedPosition delivered() {
    return delivered;
  }

  /** Which event has been failing longest, and why, or "". */
  String failure() {
    return failures.isEmpty() ? "" : failures.firstEntry().getValue();
  }

  /** Ends any rest, and keeps its place in the page, so that what was skipped stays so. */
  void goOnWith(Post changed) {
    post = changed;
    restMillis = 0;
    restsUntil = Long.MIN_VALUE;
  }

  /** It begins no further call. */
  void stop() {
    stopped = true;
  }

  void drive() {
    if (stopped || !mayCall.getAsBoolean() || loop.millis() < restsUntil) {
      return;
    }
    if (waiting.isEmpty()) {
      FeedPage page = feed.apply(delivered);
      pageEnd = page.getNext();
      for (FeedEvent event : page.getEventsList()) {
        waiting.computeIfAbsent(event.getSale(), _ -> new ArrayDeque<>()).add(event);
      }
      notePageDone();
    }
    List<FeedEvent> due =
        waiting.entrySet().stream()
            .filter(sale -> !calling.contains(sale.getKey()))
            .limit(SALES_AT_ONCE - calling.size())
            .map(sale -> sale.getValue().element())
            .toList();
    for (FeedEvent event : due) {
      calling.add(event.getSale());
      post.post(event, delivery -> heard(event.getSale(), delivery));
    }
  }

  private void heard(String sale, Delivery delivery) {
    calling.remove(sale);
    Queue<FeedEvent> events = Objects.requireNonNull(waiting.remove(sale));
    if (delivery.failure().isEmpty()) {
      failures.remove(sale);
      events.remove();
      restMillis = 0;
    } else {
      failures.put(sale, idOf.apply(events.element()) + ": " + delivery.failure());
      long now = loop.millis();
      if (now >= restsUntil) {
        restMillis = Math.clamp(2 * restMillis, SHORTEST_REST_MILLIS, LONGEST_REST_MILLIS);
        restsUntil = now + Jitter.around(restMillis, random);
      }
      restsUntil = Math.max(restsUntil, now + delivery.retryAfterMillis());
    }
    if (!events.isEmpty()) {
      waiting.putLast(sale, events);
    }
    notePageDone();
    drive();
  }

  private void notePageDone() {
    if (waiting.isEmpty()) {
      delivered = pageEnd;
    }
  }
}
