package gavel.routing;

import gavel.ports.Deadlines;
import gavel.ports.Loop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.IntPredicate;

/**
 * The sales in other regions that somebody has lately read here, who may be about to bid or to give
 * an order. Their closes wait briefly for this lane. That needs no lease, so a stranger can neither
 * move an end nor delay another sale by it.
 */
final class FarReaders {
  private static final int MOST_SALES = 1024;

  private final Loop loop;
  private final ShardRoutes shards;

  /** Oldest first. */
  private final SequencedMap<String, Long> readAt = new LinkedHashMap<>();

  FarReaders(Loop loop, ShardRoutes shards) {
    this.loop = loop;
    this.shards = shards;
  }

  /** Returns whether this is news. */
  boolean add(String sale) {
    long now = loop.millis();
    Long last = readAt.get(sale);
    if (last != null && now - last < Deadlines.REVISIT) {
      return false;
    }
    readAt.putLast(sale, now);
    if (readAt.size() > MOST_SALES) {
      readAt.pollFirstEntry();
    }
    return true;
  }

  List<String> salesIn(IntPredicate isShard) {
    return readAt.keySet().stream()
        .filter(
            sale -> {
              ShardRoute shard = shards.holding(sale);
              return shard != null && isShard.test(shard.id);
            })
        .toList();
  }

  /** Keeps the links to their owners open. */
  void sweep() {
    long now = loop.millis();
    readAt.values().removeIf(at -> now - at >= Deadlines.VISIT);
    for (String sale : readAt.keySet()) {
      ShardRoute shard = shards.holding(sale);
      if (shard != null) {
        shards.use(shard, sale, now);
      }
    }
  }
}
