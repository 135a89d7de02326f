package gavel.cli;

import gavel.cli.ClusterFile.Node;
import gavel.cli.ClusterFile.Role;
import gavel.cli.operator.FoundingOrder;
import gavel.storage.LedgerProcess;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "up",
    description = "Starts, restarts or grows a cluster of separate processes on this machine.")
final class UpCommand implements Callable<Integer> {
  private static final Duration LONGEST_START = Duration.ofMinutes(3);
  private static final Duration USUAL_FOUNDING = Duration.ofSeconds(10);
  private static final Duration USUAL_CATCH_UP = Duration.ofSeconds(15);

  @Mixin ClusterFolder folder;
  @Mixin ClusterPlan plan;

  @Option(names = "--detach", description = "Return once bids can be taken, and leave it running.")
  boolean detach;

  /** What to stop if this command is interrupted or fails. */
  private volatile List<Node> owned = List.of();

  private volatile @Nullable LocalCluster launching;

  private final Set<String> restarted = new HashSet<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    var processes = new NodeProcesses(folder);
    if (!folder.exists()) {
      // A first attempt that cannot work should leave no folder behind.
      LocalCluster.requireFreePorts(plan.applyTo(folder, null).nodes());
    }
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopOwned(processes)));
    ClusterFile cluster;
    try (Closeable _ = folder.lock()) {
      cluster = start(processes);
    }
    printLinks(cluster);
    if (detach) {
      owned = List.of();
      System.out.println("Stop it with: " + folder.command("down"));
      return 0;
    }
    System.out.println("Ctrl-C stops it and keeps the data.");
    // Other commands may restart nodes meanwhile, or stop them all.
    while (owned.stream().anyMatch(processes::isRunning)) {
      Thread.sleep(Duration.ofMillis(250));
      owned = folder.read().nodes();
    }
    return 0;
  }

  private ClusterFile start(NodeProcesses processes) throws IOException, InterruptedException {
    ClusterFile existing = folder.exists() ? folder.read() : null;
    ClusterFile planned = plan.applyTo(folder, existing);
    if (existing != null
        && existing.demo() != planned.demo()
        && existing.nodes(Role.GATEWAY).stream().anyMatch(processes::isRunning)) {
      throw new CommandFailure(
          "the running gateways would go on signing guests in; before --no-demo, run: "
              + folder.command("down"));
    }
    if (existing == null && !Files.exists(folder.dataDir("ledger-1").getParent())) {
      NodeNotes.forget(folder.secretsFile());
    }
    if (existing == null && !Files.exists(folder.secretsFile())) {
      Secrets.generate(folder.secretsFile());
    }
    if (planned.archive() != null && !planned.archive().isEmpty()) {
      folder.secrets().addArchive();
    }
    String token = StaffToken.keepOrRenew(planned.staffToken(), folder.secrets());
    var cluster = new LocalCluster(folder, planned.withStaffToken(token));
    List<Node> stopped = cluster.stopped();
    if (stopped.isEmpty()) {
      throw new CommandFailure(
          "the cluster in %s is already running at %s; stop it with: %s"
              .formatted(folder.path(), planned.gateways().getFirst(), folder.command("down")));
    }
    LocalCluster.requireFreePorts(stopped);
    boolean isNew = !planned.formed();
    launch(cluster, processes, stopped);

    try (var readiness = new Readiness(folder, owned)) {
      if (isNew) {
        found(cluster, processes, readiness);
      }
      await(cluster, processes, "the ledgers to serve", readiness::ledgersServe);
      cluster.markFormed();
      await(cluster, processes, "the gateways and the accounts receiver", readiness::othersServe);
      if (!Poll.until(
          USUAL_CATCH_UP, whileAllRun(cluster, processes, readiness::ledgersCaughtUp))) {
        System.out.println("Some ledgers are still catching up; see: " + folder.command("status"));
      }
      if (!Poll.until(USUAL_CATCH_UP, readiness::takesNewSales)) {
        System.out.println(
            "New sales wait for the recovery to end; see: " + folder.command("status"));
      }
      // A restarted cluster has bidders waiting. A new one may as well have every shard first.
      if (isNew) {
        Poll.until(USUAL_FOUNDING, readiness::ledgersReady);
      }
    }
    cluster.renewStaffToken();
    if (planned.demo()) {
      var demo =
          new Demo(new ApiClient(planned.gateways().getFirst(), cluster.file().staffToken()));
      await(cluster, processes, "the demo sales", demo::install);
    }
    return cluster.file();
  }

  private void found(LocalCluster cluster, NodeProcesses processes, Readiness readiness)
      throws IOException, InterruptedException {
    var founders =
        cluster.file().nodes(Role.LEDGER).stream()
            .map(node -> FoundingOrder.founder(node.name(), node.address()))
            .toList();
    try (var order = new FoundingOrder(founders, folder.secrets())) {
      // The second check fails at once if a ledger is held, and says why.
      Poll.Condition founded = () -> order.repeat().isPresent() || readiness.ledgersServe();
      await(cluster, processes, "the ledgers to found a cluster", founded);
    }
  }

  private void launch(LocalCluster cluster, NodeProcesses processes, List<Node> nodes)
      throws IOException, InterruptedException {
    launching = cluster;
    owned = cluster.launch(nodes);
    for (Node node : owned) {
      processes.awaitLauncher(node);
    }
    launching = null;
  }

  /** A ledger that stops to set its folder aside is started once more, as a supervisor would. */
  private Poll.Condition whileAllRun(
      LocalCluster cluster, NodeProcesses processes, Poll.Condition condition) {
    return () -> {
      for (Node node : cluster.stopped()) {
        if (!LedgerProcess.willSetAside(folder.dataDir(node.name()))
            || !restarted.add(node.name())) {
          if (owned.contains(node)) {
            processes.requireRunning(node);
          }
          continue;
        }
        System.out.println(node.name() + " sets its data folder aside, and starts empty.");
        try {
          launch(cluster, processes, List.of(node));
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
      return condition.holds();
    };
  }

  private void await(
      LocalCluster cluster, NodeProcesses processes, String what, Poll.Condition condition)
      throws InterruptedException {
    if (!Poll.until(LONGEST_START, whileAllRun(cluster, processes, condition))) {
      throw new CommandFailure(
          "gave up waiting for %s; see the logs in %s".formatted(what, folder.logsDir()));
    }
  }

  private void stopOwned(NodeProcesses processes) {
    try {
      LocalCluster cluster = launching;
      if (cluster != null) {
        owned = cluster.launched();
        for (Node node : owned) {
          processes.awaitLauncher(node);
        }
      }
      processes.stop(owned);
    } catch (IOException | InterruptedException e) {
      System.err.println("gavel: could not stop the nodes: " + e.getMessage());
    }
  }

  private void printLinks(ClusterFile cluster) {
    List<String> gateways = cluster.gateways();
    String first = gateways.getFirst();
    System.out.printf(
        "Gavel is up. Ledgers: %d, gateways: %d, data and logs: %s%n%n",
        cluster.nodes(Role.LEDGER).size(), gateways.size(), folder.path());
    if (cluster.demo()) {
      link("Bid", first + "/sales/demo");
      if (gateways.size() > 1) {
        link("Bid against it", gateways.get(1) + "/sales/demo");
      }
      link("Live sale", first + "/sales/demo-live");
      link("Its clerk", first + "/sales/demo-live/clerk");
      link("Its room display", first + "/sales/demo-live/room");
    }
    link("Staff", first + "/staff");
    if (System.getenv(SignInOptions.VARIABLE) != null) {
      link("Mail goes to", folder.mailDir().toString());
    }
    System.out.println("\nStaff pages ask for the staff_token in that folder's cluster.json.");
  }

  private static void link(String label, String url) {
    System.out.printf("  %-17s %s%n", label, url);
  }
}
