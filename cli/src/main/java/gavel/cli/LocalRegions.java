package gavel.cli;

import static java.util.stream.Collectors.joining;

import gavel.cli.ClusterFile.Node;
import gavel.cli.ClusterFile.Role;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The layout of {@code gavel up --regions}: a cell in each of three regions, and one across them.
 */
record LocalRegions(ClusterFile cluster) {
  private static final String SPANNING = "world";
  static final List<String> CELLS = List.of("lon", "nyc", "hkg", SPANNING);
  private static final List<String> REGIONS = CELLS.subList(0, 3);
  private static final Map<Set<String>, Integer> ROUND_TRIPS =
      Map.of(Set.of("lon", "nyc"), 80, Set.of("nyc", "hkg"), 200, Set.of("lon", "hkg"), 280);

  boolean areInUse() {
    return cluster.nodes().stream().anyMatch(node -> SPANNING.equals(node.cell()));
  }

  /** The spanning cell's nodes take the regions in turn. */
  String of(Node node) {
    if (!SPANNING.equals(node.cell())) {
      return Objects.requireNonNull(node.cell());
    }
    List<String> fellows =
        cluster.nodes(node.role()).stream()
            .filter(it -> SPANNING.equals(it.cell()))
            .map(Node::name)
            .toList();
    return REGIONS.get(fellows.indexOf(node.name()) % REGIONS.size());
  }

  /** For its {@code --delay}. */
  String delaysFrom(Node node) {
    return cluster.nodes(Role.LEDGER).stream()
        .filter(ledger -> !of(ledger).equals(of(node)))
        .map(
            ledger ->
                Addresses.parse(ledger.address()).getPort()
                    + "="
                    + ROUND_TRIPS.get(Set.of(of(node), of(ledger))))
        .collect(joining(","));
  }
}
