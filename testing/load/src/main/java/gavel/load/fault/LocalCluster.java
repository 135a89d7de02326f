package gavel.load.fault;

import gavel.client.Json;
import gavel.load.plan.Target;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The processes of a cluster that {@code gavel up} started, as its cluster.json names them. */
public final class LocalCluster {
  /** One process. {@code witness} is the folder of a ledger's witness. */
  record Node(
      String name,
      String role,
      long pid,
      String dataDir,
      String address,
      @Nullable String witness) {
    int port() {
      return URI.create("//" + address).getPort();
    }
  }

  private record Description(
      List<URI> gateways, String staffToken, URI accounts, List<Node> nodes) {}

  private final Path dir;
  private final @Nullable Path launcher;
  private final Set<Long> killed = ConcurrentHashMap.newKeySet();

  /** With no {@code launcher}, the cluster is of this build. */
  public LocalCluster(Path dir, @Nullable Path launcher) {
    this.launcher = launcher;
    this.dir = dir;
  }

  private Description describe() throws IOException {
    Path file = dir.resolve("cluster.json");
    if (!Files.exists(file)) {
      throw new IOException(
          "there is no cluster in "
              + dir
              + "; name one with --dir or --gateways, or run 'gavel up'");
    }
    return Json.MAPPER.readValue(Files.readAllBytes(file), Description.class);
  }

  public Target target(String trusted) throws IOException {
    Description cluster = describe();
    return new Target(cluster.gateways(), cluster.staffToken(), cluster.accounts(), trusted);
  }

  Path dir() {
    return dir;
  }

  List<Node> nodes() throws IOException {
    return describe().nodes();
  }

  List<String> names(String role) throws IOException {
    return nodes().stream().filter(node -> node.role().equals(role)).map(Node::name).toList();
  }

  Node node(String name) throws IOException {
    return nodes().stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IOException(name + " is not a node of the cluster in " + dir));
  }

  /** The node's process. A pid that has since gone to another program is not the node's. */
  Optional<ProcessHandle> process(String name) throws IOException {
    Node node = node(name);
    String folder = dir.toFile().getCanonicalPath();
    return ProcessHandle.of(node.pid())
        .filter(
            process ->
                Arrays.stream(process.info().arguments().orElse(new String[0]))
                    .anyMatch(argument -> argument.contains(folder)));
  }

  /** The running processes of a role. */
  public List<ProcessHandle> processes(String role) throws IOException {
    List<ProcessHandle> processes = new ArrayList<>();
    for (String name : names(role)) {
      process(name).ifPresent(processes::add);
    }
    return processes;
  }

  private ProcessHandle running(String name) throws IOException {
    return process(name).orElseThrow(() -> new IOException(name + " is not running"));
  }

  /** Sends SIGKILL to all at once, and returns when they are gone. */
  void kill(List<String> names) throws IOException, InterruptedException {
    List<ProcessHandle> processes = new ArrayList<>();
    for (String name : names) {
      processes.add(running(name));
    }
    processes.forEach(process -> killed.add(process.pid()));
    processes.forEach(ProcessHandle::destroyForcibly);
    for (String name : names) {
      while (process(name).isPresent()) {
        Thread.sleep(5);
      }
    }
  }

  /** The nodes whose process has ended, though nothing here killed it. */
  List<String> stoppedUnasked() throws IOException {
    List<String> stopped = new ArrayList<>();
    for (Node node : nodes()) {
      if (process(node.name()).isEmpty() && !killed.contains(node.pid())) {
        stopped.add(node.name());
      }
    }
    return stopped;
  }

  void pause(String name) throws IOException, InterruptedException {
    signal("STOP", List.of(name));
  }

  void resume(String name) throws IOException, InterruptedException {
    signal("CONT", List.of(name));
  }

  /** Sends the signal to all at once. */
  void signal(String signal, List<String> names) throws IOException, InterruptedException {
    StringBuilder command = new StringBuilder("kill -" + signal);
    for (String name : names) {
      command.append(' ').append(running(name).pid());
    }
    Shell.run("sh", "-c", command.toString());
  }

  void start(List<String> names) throws IOException, InterruptedException {
    for (String name : names) {
      start(name);
    }
  }

  /** Starts a node, through the command {@code wrapper} if one is given. */
  void start(String name, String... wrapper) throws IOException, InterruptedException {
    gavel(List.of(wrapper), "start", name);
  }

  /** Starts every stopped node at once, and returns when bids can be taken. */
  void up() throws IOException, InterruptedException {
    gavel(List.of(), "up", "--detach");
  }

  /** Waits until every node is up and has caught up. The status cannot see a gateway with TLS. */
  void awaitHealthy() throws IOException, InterruptedException {
    List<String> unseen = target("").secure() ? names("gateway") : List.of();
    for (int tries = 0; tries < 120; tries++) {
      if (Json.MAPPER
          .readTree(gavel(List.of(), "status", "--json"))
          .path("nodes")
          .valueStream()
          .filter(node -> !unseen.contains(node.path("name").asString()))
          .allMatch(node -> node.path("up").asBoolean() && node.path("caught_up").asBoolean())) {
        return;
      }
      Thread.sleep(250);
    }
    throw new IOException("not every node is up and has caught up; see 'gavel status'");
  }

  private String gavel(List<String> wrapper, String... arguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(wrapper);
    Path script =
        launcher != null
            ? launcher.toAbsolutePath()
            : Path.of(System.getProperty("gavel.home"), "gavel");
    command.add(script.toString());
    command.addAll(List.of(arguments));
    command.addAll(List.of("--dir", dir.toString()));
    return Shell.run(command.toArray(String[]::new));
  }
}
