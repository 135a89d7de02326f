package gavel.directory;

import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.NodeStatus;
import gavel.protocol.directory.Orders;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Tells the directory's owner how this node is, and passes on the orders that it gets. */
final class Reporter {
  /** Once direct reports have failed for so long, they go through another node for as long. */
  private static final long DETOUR_MILLIS = Deadlines.FAILOVER;

  private final Loop loop;
  private final DirectoryRecords copy;
  private final DirectoryClient client;
  private final Consumer<Orders> obey;
  private final LongConsumer ownerHas;
  private List<?> lastShape = List.of();
  private long due = Long.MIN_VALUE;
  private boolean waiting;
  private long refusedSince = Long.MAX_VALUE;
  private boolean wasAccepted;
  private long namedAt;

  /** Since when reports that went straight to the owner have failed. */
  private long cutOffSince = Long.MAX_VALUE;

  private long nextDirect = Long.MIN_VALUE;

  Reporter(
      Loop loop,
      DirectoryRecords copy,
      DirectoryClient client,
      Consumer<Orders> obey,
      LongConsumer ownerHas) {
    this.ownerHas = ownerHas;
    this.loop = loop;
    this.copy = copy;
    this.client = client;
    this.obey = obey;
  }

  /** Reports when it is due, and early when there is news or work in hand. */
  void tick(NodeStatus status) {
    List<?> shape =
        status.getReplicasList().stream()
            .map(
                r ->
                    List.of(
                        r.getShard(),
                        r.getOwner(),
                        r.getProven(),
                        r.getChanging(),
                        r.getSalesPlacedIn()))
            .toList();
    if (waiting || (loop.millis() < due && shape.equals(lastShape))) {
      return;
    }
    waiting = true;
    lastShape = shape;
    due = loop.millis() + NodeReports.reportPeriodMillis(copy);
    noteName(status.getNode());
    Ask report = Ask.newBuilder().setReport(status.toBuilder().setNamedAt(namedAt)).build();
    if (loop.millis() < nextDirect) {
      client.attemptThroughAnother(report, this::answeredThroughAnother);
    } else {
      client.attempt(report, this::answeredDirectly);
    }
  }

  private void answeredDirectly(Answer answer) {
    long now = loop.millis();
    boolean failed =
        answer.getStatus() == Answer.Status.UNAVAILABLE
            || answer.getStatus() == Answer.Status.NOT_OWNER;
    cutOffSince = failed ? Math.min(cutOffSince, now) : Long.MAX_VALUE;
    if (failed && now - cutOffSince >= DETOUR_MILLIS) {
      nextDirect = now + DETOUR_MILLIS;
    }
    answered(answer);
  }

  private void answeredThroughAnother(Answer answer) {
    if (answer.getStatus() != Answer.Status.OK) {
      nextDirect = Long.MIN_VALUE;
    }
    answered(answer);
  }

  private void noteName(NodeRecord self) {
    NodeRecord listed = wasAccepted && namedAt == 0 ? copy.node(self.getName()) : null;
    if (listed != null && listed.getAddress().equals(self.getAddress())) {
      namedAt = copy.revision();
    }
  }

  private void answered(Answer answer) {
    waiting = false;
    if (answer.getStatus() == Answer.Status.REFUSED) {
      refusedSince = Math.min(refusedSince, loop.millis());
      // Two processes under one name would vote twice. A node that has only moved gets in sooner.
      if (loop.millis() - refusedSince > 2 * NodeReports.silenceMillis(copy)) {
        throw new IllegalStateException(answer.getDetail());
      }
      return;
    }
    refusedSince = Long.MAX_VALUE;
    wasAccepted |= answer.getStatus() == Answer.Status.OK;
    ownerHas.accept(answer.getRevision());
    if (answer.getStatus() != Answer.Status.OK) {
      // A new owner would otherwise hear from every node of a large cluster at every tick.
      due = loop.millis() + NodeReports.reportPeriodMillis(copy) / 4;
    } else if (answer.hasOrders()) {
      due = Long.MIN_VALUE;
      obey.accept(answer.getOrders());
    }
  }
}
