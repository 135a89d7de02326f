import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Measures one system once: Trial SEED FIRST_PORT CORES_A_NODE FOLDER NODE_COMMAND... */
public final class Trial {
  private static final int STORM_RATE = 6_667;
  private static final int PAUSES = 2;

  private final List<Process> nodes = new ArrayList<>();
  private final SplittableRandom random;
  private final int firstPort;
  private final int cores;
  private final Path folder;
  private final List<String> command;

  private Trial(String[] args) {
    random = new SplittableRandom(Long.parseLong(args[0]));
    firstPort = Integer.parseInt(args[1]);
    cores = Integer.parseInt(args[2]);
    folder = Path.of(args[3]);
    command = List.of(args).subList(4, args.length);
  }

  public static void main(String[] args) throws Exception {
    var trial = new Trial(args);
    Runtime.getRuntime().addShutdownHook(new Thread(trial::stop));
    // Two clusters, so that what the flood leaves behind does not slow the faults.
    System.out.println(trial.latencyAndFaults() + " " + trial.throughput());
  }

  private String latencyAndFaults() throws Exception {
    Client client = start("paced");
    client.pace(3 * STORM_RATE, 7);
    client.pace(STORM_RATE, 1);
    long term = client.term();
    Client.Phase steady = client.pace(STORM_RATE, 4);
    long needlessTerms = client.term() - term;
    var pauses = new StringJoiner(",");
    for (int i = 0; i < PAUSES; i++) {
      Process leader = nodes.get(client.leader());
      pauses.add(gapAfter("-STOP", client));
      signal("-CONT", leader);
      client.pace(STORM_RATE, 1);
    }
    String kill = gapAfter("-KILL", client);
    stop();
    return "p50_ms=%.2f p99_ms=%.2f max_ms=%.0f needless_terms=%d pause_gaps_ms=%s kill_gap_ms=%s"
        .formatted(
            steady.millis(.5), steady.millis(.99), steady.millis(1), needlessTerms, pauses, kill);
  }

  /** The leader stays stopped until every command of the phase has been answered. */
  private String gapAfter(String signal, Client client) throws IOException {
    Process leader = nodes.get(client.leader());
    var struck =
        CompletableFuture.runAsync(
            () -> signal(signal, leader),
            CompletableFuture.delayedExecutor(random.nextInt(50, 400), TimeUnit.MILLISECONDS));
    long gap = client.pace(STORM_RATE, 1).longestGap();
    struck.join();
    return "%.0f".formatted(gap / 1e6);
  }

  private String throughput() throws Exception {
    Client client = start("flooded");
    client.saturate(4);
    return "most_per_s=%.0fk".formatted(client.saturate(3) / 1000);
  }

  private Client start(String name) throws IOException, InterruptedException {
    for (int node = 0; node < Front.NODES; node++) {
      Path data = Files.createDirectories(folder.resolve(name + node));
      var line = new ArrayList<>(List.of("taskset", "-c"));
      line.add(node * cores + "-" + ((node + 1) * cores - 1));
      line.addAll(command);
      line.addAll(List.of("" + node, "" + firstPort, data.toString()));
      var output = folder.resolve(name + node + ".log").toFile();
      nodes.add(new ProcessBuilder(line).redirectErrorStream(true).redirectOutput(output).start());
    }
    return new Client(firstPort, random);
  }

  private void stop() {
    nodes.forEach(node -> node.destroyForcibly().onExit().join());
    nodes.clear();
  }

  private static void signal(String signal, Process node) {
    try {
      new ProcessBuilder("bash", "-c", "kill " + signal + " " + node.pid()).start().onExit().join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
