package gavel.routing;

import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.protocol.wire.GatewayHeartbeat;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** A lane's leases on the shards whose owners it has lately heard. */
public final class HeldLeases {
  private final Loop loop;
  private final IntFunction<ShardRoute> shards;
  private final Consumer<ShardRoute> onLost;
  private final Set<ShardRoute> known = new HashSet<>();
  private final Set<ShardRoute> lost = new HashSet<>();

  HeldLeases(Loop loop, IntFunction<ShardRoute> shards, Consumer<ShardRoute> onLost) {
    this.loop = loop;
    this.shards = shards;
    this.onLost = onLost;
  }

  public boolean areAllHeld() {
    return known.stream().allMatch(shard -> shard.lease.isHeld());
  }

  public boolean isAnyLost() {
    return !lost.isEmpty();
  }

  /** Whether new clients would do better at another gateway. */
  public boolean areMostLost() {
    return 2 * lost.size() > known.size();
  }

  /** Call before answering the heartbeat. */
  void heard(GatewayHeartbeat heartbeat) {
    for (GatewayHeartbeat.Owned owned : heartbeat.getOwnedList()) {
      if (owned.getLease() == GatewayHeartbeat.Lease.UNSTATED) {
        continue;
      }
      ShardRoute shard = shards.apply(owned.getShard());
      shard.lease.heard(owned, heartbeat.getClock());
      known.add(shard);
      if (!shard.lease.isLost()) {
        lost.remove(shard);
      } else if (lost.add(shard)) {
        onLost.accept(shard);
      }
    }
  }

  /** A shard that has long had no owner says nothing of this lane's health. */
  void sweep() {
    known.removeIf(shard -> loop.millis() - shard.claimedAt > Deadlines.SICKNESS);
    lost.retainAll(known);
  }
}
