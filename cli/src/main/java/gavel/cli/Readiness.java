package gavel.cli;

import gavel.cli.ClusterFile.Node;
import gavel.cli.ClusterFile.Role;
import gavel.cli.operator.Ledgers;
import gavel.cli.operator.Survey;
import gavel.protocol.directory.ClusterStatus.NodeView;
import gavel.protocol.directory.NodeStatus;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;

/** Asks nodes that were just started how far they have got. */
final class Readiness implements AutoCloseable {
  private final Ledgers ledgers;
  private final List<Node> started;
  private final Queue<Node> unready = new ArrayDeque<>();

  Readiness(ClusterFolder folder, List<Node> started) throws IOException {
    // A node that is slow to answer while it starts is no cause for a warning.
    Logging.onlyErrorsFrom("gavel.transport");
    this.ledgers = Ledgers.of(folder);
    this.started = started;
    started.stream().filter(node -> node.role() != Role.LEDGER).forEach(unready::add);
  }

  boolean ledgersServe() {
    return ledgersAre(NodeView::getUp);
  }

  boolean ledgersCaughtUp() {
    return ledgersAre(NodeView::getCaughtUp);
  }

  boolean takesNewSales() {
    return ledgers.survey().takesNewSales();
  }

  boolean ledgersReady() {
    return started.stream()
        .filter(node -> node.role() == Role.LEDGER)
        .allMatch(LocalCluster::isReady);
  }

  boolean othersServe() {
    while (!unready.isEmpty() && new ApiClient(unready.element().url(), "").get("/readyz").ok()) {
      unready.remove();
    }
    return unready.isEmpty();
  }

  private boolean ledgersAre(Predicate<NodeView> wanted) {
    Survey survey = ledgers.survey();
    for (NodeStatus status : survey.statuses().values()) {
      if (status.getHeld()
          && started.stream().anyMatch(node -> node.name().equals(status.getNode().getName()))) {
        throw new CommandFailure(status.getNode().getName() + " says: " + status.getWaiting());
      }
    }
    return survey.serving()
        && started.stream()
            .filter(node -> node.role() == Role.LEDGER)
            .allMatch(node -> survey.node(node.name()).filter(wanted).isPresent());
  }

  @Override
  public void close() {
    ledgers.close();
  }
}
