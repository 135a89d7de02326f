package gavel.cli.operator;

import gavel.ports.Waits;
import gavel.protocol.directory.NodeStatus;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.directory.ReplicaWait;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What one replica waits for, as the status shows it.
 *
 * @param entries how many it has yet to copy or apply
 * @param stalledMs since it last got any further
 */
record WaitView(
    String node,
    int shard,
    String stage,
    String waits,
    long entries,
    long waitedMs,
    long stalledMs) {

  static List<WaitView> of(Collection<NodeStatus> statuses, Set<Integer> shards) {
    List<WaitView> views = new ArrayList<>();
    for (NodeStatus status : statuses) {
      for (ReplicaStatus replica : status.getReplicasList()) {
        ReplicaWait wait = replica.getWait();
        if (Waits.isLong(wait) && shards.contains(replica.getShard())) {
          views.add(
              new WaitView(
                  status.getNode().getName(),
                  replica.getShard(),
                  wait.getStage().name().toLowerCase(Locale.ROOT),
                  Waits.inWords(wait),
                  wait.getEntries(),
                  wait.getWaitedMs(),
                  wait.getStalledMs()));
        }
      }
    }
    return views;
  }

  boolean isForItsDisk() {
    return stage.equalsIgnoreCase(ReplicaWait.Stage.DISK.name());
  }

  /** One line for each node and reason. */
  static void print(List<WaitView> views, PrintWriter out) {
    Map<List<String>, List<WaitView>> alike =
        views.stream()
            .collect(
                Collectors.groupingBy(
                    view -> List.of(view.node, view.waits),
                    LinkedHashMap::new,
                    Collectors.toList()));
    for (List<WaitView> group : alike.values()) {
      long entries = group.stream().mapToLong(WaitView::entries).sum();
      out.printf(
          "%s has waited %d s %s, in shards %s.%s It last got further %d s ago.%n",
          group.getFirst().node,
          group.stream().mapToLong(WaitView::waitedMs).max().orElseThrow() / 1000,
          group.getFirst().waits,
          group.stream().map(WaitView::shard).toList(),
          entries == 0 ? "" : " Entries left: " + entries + ".",
          group.stream().mapToLong(WaitView::stalledMs).min().orElseThrow() / 1000);
    }
  }
}
