package gavel.cli.operator;

import gavel.cli.ClusterFile;
import gavel.cli.ClusterFolder;
import gavel.cli.CommandFailure;
import gavel.cli.LocalCluster;
import gavel.cli.Poll;
import gavel.protocol.directory.ClusterStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "restart",
    description =
        "Restarts a local cluster's nodes, one ledger at a time in each cell, while it goes on taking bids.")
public final class RestartCommand implements Callable<Integer> {
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(2);

  private static final List<ClusterFile.Role> ORDER =
      List.of(
          ClusterFile.Role.ACCOUNTS,
          ClusterFile.Role.LEDGER,
          ClusterFile.Role.GATEWAY,
          ClusterFile.Role.BROADCASTER);

  @Spec CommandSpec spec;
  @Mixin ClusterFolder folder;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<ClusterFile.Node> left = new ArrayList<>(folder.read().nodes());
    // A receiver must know a new release's settlements before they come. A gateway that is down
    // must be back before another goes.
    left.sort(
        Comparator.comparingInt((ClusterFile.Node node) -> ORDER.indexOf(node.role()))
            .thenComparing(node -> LocalCluster.isRunning(folder, node)));
    try (Ledgers ledgers = Ledgers.of(folder)) {
      if (!ledgers.survey().serving()) {
        throw new CommandFailure("the cluster is not serving; see: " + folder.command("status"));
      }
      while (!left.isEmpty()) {
        await("every replica to be current", () -> ledgers.survey().healthy());
        Survey survey = ledgers.survey();
        // These were drained and stopped.
        left.removeIf(node -> isLedger(node) && survey.node(node.name()).isEmpty());
        List<ClusterFile.Node> round = nextRound(left, survey);
        left.removeAll(round);
        restart(round, ledgers);
      }
    }
    LocalCluster.renewStaffToken(folder);
    return 0;
  }

  /**
   * The first node, and with a ledger one from each other cell, but only one that holds the
   * directory. A cell's bidders need the other cells' gateways while their own is away.
   */
  private static List<ClusterFile.Node> nextRound(List<ClusterFile.Node> left, Survey survey) {
    if (!survey.isInCells() || left.isEmpty() || !isLedger(left.getFirst())) {
      return left.stream().limit(1).toList();
    }
    Set<String> cells = new HashSet<>();
    List<ClusterFile.Node> round = new ArrayList<>();
    for (ClusterFile.Node node : left) {
      boolean clashes =
          survey.holdsDirectory(node.name())
              && round.stream().anyMatch(it -> survey.holdsDirectory(it.name()));
      if (isLedger(node) && !clashes && cells.add(node.cell())) {
        round.add(node);
      }
    }
    return round;
  }

  private void restart(List<ClusterFile.Node> round, Ledgers ledgers)
      throws IOException, InterruptedException {
    for (ClusterFile.Node node : round) {
      LocalCluster.stop(folder, node.name());
      LocalCluster.start(folder, node.name());
    }
    for (ClusterFile.Node node : round) {
      await(
          node.name() + " to be ready",
          isLedger(node)
              ? () -> caughtUp(ledgers.survey(), node.name()) && LocalCluster.isReady(node)
              : () -> StatusCommand.probe(List.of(node)).getFirst().caughtUp());
      spec.commandLine().getOut().println("Restarted " + node.name() + ".");
    }
  }

  private static boolean isLedger(ClusterFile.Node node) {
    return node.role() == ClusterFile.Role.LEDGER;
  }

  private static boolean caughtUp(Survey survey, String name) {
    return survey.node(name).filter(ClusterStatus.NodeView::getCaughtUp).isPresent();
  }

  private void await(String what, Poll.Condition condition) throws InterruptedException {
    if (!Poll.until(LONGEST_WAIT, condition)) {
      throw new CommandFailure(
          "gave up waiting for " + what + "; see: " + folder.command("status"));
    }
  }
}
