package gavel.directory;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Decides which owners to move: a pure function that moves one used shard to or from a node. */
final class Ownership {
  /** What a command costs a follower, if it costs the owner 1. */
  private static final double FOLLOWER_COST = 0.85;

  /** A successor must be idler by this share of the owner's load, besides what it takes on. */
  private static final double MARGIN = 0.05;

  /**
   * @param successors voters that could take over now; none if the shard is to be left alone
   * @param recalled whether they are in the preferred zone, and the owner is not
   */
  record Shard(
      int id,
      String owner,
      List<String> members,
      List<String> successors,
      boolean recalled,
      boolean hasSales,
      Load load) {
    double costTo(String node) {
      return owner.equals(node) ? 1 : members.contains(node) ? FOLLOWER_COST : 0;
    }
  }

  private static final class Node {
    final List<Shard> held = new ArrayList<>();
    int shards;
    int withSales;
    Load load = Load.NONE;
    Load ownedLoad = Load.NONE;
  }

  private final Map<String, Node> nodes = new HashMap<>();
  private final Set<String> engaged = new HashSet<>();
  private final Map<Integer, String> transfers = new TreeMap<>();

  private Ownership() {}

  /** Returns the new owner of each shard that should have one. */
  static Map<Integer, String> plan(List<Shard> shards) {
    Ownership plan = new Ownership();
    for (Shard shard : shards) {
      Node owner = plan.node(shard.owner);
      owner.shards++;
      owner.withSales += shard.hasSales ? 1 : 0;
      owner.ownedLoad = owner.ownedLoad.plus(shard.load);
      for (String name : shard.members) {
        Node member = plan.node(name);
        member.held.add(shard);
        member.load = member.load.plus(shard.load);
      }
    }
    shards.forEach(plan::recall);
    shards.stream()
        .sorted(Comparator.comparingDouble(shard -> shard.load.sustained()))
        .forEach(plan::relieve);
    shards.forEach(plan::evenOut);
    return plan.transfers;
  }

  /** A storm is waited out, and a lasting load is not. */
  private void recall(Shard shard) {
    if (shard.recalled && (shard.load.isQuiet() || shard.load.sustained() >= Load.BUSY_SHARD)) {
      offer(shard, to -> node(to).shards, Double.MAX_VALUE);
    }
  }

  /**
   * The replica that is left behind is then a follower, which {@link LoadRebalancer} may move away.
   */
  private void relieve(Shard shard) {
    Load from = node(shard.owner).load;
    if (shard.load.crowds(from)) {
      double handed = (1 - FOLLOWER_COST) * shard.load.sustained();
      offer(shard, to -> -excess(shard.owner, to), -handed - MARGIN * from.sustained());
    }
  }

  /** The least by which one node is busier than another. What both merely follow cancels out. */
  private double excess(String busier, String idler) {
    return Stream.concat(
            node(busier).held.stream(),
            node(idler).held.stream().filter(shard -> !shard.members.contains(busier)))
        .mapToDouble(
            shard -> {
              double more = shard.costTo(busier) - shard.costTo(idler);
              return more * (more > 0 ? shard.load.sustained() : shard.load.peak());
            })
        .sum();
  }

  /** Counts move only shards that have long been quiet, and load moves only busy ones. */
  private void evenOut(Shard shard) {
    if (shard.load.remembered() < Load.BUSY_SHARD) {
      ToDoubleFunction<String> count =
          name -> shard.hasSales ? node(name).withSales : node(name).shards;
      offer(
          shard,
          to -> node(to).ownedLoad.isCalm() ? count.applyAsDouble(to) : Double.MAX_VALUE,
          count.applyAsDouble(shard.owner) - 2);
    }
  }

  /** Gives the shard to the successor with the least of some measure, if that is within a limit. */
  private void offer(Shard shard, ToDoubleFunction<String> measure, double limit) {
    if (transfers.containsKey(shard.id) || !free(shard, shard.owner)) {
      return;
    }
    shard.successors.stream()
        .filter(successor -> free(shard, successor) && measure.applyAsDouble(successor) <= limit)
        .min(Comparator.comparingDouble(measure))
        .ifPresent(
            successor -> {
              engaged.add(shard.owner);
              engaged.add(successor);
              node(shard.owner).shards--;
              node(successor).shards++;
              transfers.put(shard.id, successor);
            });
  }

  /** Nobody feels an empty shard move, so any number of those may move at once. */
  private boolean free(Shard shard, String node) {
    return !shard.hasSales || !engaged.contains(node);
  }

  private Node node(String name) {
    return nodes.computeIfAbsent(name, _ -> new Node());
  }
}
