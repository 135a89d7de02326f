package gavel.cli.operator;

import gavel.directory.Overview;
import gavel.directory.Shards;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.ClusterStatus;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.NodeStatus;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** What the ledger nodes that answered said, with the newest copy of the directory among them. */
public final class Survey {
  private final Map<String, NodeStatus> statuses = new TreeMap<>();
  private final List<NodeRecord> records;
  private final ClusterStatus cluster;
  private final long replicas;

  Survey(Collection<Answer> answers) {
    Answer.Inspection newest = Answer.Inspection.getDefaultInstance();
    for (Answer answer : answers) {
      if (answer.hasInspection()) {
        NodeStatus status = answer.getInspection().getStatus();
        statuses.put(status.getNode().getName(), status);
        if (status.getRevision() > newest.getStatus().getRevision()) {
          newest = answer.getInspection();
        }
      }
    }
    records = newest.getNodesList();
    long active = records.stream().filter(node -> !node.getDraining()).count();
    replicas = Math.min(newest.getPolicy().getReplicas(), active);
    cluster = Overview.of(records, newest.getShardsList(), statuses);
  }

  public ClusterStatus cluster() {
    return cluster;
  }

  public Optional<ClusterStatus.NodeView> node(String name) {
    return cluster.getNodesList().stream()
        .filter(node -> node.getNode().getName().equals(name))
        .findFirst();
  }

  /** Whether there are shards for sales, and every shard has an owner. */
  public boolean serving() {
    return cluster.getShardsCount() > 1
        && cluster.getShardsList().stream()
            .allMatch(shard -> !shard.getOwner().isEmpty() && shard.getRecord().getIndex() > 0);
  }

  /** Whether every shard has all the replicas that it can have, and they are all current. */
  public boolean healthy() {
    return serving()
        && cluster.getShardsList().stream()
            .allMatch(
                shard ->
                    shard.getBehindCount() == 0
                        && shard.getRecord().getVotersCount() >= replicas
                        && !Shards.moving(shard.getRecord()));
  }

  Map<String, NodeStatus> statuses() {
    return statuses;
  }

  List<String> addresses() {
    return records.stream().map(NodeRecord::getAddress).toList();
  }
}
