package gavel.ledger;

import gavel.ledger.owning.AuctionOwner;
import gavel.ledger.peers.Origins;
import gavel.ledger.peers.Peers;
import gavel.ledger.replication.Owner;
import gavel.ledger.replication.Replica;
import gavel.ledger.replication.Replicas;
import gavel.ledger.services.Services;
import gavel.ports.Loop;
import gavel.ports.Release;
import gavel.protocol.wire.GatewayHeartbeat;
import java.util.List;
import java.util.stream.LongStream;

/** What a node tells the gateways of itself and of the shards that it owns. */
final class GatewayHeartbeats {
  private final String name;
  private final String cell;
  private final Loop loop;
  private final Peers peers;
  private final Replicas replicas;
  private final Origins origins;

  GatewayHeartbeats(
      LedgerSettings settings, Services services, Replicas replicas, Origins origins) {
    name = settings.name();
    cell = settings.place().cell();
    loop = services.loop();
    peers = services.peers();
    this.replicas = replicas;
    this.origins = origins;
  }

  GatewayHeartbeat.Lease leaseOf(int shard, long lane) {
    Replica replica = replicas.get(shard);
    return switch (replica == null ? null : replica.owner()) {
      case null -> GatewayHeartbeat.Lease.PENDING;
      case AuctionOwner owner -> owner.leaseOf(lane);
      default -> GatewayHeartbeat.Lease.UNSTATED;
    };
  }

  GatewayHeartbeat.Builder heartbeat() {
    GatewayHeartbeat.Builder heartbeat = GatewayHeartbeat.newBuilder().setNode(name).setCell(cell);
    origins.own().ifPresent(origin -> heartbeat.setRestoredIn(origin.getRestoredIn()));
    heartbeat.setWallClock(loop.wallMillis());
    var times = LongStream.builder();
    for (Replica replica : replicas.all()) {
      if (replica.clock().isSet()) {
        times.add(replica.clock().now());
      }
      Owner owner = replica.owner();
      if (owner != null) {
        List<String> voters = replica.raft().membership().getVotersList();
        heartbeat.addOwned(
            GatewayHeartbeat.Owned.newBuilder()
                .setShard(replica.shard())
                .setFencingToken(owner.fencingToken())
                .setFormat(owner instanceof AuctionOwner sales ? sales.format() : Release.FORMAT)
                .setTime(replica.clock().now())
                .addAllReplicas(voters.stream().map(peers::node).toList()));
      } else if (!cell.isEmpty() && !replica.raft().removed()) {
        heartbeat.addFollowed(replica.shard());
      }
    }
    // The median, so that one shard whose clocks are wrong does not speak for the node.
    long[] sorted = times.build().sorted().toArray();
    return heartbeat.setTime(sorted.length == 0 ? loop.wallMillis() : sorted[sorted.length / 2]);
  }
}
