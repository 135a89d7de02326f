package gavel.routing;

import gavel.protocol.wire.Watermark;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Gathers the bids that a lane has read but cannot yet route, for one watermark. They go by sale,
 * so that a forged token or a mistyped sale delays no other. Too many that have yet to be found
 * hold every sale. Undecoded input goes by house, if that is known.
 */
final class Unrouted {
  /** An owner looks each one up, and anyone can name them. */
  static final int MAX_SALES = 16;

  private final Predicate<String> exists;
  private final Map<String, Long> bySale = new TreeMap<>();
  private final Map<String, Long> byHouse = new TreeMap<>();
  private int room = MAX_SALES;
  private long anySale = Long.MAX_VALUE;

  /**
   * @param exists whether a sale is known to, and so needs no room
   */
  Unrouted(Predicate<String> exists) {
    this.exists = exists;
  }

  void add(String sale, long from) {
    if (bySale.containsKey(sale) || exists.test(sale)) {
      bySale.merge(sale, from, Math::min);
    } else if (room > 0) {
      room--;
      bySale.put(sale, from);
    } else {
      addUnread(from);
    }
  }

  /** For input that may hold a bid in any sale. {@code Long.MAX_VALUE} stands for none. */
  void addUnread(long from) {
    anySale = Math.min(anySale, from);
  }

  /** For input that may hold a bid in any of one house's sales, or with "" in any at all. */
  void addUnread(String house, long from) {
    if (house.isEmpty()) {
      addUnread(from);
    } else {
      byHouse.merge(house, from, Math::min);
    }
  }

  void report(Watermark.Builder watermark, NodeClock clock) {
    bySale.forEach(
        (sale, from) ->
            watermark.addUnroutedBuilder().setSale(sale).setOldest(clock.earliest(from)));
    long oldest = byHouse.values().stream().reduce(anySale, Math::min);
    if (oldest != Long.MAX_VALUE) {
      watermark.setLocating(clock.earliest(oldest));
    }
    if (oldest < anySale) {
      Watermark.ByHouse.Builder parts = watermark.getByHouseBuilder();
      byHouse.forEach((house, from) -> parts.putUnread(house, clock.earliest(from)));
      if (anySale != Long.MAX_VALUE) {
        parts.setAnyHouse(clock.earliest(anySale));
      }
    }
  }
}
