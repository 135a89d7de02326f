package gavel.routing;

import gavel.ports.Link;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** One shard's bids that have no outcome yet, by sale. */
final class ShardBids {
  private final Map<String, OpenBids> bySale = new HashMap<>();

  void add(Call bid) {
    bySale.computeIfAbsent(bid.sale, _ -> new OpenBids()).add(bid);
  }

  boolean has(String sale) {
    OpenBids bids = bySale.get(sale);
    return bids != null && bids.oldest(_ -> false) != null;
  }

  /** When the oldest was read that the node at this link's end cannot answer for. */
  long oldestNotSentOn(Link link) {
    // A long file may wait its turn there, or be overtaken on the way.
    Predicate<Call> isUnsent =
        bid -> !link.equals(bid.link) || bid.place == Window.Place.WAITING || bid.isBulk();
    return bySale.values().stream()
        .flatMap(OpenBids::all)
        .filter(isUnsent)
        .mapToLong(bid -> bid.reading.from())
        .reduce(Long.MAX_VALUE, Math::min);
  }

  boolean isEmpty() {
    return holdFrom(_ -> Long.MIN_VALUE).isEmpty();
  }

  /**
   * The time from which they hold each sale's ends. A bid does so from its sale's last refusal, if
   * that is later than its reading: the refusal's gap moves all of that sale's earlier ends, and
   * other sales' need not wait. See journal/beside-an-overloaded-sale.md.
   *
   * @param turnedAwayAt by sale, the last refusal that the same watermark reports
   */
  Map<String, Long> holdFrom(ToLongFunction<String> turnedAwayAt) {
    Map<String, Long> from = new HashMap<>();
    for (var sales = bySale.values().iterator(); sales.hasNext(); ) {
      Call oldest = sales.next().oldest(_ -> false);
      if (oldest == null) {
        sales.remove();
      } else {
        from.put(
            oldest.sale, Math.max(oldest.reading.from(), turnedAwayAt.applyAsLong(oldest.sale)));
      }
    }
    return from;
  }
}
