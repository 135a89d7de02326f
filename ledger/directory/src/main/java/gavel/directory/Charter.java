package gavel.directory;

import gavel.ports.Affiliations;
import gavel.ports.OwnCluster;
import gavel.protocol.cluster.Affiliation;
import gavel.protocol.directory.NodeStatus;
import gavel.protocol.directory.Policy;
import java.util.Collection;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** What the directory's owner logs only once in a cluster's life. */
record Charter(Settings settings, OwnCluster cluster, RandomGenerator random) {
  /** The first policy. A founder that has since lost its disk goes by its own settings. */
  Policy.Builder policy() {
    Affiliation own = cluster.get();
    Policy.Builder policy = Policy.newBuilder().setClusterId(own.getId());
    return own.hasFounding()
        ? policy
            .setReplicas(own.getFounding().getReplicas())
            .setShardsPerNode(own.getFounding().getShardsPerNode())
        : policy.setReplicas(settings.replicas()).setShardsPerNode(settings.shardsPerNode());
  }

  /** For a directory that has none. A vouch may have lost one that nodes have already taken. */
  String id(Collection<NodeStatus> nodes) {
    return Stream.concat(
            Stream.of(cluster.get().getId()), nodes.stream().map(NodeStatus::getClusterId))
        .filter(id -> !id.isEmpty())
        .findFirst()
        .orElseGet(() -> Affiliations.drawId(random));
  }
}
