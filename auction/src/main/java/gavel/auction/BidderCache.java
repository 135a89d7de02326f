package gavel.auction;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The bidders in memory. A storm looks one up for every bid, and most of that time goes in cache
 * misses, so a look-up touches no other bidder: it only leaves a mark that spares this one the next
 * time that its turn comes to be forgotten.
 */
final class BidderCache {
  private record Kept(String sale, Bidder bidder) {}

  private final Map<String, Map<String, Bidder>> bySale = new HashMap<>();
  private final Deque<Kept> turns = new ArrayDeque<>();

  @Nullable Bidder get(String sale, String id) {
    Bidder bidder = bySale.getOrDefault(sale, Map.of()).get(id);
    if (bidder != null) {
      bidder.used = true;
    }
    return bidder;
  }

  void add(String sale, Bidder bidder) {
    bySale.computeIfAbsent(sale, _ -> new HashMap<>()).put(bidder.id, bidder);
    turns.add(new Kept(sale, bidder));
  }

  int size() {
    return turns.size();
  }

  /** Forgets and returns a bidder who has not been used lately. */
  Bidder evict() {
    Kept next = turns.remove();
    while (next.bidder().used) {
      next.bidder().used = false;
      turns.add(next);
      next = turns.remove();
    }
    String id = next.bidder().id;
    bySale.computeIfPresent(
        next.sale(),
        (_, bidders) -> {
          bidders.remove(id);
          return bidders.isEmpty() ? null : bidders;
        });
    return next.bidder();
  }
}
