package gavel.ledger.archive;

import static java.util.stream.Collectors.groupingBy;

import gavel.protocol.directory.NodeRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Deals a restore's shards to its nodes: within one cell, over zones first, and then evenly. */
final class RestoredVoters {
  private final List<NodeRecord> nodes;
  private final int copies;
  private final Map<String, Integer> loads = new HashMap<>();

  /** Those that are large enough to hold a shard. */
  private final Map<String, List<NodeRecord>> cells;

  RestoredVoters(List<NodeRecord> nodes, int copies) {
    this.nodes = nodes;
    this.copies = copies;
    cells = new HashMap<>(nodes.stream().collect(groupingBy(NodeRecord::getCell)));
    cells.values().removeIf(members -> members.size() < copies);
  }

  /** The sorted voters of one more shard, which stays in its cell if that can hold it. */
  List<String> next(String cell) {
    List<NodeRecord> left = new ArrayList<>(cells.getOrDefault(cell, idlestNodesCell()));
    List<String> voters = new ArrayList<>();
    List<String> zones = new ArrayList<>();
    Comparator<NodeRecord> byZone =
        Comparator.comparingInt(node -> Collections.frequency(zones, node.getZone()));
    while (voters.size() < copies) {
      NodeRecord best = Collections.min(left, byZone.thenComparingInt(this::load));
      left.remove(best);
      voters.add(best.getName());
      zones.add(best.getZone());
      loads.merge(best.getName(), 1, Integer::sum);
    }
    return voters.stream().sorted().toList();
  }

  /** All nodes, if no cell is large enough. */
  private List<NodeRecord> idlestNodesCell() {
    return nodes.stream()
        .filter(node -> cells.containsKey(node.getCell()))
        .min(Comparator.comparingInt(this::load))
        .map(node -> cells.get(node.getCell()))
        .orElse(nodes);
  }

  private int load(NodeRecord node) {
    return loads.getOrDefault(node.getName(), 0);
  }
}
