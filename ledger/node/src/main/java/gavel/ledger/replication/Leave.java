package gavel.ledger.replication;

import gavel.ledger.peers.Silences;
import gavel.ports.Deadlines;
import gavel.protocol.directory.Answer;
import java.util.List;

/**
 * This node's word that its machine is shutting down. Its shards then log their silent members as
 * absent, so that it can be proven again without them.
 */
public final class Leave {
  private final String self;
  private final Silences silences;
  private final Replicas replicas;
  private long began;
  private long lapses;

  public Leave(String self, Silences silences, Replicas replicas) {
    this.self = self;
    this.silences = silences;
    this.replicas = replicas;
  }

  public boolean isShuttingDown() {
    return silences.now() < lapses;
  }

  /** Begins or renews it, and answers OK once no shard would wait after the reboot. */
  public Answer ask() {
    began = isShuttingDown() ? began : silences.now();
    lapses = silences.now() + Deadlines.LEAVE;
    List<String> needed =
        replicas.all().stream()
            .flatMap(replica -> replica.raft().neededAfterReboot().stream())
            .filter(node -> !node.equals(self) && !hasSpokenSince(node))
            .distinct()
            .sorted()
            .toList();
    return needed.isEmpty()
        ? Answer.getDefaultInstance()
        : Answer.newBuilder()
            .setStatus(Answer.Status.UNAVAILABLE)
            .setDetail(
                "after a reboot, this node may have to wait for " + String.join(", ", needed))
            .build();
  }

  private boolean hasSpokenSince(String node) {
    return silences.isHeard(node) && silences.now() - silences.silentFor(node) > began;
  }
}
