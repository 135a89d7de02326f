package gavel.cli;

import gavel.cli.ClusterFile.Node;
import gavel.cli.ClusterFile.Role;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;

/** Starts nodes of a local cluster and keeps {@code cluster.json} current. Hold its lock. */
final class LocalCluster {
  private final ClusterFolder folder;
  private final NodeProcesses processes;
  private ClusterFile file;

  LocalCluster(ClusterFolder folder, ClusterFile file) {
    this.folder = folder;
    this.processes = new NodeProcesses(folder);
    this.file = file;
  }

  ClusterFile file() {
    return file;
  }

  List<Node> stopped() {
    return file.nodes().stream().filter(node -> !processes.isRunning(node)).toList();
  }

  static void requireFreePorts(List<Node> nodes) throws InterruptedException {
    for (Node node : nodes) {
      Ports.requireFree(Addresses.parse(node.address()));
      if (node.role() == Role.LEDGER) {
        Ports.requireFree(new InetSocketAddress(Addresses.LOOPBACK, Ports.monitoring(node.port())));
      }
    }
  }

  /** Launches the nodes without waiting for any of them, and returns them with their pids. */
  List<Node> launch(List<Node> nodes) throws IOException {
    // Founding stays out of the options file: a ledger that later loses its disk must not do it.
    List<String> founding =
        file.formed() ? List.of() : List.of("--found", NodeConfig.named(file.nodes(Role.LEDGER)));
    folder.write(file);
    var launched = new ArrayList<Node>();
    try {
      for (Node node : nodes) {
        Node here = node.in(folder);
        NodeConfig.write(folder, file, here);
        long pid = processes.launch(here, node.role() == Role.LEDGER ? founding : List.of());
        launched.add(here.withPid(pid));
        var all = new ArrayList<>(file.nodes());
        all.set(all.indexOf(node), launched.getLast());
        file = file.withNodes(all);
      }
    } finally {
      folder.write(file);
    }
    return launched;
  }

  void markFormed() throws IOException {
    file = file.asFormed();
    folder.write(file);
  }
}
