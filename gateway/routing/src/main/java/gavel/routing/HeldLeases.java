package gavel.routing;

import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.protocol.wire.GatewayHeartbeat;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/** A lane's leases on the shards whose owners it has lately heard. */
public final class HeldLeases {
  private final Loop loop;
  private final IntFunction<ShardRoute> shards;
  private final Consumer<ShardRoute> onLost;
  private final Cell cell;

  /** Those at whose owners the lane is at home. */
  private final Set<ShardRoute> standing = new HashSet<>();

  private final Set<ShardRoute> lost = new HashSet<>();

  HeldLeases(Loop loop, Cell cell, IntFunction<ShardRoute> shards, Consumer<ShardRoute> onLost) {
    this.loop = loop;
    this.cell = cell;
    this.shards = shards;
    this.onLost = onLost;
  }

  public boolean areAllHeld() {
    return standing.stream().allMatch(shard -> shard.lease.isHeld());
  }

  public boolean isAnyLost() {
    return !lost.isEmpty();
  }

  /** Whether new clients would do better at another gateway. */
  public boolean areMostLost() {
    return isAnyLost() && 2 * lost.stream().filter(standing::contains).count() > standing.size();
  }

  /**
   * Call before answering the heartbeat.
   *
   * @param echoed when the lane sent the last watermark that the node is known to have read
   * @param unheard whether the node is slow to read the next
   */
  void heard(GatewayHeartbeat heartbeat, long echoed, boolean unheard) {
    for (GatewayHeartbeat.Owned owned : heartbeat.getOwnedList()) {
      if (owned.getLease() == GatewayHeartbeat.Lease.UNSTATED) {
        continue;
      }
      ShardRoute shard = shards.apply(owned.getShard());
      if (!cell.isGuestAt(heartbeat.getCell())) {
        standing.add(shard);
      } else {
        standing.remove(shard);
        // Until the node has read this visit's request, it may speak of a lease that it is about to
        // end.
        boolean mayBeOld =
            owned.getLease() == GatewayHeartbeat.Lease.HELD && echoed <= shard.visitedSince;
        if (!shard.isVisited || mayBeOld) {
          continue;
        }
      }
      shard.lease.heard(owned, heartbeat.getClock(), echoed, unheard, loop.millis());
      if (!shard.lease.isLost()) {
        lost.remove(shard);
      } else if (lost.add(shard)) {
        onLost.accept(shard);
      }
    }
  }

  /**
   * Call while the lane is cut off from a shard. A guest gives its lease up, since its bidders do
   * no worse at the shard's own gateways. Those cannot: if the shard itself is down, every gateway
   * would send its bidders to the next.
   */
  void cutOff(ShardRoute shard) {
    if (shard.isVisited && !shard.lease.isLost() && !isAtHome(shard)) {
      shard.lease.giveUp();
      lost.add(shard);
      onLost.accept(shard);
    }
  }

  private boolean isAtHome(ShardRoute shard) {
    return cell.name().isEmpty()
        || (cell.isHome(shard.cell)
            && shard.replicas.stream().anyMatch(node -> cell.isHome(node.getCell())));
  }

  /** Call when a visit ends. */
  void left(ShardRoute shard) {
    if (!standing.contains(shard)) {
      shard.lease.forget();
      lost.remove(shard);
    }
  }

  /**
   * A shard that has long had no owner says nothing of this lane's health. Streams that only watch
   * it may then stay, or they would go round the gateways for as long as its whole cell is down.
   */
  void sweep() {
    Predicate<ShardRoute> isOwnerless =
        shard -> loop.millis() - shard.claimedAt > Deadlines.SICKNESS;
    standing.removeIf(isOwnerless);
    lost.removeIf(isOwnerless);
  }
}
