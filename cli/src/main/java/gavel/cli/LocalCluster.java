package gavel.cli;

import gavel.cli.ClusterFile.Node;
import gavel.cli.ClusterFile.Role;
import gavel.storage.RestoredFolder;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Starts nodes of a local cluster and keeps {@code cluster.json} current, under its lock. */
public final class LocalCluster {
  private final ClusterFolder folder;
  private final NodeProcesses processes;
  private final List<Node> launched = new ArrayList<>();
  private ClusterFile file;

  LocalCluster(ClusterFolder folder, ClusterFile file) {
    this.folder = folder;
    this.processes = new NodeProcesses(folder);
    this.file = file;
  }

  /** Starts one stopped node, and returns it once its process is running. */
  public static Node start(ClusterFolder folder, String name)
      throws IOException, InterruptedException {
    folder.read().node(name); // Refuses a wrong folder or name before the lock creates anything.
    try (Closeable _ = folder.lock()) {
      var cluster = new LocalCluster(folder, folder.read());
      Node node = cluster.file.node(name);
      if (cluster.processes.isRunning(node)) {
        throw new CommandFailure(name + " is already running, as process " + node.pid());
      }
      requireFreePorts(List.of(node));
      Node started = cluster.launch(List.of(node)).getFirst();
      cluster.processes.awaitLaunched(started);
      return started;
    }
  }

  /** Stops one node gracefully, and returns once it has gone. */
  public static void stop(ClusterFolder folder, String name)
      throws IOException, InterruptedException {
    new NodeProcesses(folder).stop(List.of(folder.read().node(name)));
  }

  /** Has the ledgers archive there from their next start on. */
  public static void setArchive(ClusterFolder folder, String url) throws IOException {
    try (Closeable _ = folder.lock()) {
      folder.write(folder.read().withArchive(folder.noteOf(url)));
    }
  }

  public static boolean isRunning(ClusterFolder folder, Node node) {
    return new NodeProcesses(folder).isRunning(node);
  }

  /** Whether a ledger node is proven and led wherever it votes, and has its past sales. */
  public static boolean isReady(Node ledger) {
    return new ApiClient("http://" + ledger.monitorAddress(), "").get("/readyz").ok();
  }

  ClusterFile file() {
    return file;
  }

  List<Node> stopped() {
    return file.nodes().stream().filter(node -> !processes.isRunning(node)).toList();
  }

  static void requireFreePorts(List<Node> nodes) throws InterruptedException {
    for (Node node : nodes) {
      NodeProcesses.awaitLastThread(node);
      Ports.requireFree(Addresses.parse(node.address()));
      if (node.role() == Role.LEDGER) {
        Ports.requireFree(Addresses.parse(node.monitorAddress()));
      }
    }
  }

  /** Launches the nodes without waiting for any of them, and returns them with their pids. */
  synchronized List<Node> launch(List<Node> nodes) throws IOException {
    // An interrupted command must not exit between starting a process and recording it.
    try {
      Runtime.getRuntime().addShutdownHook(new Thread(this::launched));
    } catch (IllegalStateException shuttingDown) {
      throw new CommandFailure("interrupted");
    }
    List<String> ifEmpty = optionsForAnEmptyLedger();
    folder.write(file);
    try {
      for (Node node : nodes) {
        Node here = node.in(folder);
        NodeConfig.write(folder, file, here);
        long pid = processes.launch(here, node.role() == Role.LEDGER ? ifEmpty : List.of());
        launched.removeIf(earlier -> earlier.name().equals(node.name()));
        launched.add(here.withPid(pid));
        var all = new ArrayList<>(file.nodes());
        all.set(all.indexOf(node), launched.getLast());
        file = file.withNodes(all);
      }
    } finally {
      folder.write(file);
    }
    return launched();
  }

  /** They stay out of the options file, since they hold only for this start. */
  private List<String> optionsForAnEmptyLedger() throws IOException {
    List<Node> ledgers = file.nodes(Role.LEDGER);
    if (!file.formed()) {
      return List.of();
    }
    return RestoredFolder.restoredAs(folder.dataDir(ledgers.getFirst().name()))
        .map(id -> List.of("--join", id))
        .orElse(List.of());
  }

  /** The nodes that were launched, once any launch that is under way has ended. */
  synchronized List<Node> launched() {
    return List.copyOf(launched);
  }

  /** Replaces a staff token that the running cluster no longer takes. */
  public static void renewStaffToken(ClusterFolder folder) throws IOException {
    try (Closeable _ = folder.lock()) {
      new LocalCluster(folder, folder.read()).renewStaffToken();
    }
  }

  void renewStaffToken() throws IOException {
    file = file.withStaffToken(StaffToken.keepUnlessRevoked(file, folder.secrets()));
    folder.write(file);
  }

  void markFormed() throws IOException {
    file = file.asFormed();
    folder.write(file);
  }
}
