package gavel.cli.operator;

import gavel.protocol.directory.ArchiveStatus;
import gavel.protocol.directory.ClusterStatus;
import gavel.protocol.directory.NodeStatus;
import gavel.protocol.directory.ReplicaStatus;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The archive, as the status shows it.
 *
 * @param restorable whether it has every shard
 * @param lagMs the age of the oldest command that it lacks
 * @param troubles the shards that each trouble holds up
 */
record ArchiveView(boolean restorable, long lagMs, Map<String, List<Integer>> troubles) {
  /** Null if the cluster has none. */
  static @Nullable ArchiveView of(Survey survey) {
    Map<String, Set<Integer>> found = new TreeMap<>();
    for (NodeStatus node : survey.statuses().values()) {
      for (ReplicaStatus replica : node.getReplicasList()) {
        if (replica.hasArchive()) {
          found
              .computeIfAbsent(replica.getArchive().getTrouble(), _ -> new TreeSet<>())
              .add(replica.getShard());
        }
      }
    }
    if (found.isEmpty()) {
      return null;
    }
    found.remove("");
    Map<String, List<Integer>> troubles = new TreeMap<>();
    found.forEach((trouble, shards) -> troubles.put(trouble, List.copyOf(shards)));
    List<ArchiveStatus> shards =
        survey.cluster().getShardsList().stream().map(ClusterStatus.ShardView::getArchive).toList();
    return new ArchiveView(
        shards.stream().allMatch(ArchiveStatus::getRestorable),
        shards.stream().mapToLong(ArchiveStatus::getLagMs).max().orElse(0),
        troubles);
  }

  static void print(@Nullable ArchiveView archive, PrintWriter out) {
    if (archive == null) {
      out.println(
          "There is no archive, so losing every disk loses all since the last backup. One begins once every ledger has --archive.");
      return;
    }
    archive.troubles.forEach(
        (why, shards) -> out.printf("Shards %s are not archiving or settling: %s.%n", shards, why));
    if (archive.restorable || archive.lagMs > 0) {
      out.printf("The archive is %.1f s behind.%n", archive.lagMs / 1000.0);
    } else {
      out.println("The archive is not known to be current.");
    }
  }
}
