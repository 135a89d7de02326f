package gavel.cli.operator;

import gavel.protocol.directory.Ask;
import gavel.protocol.directory.ClusterStatus;
import gavel.protocol.directory.Drain;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "drain",
    description = "Moves every replica off a ledger node, live or dead, so that it can be retired.")
public final class DrainCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin TargetCluster target;

  @Parameters(paramLabel = "NODE", description = "The ledger node's name.")
  String node;

  @Option(names = "--undo", description = "Let the node hold replicas again.")
  boolean undo;

  @Option(names = "--detach", description = "Return at once. The drain goes on either way.")
  boolean detach;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    try (Ledgers ledgers = target.connect()) {
      new Owners(ledgers, ledgers.survey())
          .askDirectory(
              Ask.newBuilder().setDrain(Drain.newBuilder().setNode(node).setUndo(undo)).build());
      if (undo || detach) {
        out.println(node + (undo ? " may hold replicas again." : " is draining."));
        return 0;
      }
      for (int shown = -1; ; Thread.sleep(500)) {
        Survey survey = ledgers.survey();
        Optional<ClusterStatus.NodeView> view = survey.node(node);
        int left = view.map(ClusterStatus.NodeView::getReplicas).orElse(0);
        boolean known = survey.cluster().getShardsCount() > 0;
        if (known && left == 0 && view.map(v -> v.getNode().getDraining()).orElse(true)) {
          out.println(node + " holds nothing, and can be stopped for good.");
          return 0;
        }
        if (known && left != shown) {
          out.println(node + ": " + left + " left to move");
          shown = left;
        }
      }
    }
  }
}
