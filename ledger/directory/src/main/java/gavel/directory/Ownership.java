package gavel.directory;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/** Decides which owners to move: a pure function that moves one used shard to or from a node. */
final class Ownership {
  /** Commands a second from which a shard is moved only to relieve a node, never to even counts. */
  static final double BUSY_SHARD = 500;

  /** Commands a second, sustained, from which a node is worth relieving. */
  static final double BUSY_NODE = 5_000;

  /** A move must cut the busier node's load to this share, or it could soon be worth undoing. */
  private static final double WORTHWHILE = 0.8;

  /**
   * @param successors voters that could take over now; none if the shard is to be left alone
   * @param rate commands a second over about ten seconds
   * @param burst commands a second just now
   */
  record Shard(
      int id, String owner, List<String> successors, boolean hasSales, double rate, double burst) {
    boolean busy() {
      return Math.max(rate, burst) >= BUSY_SHARD;
    }
  }

  private static final class Load {
    int shards;
    int withSales;
    double rate;
    double hottest;
  }

  private final Map<String, Load> loads = new HashMap<>();
  private final Set<String> engaged = new HashSet<>();
  private final Map<Integer, String> transfers = new TreeMap<>();

  private Ownership() {}

  /** Returns the new owner of each shard that should have one. */
  static Map<Integer, String> plan(List<Shard> shards) {
    Ownership plan = new Ownership();
    for (Shard shard : shards) {
      Load load = plan.load(shard.owner);
      load.shards++;
      load.withSales += shard.hasSales ? 1 : 0;
      load.rate += shard.rate;
      load.hottest = Math.max(load.hottest, shard.rate);
    }
    shards.forEach(plan::relieve);
    shards.forEach(plan::evenOut);
    return plan.transfers;
  }

  /** A busy shard leaves a busy node for a much idler one, unless it is itself most of the load. */
  private void relieve(Shard shard) {
    Load from = load(shard.owner);
    boolean dominant = shard.rate == from.hottest && shard.rate > from.rate * 0.6;
    if (shard.rate >= BUSY_SHARD && from.rate >= BUSY_NODE && !dominant) {
      offer(shard, load -> load.rate, from.rate * WORTHWHILE - shard.rate);
    }
  }

  private void evenOut(Shard shard) {
    if (!shard.busy()) {
      ToDoubleFunction<Load> count = shard.hasSales ? load -> load.withSales : load -> load.shards;
      offer(
          shard,
          load -> load.rate >= BUSY_NODE ? Double.MAX_VALUE : count.applyAsDouble(load),
          count.applyAsDouble(load(shard.owner)) - 2);
    }
  }

  /** Gives the shard to the successor with the least of some measure, if that is within a limit. */
  private void offer(Shard shard, ToDoubleFunction<Load> measure, double limit) {
    if (transfers.containsKey(shard.id) || !free(shard, shard.owner)) {
      return;
    }
    shard.successors.stream()
        .filter(
            successor -> free(shard, successor) && measure.applyAsDouble(load(successor)) <= limit)
        .min(Comparator.comparingDouble(successor -> measure.applyAsDouble(load(successor))))
        .ifPresent(
            successor -> {
              engaged.add(shard.owner);
              engaged.add(successor);
              load(shard.owner).shards--;
              load(successor).shards++;
              transfers.put(shard.id, successor);
            });
  }

  /** Nobody feels an empty shard move, so any number of those may move at once. */
  private boolean free(Shard shard, String node) {
    return !shard.hasSales || !engaged.contains(node);
  }

  private Load load(String node) {
    return loads.computeIfAbsent(node, name -> new Load());
  }
}
