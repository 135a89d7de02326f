package gavel.cli.operator;

import gavel.cli.ClusterFile;
import gavel.cli.ClusterFolder;
import gavel.cli.CommandFailure;
import gavel.cli.LocalCluster;
import gavel.cli.Poll;
import gavel.protocol.directory.ClusterStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "restart",
    description = "Restarts a local cluster's nodes one at a time, while it goes on taking bids.")
public final class RestartCommand implements Callable<Integer> {
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(2);

  @Spec CommandSpec spec;
  @Mixin ClusterFolder folder;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<ClusterFile.Node> nodes = folder.read().nodes();
    try (Ledgers ledgers = Ledgers.of(folder)) {
      if (!ledgers.survey().serving()) {
        throw new CommandFailure("the cluster is not serving; see: " + folder.command("status"));
      }
      for (ClusterFile.Node node : nodes) {
        await("every replica to be current", () -> ledgers.survey().healthy());
        boolean ledger = node.role() == ClusterFile.Role.LEDGER;
        Poll.Condition ready =
            ledger
                ? () -> caughtUp(ledgers.survey(), node.name()) && LocalCluster.isWarm(node)
                : () -> StatusCommand.probe(List.of(node)).getFirst().caughtUp();
        if (ledger && ledgers.survey().node(node.name()).isEmpty()) {
          // It was drained and stopped.
          continue;
        }
        LocalCluster.stop(folder, node.name());
        LocalCluster.start(folder, node.name());
        await(node.name() + " to be ready", ready);
        spec.commandLine().getOut().println("Restarted " + node.name() + ".");
      }
    }
    return 0;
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
