package gavel.routing;

import gavel.ports.Deadlines;
import gavel.protocol.wire.Watermark;
import java.util.LinkedHashMap;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.function.Supplier;

/** When each of some sales last had a bid that got no answer but "try again". */
final class TurnedAway {
  static final int MAX_SALES = 64;

  /** The oldest is first. */
  private final SequencedMap<String, Long> sales = new LinkedHashMap<>();

  private long unlistedAt = Long.MIN_VALUE;

  void add(String sale, long now) {
    sales.putLast(sale, now);
    if (sales.size() > MAX_SALES) {
      unlistedAt = sales.pollFirstEntry().getValue();
    }
  }

  /** Of those that were last listed. It is {@code Long.MIN_VALUE} for any other sale. */
  long lastAt(String sale) {
    return sales.getOrDefault(sale, Long.MIN_VALUE);
  }

  /** Lists the recent ones. Returns the last recent time for which it had no room, if any. */
  OptionalLong report(Supplier<Watermark.Sale.Builder> list, NodeClock clock, long now) {
    long since = now - Deadlines.LAST_WORD;
    sales.values().removeIf(at -> at <= since);
    sales.forEach((sale, at) -> list.get().setSale(sale).setTurnedAwayAt(clock.earliest(at)));
    return unlistedAt > since ? OptionalLong.of(unlistedAt) : OptionalLong.empty();
  }
}
