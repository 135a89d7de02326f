package gavel.directory;

import gavel.ports.Release;
import gavel.ports.Waits;
import gavel.protocol.directory.ClusterStatus;
import gavel.protocol.directory.ClusterStatus.NodeView;
import gavel.protocol.directory.ClusterStatus.ShardView;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.NodeStatus;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.directory.ShardRecord;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Puts the records and the nodes' own words together into one picture of the cluster. */
public final class Overview {
  /** A follower with more entries to apply could not take over at once. */
  private static final long MAX_UNAPPLIED = 256;

  private Overview() {}

  /** The running ledger nodes and gateways of an older release. */
  public static SortedSet<String> outdated(Map<String, NodeStatus> statuses) {
    SortedSet<String> names = new TreeSet<>();
    statuses.forEach(
        (name, status) -> {
          if (status.getFormat() < Release.FORMAT) {
            names.add(name);
          }
          names.addAll(status.getOldGatewaysList());
          names.addAll(status.getOldLedgersList());
        });
    return names;
  }

  /** A node counts as up if it has a status. */
  public static ClusterStatus of(
      Collection<NodeRecord> nodes,
      Collection<ShardRecord> shards,
      Map<String, NodeStatus> statuses) {
    Map<String, NodeView.Builder> views = new TreeMap<>();
    nodes.forEach(node -> views.put(node.getName(), NodeView.newBuilder().setNode(node)));
    Map<Integer, ReplicaStatus> owners = new HashMap<>();
    statuses.forEach(
        (name, status) -> {
          views.computeIfAbsent(name, _ -> NodeView.newBuilder().setNode(status.getNode()));
          status.getReplicasList().stream()
              .filter(ReplicaStatus::getOwner)
              .forEach(
                  owner ->
                      owners.merge(
                          owner.getShard(),
                          owner,
                          (a, b) -> a.getFencingToken() > b.getFencingToken() ? a : b));
        });

    ClusterStatus.Builder cluster = ClusterStatus.newBuilder();
    Set<String> behind = new HashSet<>();
    for (ShardRecord shard : shards) {
      if (shard.getState() != ShardRecord.State.ABANDONED) {
        ShardView view = view(shard, owners.get(shard.getShard()), statuses);
        cluster.addShards(view);
        behind.addAll(view.getBehindList());
        for (String name : Shards.holders(shard)) {
          NodeView.Builder node =
              views.computeIfAbsent(
                  name, _ -> NodeView.newBuilder().setNode(NodeRecord.newBuilder().setName(name)));
          node.setReplicas(node.getReplicas() + 1);
          node.setOwned(node.getOwned() + (name.equals(view.getOwner()) ? 1 : 0));
        }
      }
    }
    // Until a new cluster has shards for sales, holding nothing does not count as caught up.
    boolean founded = cluster.getShardsCount() > 1;
    Set<String> registered = new HashSet<>();
    nodes.forEach(node -> registered.add(node.getName()));
    views.forEach(
        (name, node) -> {
          boolean up = statuses.containsKey(name);
          node.setUp(up);
          node.setCaughtUp(up && founded && registered.contains(name) && !behind.contains(name));
          boolean retired = !up && node.getNode().getDraining() && node.getReplicas() == 0;
          if (!retired) {
            cluster.addNodes(node);
          }
        });
    return cluster.build();
  }

  private static ShardView view(
      ShardRecord shard, @Nullable ReplicaStatus owner, Map<String, NodeStatus> statuses) {
    ShardView.Builder view = ShardView.newBuilder().setRecord(shard);
    if (owner == null || shard.getState() != ShardRecord.State.FORMED) {
      return view.addAllBehind(Shards.holders(shard)).build();
    }
    for (String name : Shards.holders(shard)) {
      // The owner's view of a member may date from before its restart, so both must agree.
      boolean agrees =
          statuses.getOrDefault(name, NodeStatus.getDefaultInstance()).getReplicasList().stream()
              .anyMatch(
                  own ->
                      own.getShard() == shard.getShard()
                          && own.getProven()
                          && !Waits.isLong(own.getWait())
                          && own.getCommit() - own.getApplied() <= MAX_UNAPPLIED
                          && own.getFencingToken() == owner.getFencingToken()
                          && own.getLeader().equals(owner.getLeader()));
      boolean lacksPacks =
          statuses.getOrDefault(name, NodeStatus.getDefaultInstance()).getReplicasList().stream()
              .anyMatch(own -> own.getShard() == shard.getShard() && own.getLacksPacks());
      if (lacksPacks) {
        view.addLackingPacks(name);
      }
      if (!agrees || lacksPacks || !Shards.current(owner, name)) {
        view.addBehind(name);
      }
    }
    if (owner.hasArchive()) {
      view.setArchive(owner.getArchive());
    }
    return view.setOwner(owner.getLeader())
        .setFencingToken(owner.getFencingToken())
        .setLag(owner.getPeersList().stream().mapToLong(ReplicaStatus.Peer::getLag).max().orElse(0))
        .setOpenLots(owner.getOpenLots())
        .setUnsettledLots(owner.getUnsettledLots())
        .setAwaitsBooks(owner.getAwaitsBooks())
        .addAllHeldHouses(owner.getHeldHousesList())
        .setSettlementTrouble(owner.getSettlementTrouble())
        .setClockTrouble(owner.getClockTrouble())
        .setOverdueClose(owner.getOverdueClose())
        .addAllSickGateways(owner.getSickGatewaysList())
        .addAllDisputes(owner.getDisputesList())
        .build();
  }
}
