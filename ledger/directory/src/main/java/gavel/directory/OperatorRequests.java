package gavel.directory;

import gavel.protocol.directory.Answer;
import gavel.protocol.directory.ArchivePolicy;
import gavel.protocol.directory.Change;
import gavel.protocol.directory.Drain;
import gavel.protocol.directory.Policy;
import gavel.protocol.directory.ShardRecord;
import java.util.Comparator;
import java.util.Objects;
import java.util.function.Consumer;

/** Checks and logs what an operator asks of the directory's owner. */
final class OperatorRequests {
  private final DirectoryLog log;
  private final DirectoryRecords records;
  private final NodeReports nodeReports;

  /** One drain at a time, since each is checked against the records. */
  private boolean draining;

  OperatorRequests(DirectoryLog log, DirectoryRecords records, NodeReports nodeReports) {
    this.log = log;
    this.records = records;
    this.nodeReports = nodeReports;
  }

  void renewArchive(Consumer<Answer> reply) {
    Policy policy = Objects.requireNonNullElse(records.policy(), Policy.getDefaultInstance());
    var none = ArchivePolicy.newBuilder().setGeneration(policy.getArchive().getGeneration() + 1);
    log.change(Change.newBuilder().setArchive(none).build(), reply, () -> ControlAnswers.OK);
  }

  void preferZone(String zone, Consumer<Answer> reply) {
    if (zone.isEmpty() || records.nodes().stream().anyMatch(node -> node.getZone().equals(zone))) {
      log.change(Change.newBuilder().setPreferZone(zone).build(), reply, () -> ControlAnswers.OK);
    } else {
      reply.accept(ControlAnswers.refused("no ledger node is in a zone named '" + zone + "'"));
    }
  }

  void drain(Drain drain, Consumer<Answer> reply) {
    if (draining) {
      reply.accept(ControlAnswers.unavailable("another drain is being recorded"));
      return;
    }
    ShardRecord directory = records.shard(Shards.DIRECTORY);
    if (directory == null || records.node(drain.getNode()) == null) {
      reply.accept(ControlAnswers.refused("there is no ledger node named " + drain.getNode()));
      return;
    }
    // A shard that has a cell stays in it.
    String cell =
        records.shardsOn(drain.getNode()).stream()
            .map(ShardRecord::getCell)
            .max(Comparator.naturalOrder())
            .orElse("");
    long others =
        records.nodes().stream()
            .filter(node -> cell.isEmpty() || node.getCell().equals(cell))
            .filter(node -> !node.getDraining() && !node.getName().equals(drain.getNode()))
            .filter(node -> nodeReports.health(node.getName()) != Placement.Health.LOST)
            .count();
    if (!drain.getUndo() && others < directory.getWantedCount()) {
      reply.accept(
          ControlAnswers.refused(
              "each shard needs %d ledger nodes and only %d would be left%s: add one first"
                  .formatted(
                      directory.getWantedCount(),
                      others,
                      cell.isEmpty() ? "" : " in cell " + cell)));
      return;
    }
    draining = true;
    log.propose(
        Change.newBuilder().setDrain(drain).build(),
        DirectoryLog.answer(reply, () -> ControlAnswers.OK).andThen(_ -> draining = false));
  }

  Answer overview() {
    return Answer.newBuilder()
        .setCluster(Overview.of(records.nodes(), records.shards(), nodeReports.statuses()))
        .build();
  }
}
