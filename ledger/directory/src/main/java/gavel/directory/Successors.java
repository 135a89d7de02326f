package gavel.directory;

import gavel.protocol.directory.ReplicaStatus;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Who should get the shards that a node owns, whether it gives them away or dies. */
final class Successors {
  private Successors() {}

  /** Deals the shards out evenly, those with open lots first. A shard may have no successor. */
  static Map<Integer, String> of(List<ReplicaStatus> replicas) {
    Map<Integer, String> successors = new TreeMap<>();
    Map<String, Integer> dealt = new HashMap<>();
    List<ReplicaStatus> owned =
        replicas.stream()
            .filter(ReplicaStatus::getOwner)
            .sorted(Comparator.comparing(replica -> replica.getOpenLots() == 0))
            .toList();
    for (ReplicaStatus replica : owned) {
      best(replica, replica.getVotersList(), dealt)
          .ifPresent(
              successor -> {
                successors.put(replica.getShard(), successor);
                dealt.merge(successor, 1, Integer::sum);
              });
    }
    return successors;
  }

  /** One of these members that is current and staying; a slow one only if there is no other. */
  static Optional<String> best(
      ReplicaStatus owner, List<String> among, Map<String, Integer> dealt) {
    return owner.getPeersList().stream()
        .filter(peer -> among.contains(peer.getName()) && !peer.getLeaving())
        .filter(peer -> Shards.current(owner, peer.getName()))
        .min(
            Comparator.comparing(ReplicaStatus.Peer::getSuspectDisk)
                .thenComparing(ReplicaStatus.Peer::getCold)
                .thenComparing(peer -> dealt.getOrDefault(peer.getName(), 0)))
        .map(ReplicaStatus.Peer::getName);
  }
}
