package gavel.directory;

import gavel.ports.Deadlines;
import gavel.protocol.directory.ArchiveStatus;
import gavel.protocol.directory.NodeStatus;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.raft.Waiver;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The shards of a vouch that have lost every disk, and come back from the archive alone. Their
 * machines may be only cut off, so nothing changes until all their archives have stood still. See
 * journal/lost-cell.md.
 */
final class LostShards {
  private final Map<Integer, List<String>> voters = new TreeMap<>();
  private final SortedMap<Integer, Instant> ends = new TreeMap<>();

  void add(int shard, List<String> itsVoters) {
    voters.put(shard, itsVoters);
  }

  Set<Integer> shards() {
    return voters.keySet();
  }

  /** When the last entry was logged, of each archive that has been seen to stand still. */
  SortedMap<Integer, Instant> ends() {
    return ends;
  }

  /** Has a shard's replacements read its archive, and do no more. */
  Waiver look(int shard) {
    return Waiver.newBuilder().addAllRestorers(voters.getOrDefault(shard, List.of())).build();
  }

  /** Those of the ownerless shards whose archives have yet to be seen to stand still. */
  List<Integer> unsettled(Collection<Integer> ownerless, Map<String, NodeStatus> statuses) {
    List<Integer> open =
        ownerless.stream().filter(it -> voters.containsKey(it) && !ends.containsKey(it)).toList();
    // One that stood still earlier may have moved while another was awaited.
    List<Integer> moving = open.stream().filter(it -> stillEnd(it, statuses).isEmpty()).toList();
    if (moving.isEmpty()) {
      open.forEach(shard -> ends.put(shard, stillEnd(shard, statuses).orElseThrow()));
    }
    return moving;
  }

  private static Optional<Instant> stillEnd(int shard, Map<String, NodeStatus> statuses) {
    return archives(shard, statuses)
        .filter(archive -> archive.getStillMs() >= Deadlines.ARCHIVE_STILL)
        .map(archive -> Instant.ofEpochMilli(archive.getLastStamp()))
        .min(Comparator.naturalOrder());
  }

  /** The silent voters of shards that would have no quorum. */
  Set<String> unreplaced(Set<String> answering) {
    Set<String> silent = new TreeSet<>();
    for (List<String> names : voters.values()) {
      List<String> lacking = names.stream().filter(it -> !answering.contains(it)).toList();
      if (2 * lacking.size() >= names.size()) {
        silent.addAll(lacking);
      }
    }
    return silent;
  }

  /** Why an unsettled shard's archive has not stood still. */
  static String obstacle(int shard, Map<String, NodeStatus> statuses) {
    if (archives(shard, statuses).anyMatch(archive -> archive.getLastStamp() > 0)) {
      return ("shard %d is still being archived, so its old machines run and take bids; stop their"
              + " replacements and reconnect them, or power them off, or take the archive's"
              + " store away from them")
          .formatted(shard);
    }
    return "no replacement can read shard %d in the archive (%s)"
        .formatted(
            shard,
            archives(shard, statuses)
                .map(ArchiveStatus::getTrouble)
                .filter(trouble -> !trouble.isEmpty())
                .findFirst()
                .orElse("it has no snapshot, or they have no --archive"));
  }

  private static Stream<ArchiveStatus> archives(int shard, Map<String, NodeStatus> statuses) {
    return statuses.values().stream()
        .flatMap(status -> status.getReplicasList().stream())
        .filter(replica -> replica.getShard() == shard)
        .map(ReplicaStatus::getArchive);
  }
}
