package gavel.routing;

import gavel.ports.Deadlines;
import gavel.ports.Loop;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The shards in which the gateway's bidders have lately shown interest. The lane wants a lease on
 * these even where it is a guest. One that is at home everywhere only notes the sales in use.
 */
final class Visits {
  private static final int MAX_UNLOCATED = 1024;

  /** How long a visit waits for its sale to be found. */
  private static final long LOCATING_MILLIS = 2 * Deadlines.ANSWER;

  /** How often the other lanes hear of interest that goes on, in the time that a visit lasts. */
  private static final int PASSES_PER_VISIT = 5;

  /** Hears that a shard's {@link ShardRoute#isVisited} has changed. */
  interface Listener {
    void began(ShardRoute shard);

    void ended(ShardRoute shard);
  }

  /** One that is {@code passedOn} came from another lane, so this one has no call under way. */
  private static final class Unlocated {
    final long at;
    final boolean passedOn;
    boolean asked;

    Unlocated(long at, boolean passedOn) {
      this.at = at;
      this.passedOn = passedOn;
    }
  }

  private final Loop loop;
  private final Cell cell;
  private final ShardRoutes shards;
  private final Listener listener;
  private final Set<ShardRoute> visited = new LinkedHashSet<>();
  private final SequencedMap<String, Unlocated> unlocated = new LinkedHashMap<>();
  private Consumer<String> otherLanes = _ -> {};

  Visits(Loop loop, Cell cell, ShardRoutes shards, Listener listener) {
    this.loop = loop;
    this.cell = cell;
    this.shards = shards;
    this.listener = listener;
  }

  void passOnTo(Consumer<String> otherLanes) {
    this.otherLanes = otherLanes;
  }

  /** Returns whether it must wait for the sale to be found. */
  boolean add(String sale, boolean passedOn) {
    long now = loop.millis();
    ShardRoute shard = shards.holding(sale);
    if (shard == null) {
      unlocated.putLast(sale, new Unlocated(now, passedOn));
      if (unlocated.size() > MAX_UNLOCATED) {
        unlocated.pollFirstEntry();
      }
      return true;
    }
    shards.use(shard, sale, now);
    shard.visitedAt = now;
    shard.salesInUse.put(sale, now);
    if (!shard.isVisited) {
      shard.isVisited = true;
      shard.visitedSince = now;
      visited.add(shard);
      listener.began(shard);
    }
    if (!passedOn && !cell.name().isEmpty() && now >= shard.passOnAt) {
      shard.passOnAt = now + cell.visitMillis() / PASSES_PER_VISIT;
      otherLanes.accept(sale);
    }
    return false;
  }

  void located(String sale) {
    Unlocated waiting = unlocated.remove(sale);
    if (waiting != null) {
      add(sale, waiting.passedOn);
    }
  }

  void sweep(Locator locator) {
    long now = loop.millis();
    unlocated.values().removeIf(waiting -> now - waiting.at > LOCATING_MILLIS);
    unlocated.forEach(
        (sale, waiting) -> {
          // A watch may have outlived its route, with no call to find that again. But a bidder can
          // name any sale, so each visit earns only one question.
          if (waiting.passedOn || !(waiting.asked || cell.name().isEmpty())) {
            waiting.asked = true;
            locator.relocate(sale);
          }
        });
    for (ShardRoute shard : List.copyOf(visited)) {
      shard.salesInUse.values().removeIf(at -> now - at >= Deadlines.IN_USE);
      if (now - shard.visitedAt >= cell.visitMillis() && shard.bids.isEmpty()) {
        shard.isVisited = false;
        shard.salesInUse.clear();
        visited.remove(shard);
        listener.ended(shard);
      }
    }
  }
}
