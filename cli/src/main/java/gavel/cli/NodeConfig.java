package gavel.cli;

import static java.util.stream.Collectors.joining;

import gavel.cli.ClusterFile.Node;
import gavel.cli.ClusterFile.Role;
import gavel.files.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Writes a local node's options file, in the form that a real machine would use. */
final class NodeConfig {
  private static final int MAX_LANES = 4;
  private static final int MAX_SEEDS = 5;

  private final StringBuilder text = new StringBuilder("# Rewritten each time the node starts.\n");

  private NodeConfig() {}

  static void write(ClusterFolder folder, ClusterFile cluster, Node node) throws IOException {
    var config = new NodeConfig();
    config.add("--listen", node.address());
    config.add("--secrets", folder.secretsFile());
    if (node.cell() != null) {
      config.add("--cell", node.cell());
      var regions = new LocalRegions(cluster);
      if (regions.areInUse()) {
        config.add("--region", regions.of(node));
        config.add("--delay", regions.delaysFrom(node));
      }
    }
    switch (node.role()) {
      case LEDGER -> config.ledger(folder, cluster, node);
      case GATEWAY -> config.gateway(folder, cluster, node);
      case BROADCASTER -> config.front(cluster, node);
      case ACCOUNTS -> config.accounts(cluster, node);
    }
    Path file = folder.configFile(node.name());
    Files.createDirectories(file.resolveSibling("."));
    Folders.create(Path.of(node.dataDir()));
    Files.writeString(file, config.text);
  }

  /** The ledgers as NAME=HOST:PORT, with commas. */
  private static String named(List<Node> ledgers) {
    return ledgers.stream().map(node -> node.name() + "=" + node.address()).collect(joining(","));
  }

  private void ledger(ClusterFolder folder, ClusterFile cluster, Node node) {
    add("--name", node.name());
    add("--data", node.dataDir());
    add("--seed", named(seeds(cluster)));
    add("--replicas", cluster.replicas());
    add("--accounts", cluster.accounts() + "/v1/settlements");
    add("--house-networks", "public,loopback");
    add("--monitor", node.monitorAddress());
    addArchive(folder, cluster);
    if (node.witness() != null) {
      add("--witness", node.witness());
    }
  }

  private void addArchive(ClusterFolder folder, ClusterFile cluster) {
    String archive = cluster.archive();
    if (archive != null && !archive.isEmpty()) {
      add("--archive", folder.urlOf(archive));
    }
  }

  private void front(ClusterFile cluster, Node node) {
    int cores = Runtime.getRuntime().availableProcessors();
    int fronts = cluster.gateways().size() + cluster.nodes(Role.BROADCASTER).size();
    add("--name", node.name());
    addLedgers(cluster);
    add("--lanes", Math.clamp(cores / fronts, 1, MAX_LANES));
    text.append("--no-balancer\n");
    add("--advertise", node.url());
  }

  private void gateway(ClusterFolder folder, ClusterFile cluster, Node node) throws IOException {
    front(cluster, node);
    if (cluster.demo()) {
      text.append("--demo\n");
    }
    add("--peer", String.join(",", cluster.gateways()));
    add("--mail", folder.mailDir().toUri());
    Folders.create(folder.photographsDir());
    add("--photographs", folder.photographsDir());
    addArchive(folder, cluster);
  }

  private void accounts(ClusterFile cluster, Node node) {
    add("--data", node.dataDir());
    addLedgers(cluster);
  }

  private void addLedgers(ClusterFile cluster) {
    add("--ledger", seeds(cluster).stream().map(Node::address).collect(joining(",")));
  }

  private static List<Node> seeds(ClusterFile cluster) {
    return cluster.nodes(Role.LEDGER).stream().limit(MAX_SEEDS).toList();
  }

  private void add(String option, Object value) {
    String escaped = value.toString().replace("\\", "\\\\").replace("\"", "\\\"");
    text.append(option).append(" \"").append(escaped).append("\"\n");
  }
}
