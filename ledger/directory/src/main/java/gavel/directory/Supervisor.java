package gavel.directory;

import gavel.protocol.Epoch;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Change;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.NodeStatus;
import gavel.protocol.directory.Orders;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.directory.ShardRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Takes each node's report, logs what is new in it, and answers with the node's orders. */
final class Supervisor {
  private final DirectoryLog log;
  private final DirectoryRecords records;
  private final NodeReports nodeReports;
  private final Planner planner;

  Supervisor(DirectoryLog log, DirectoryRecords records, NodeReports nodeReports, Planner planner) {
    this.log = log;
    this.records = records;
    this.nodeReports = nodeReports;
    this.planner = planner;
  }

  void report(NodeStatus status, Consumer<Answer> reply) {
    NodeRecord known = records.node(status.getNode().getName());
    if (known != null
        && !known.getAddress().equals(status.getNode().getAddress())
        && !nodeReports.mayMove(status)) {
      reply.accept(
          ControlAnswers.refused(known.getName() + " is already running at " + known.getAddress()));
      return;
    }
    if (known != null && !DirectoryMachine.keeps(known.getCell(), status.getNode().getCell())) {
      reply.accept(isThereForGood(known, "cell", known.getCell()));
      return;
    }
    if (known != null && !DirectoryMachine.keeps(known.getRegion(), status.getNode().getRegion())) {
      reply.accept(isThereForGood(known, "region", known.getRegion()));
      return;
    }
    nodeReports.heard(status);
    log.propose(news(status), logged -> {});
    if (orders(status).equals(Orders.getDefaultInstance())) {
      reply.accept(ControlAnswers.OK);
    } else {
      log.confirm(
          DirectoryLog.answer(reply, () -> Answer.newBuilder().setOrders(orders(status)).build()));
    }
  }

  private static Answer isThereForGood(NodeRecord node, String kind, String place) {
    return ControlAnswers.refused(
        "%s is in %s %s for good: start it with that --%s, or empty and under a new name"
            .formatted(node.getName(), kind, place, kind));
  }

  /** What in a report the records do not yet say. */
  private List<Change> news(NodeStatus status) {
    List<Change> changes = new ArrayList<>();
    // In mid-upgrade the log cannot hold a cell, and a new address must not wait for that.
    NodeRecord node =
        records.policy() != null && !records.rules().hasCells()
            ? status.getNode().toBuilder().clearCell().build()
            : status.getNode();
    if (records.policy() == null || !records.rules().knowsArchives()) {
      node = node.toBuilder().clearLacksArchive().build();
    }
    if (!records.rules().hasRegions()) {
      node = node.toBuilder().clearRegion().build();
    }
    NodeRecord known = records.node(node.getName());
    if (known == null
        || known.getLacksArchive() != node.getLacksArchive()
        || !known.getAddress().equals(node.getAddress())
        || !known.getZone().equals(node.getZone())
        || !known.getRegion().equals(node.getRegion())
        || !known.getCell().equals(node.getCell())) {
      changes.add(Change.newBuilder().setRegister(node).build());
    }
    for (ReplicaStatus replica : status.getReplicasList()) {
      ShardRecord shard = records.shard(replica.getShard());
      if (shard != null && replica.getOwner() && newMembers(shard, replica)) {
        changes.add(
            Change.newBuilder()
                .setMembership(
                    Change.Membership.newBuilder()
                        .setShard(replica.getShard())
                        .setIndex(
                            Epoch.lift(replica.getCommit(), Epoch.of(replica.getFencingToken())))
                        .addAllVoters(replica.getVotersList())
                        .addAllLearners(replica.getLearnersList()))
                .build());
      }
    }
    return changes;
  }

  private static boolean newMembers(ShardRecord shard, ReplicaStatus owner) {
    if (owner.getChanging()) {
      return false;
    }
    return switch (shard.getState()) {
      // A founder that has saved nothing yet counts as a lost disk, and is never told to found
      // again. So no sale goes in until all of them hold the log.
      case UNFORMED ->
          shard.getShard() == Shards.DIRECTORY
              || owner.getPeersList().stream().allMatch(p -> p.getProven() && p.getLag() == 0);
      case FORMED ->
          !Shards.sorted(owner.getVotersList()).equals(shard.getVotersList())
              || !Shards.sorted(owner.getLearnersList()).equals(shard.getLearnersList());
      case ABANDONED, UNRECOGNIZED -> false;
    };
  }

  private Orders orders(NodeStatus status) {
    String name = status.getNode().getName();
    Orders.Builder orders = Orders.newBuilder();
    if (status.getAgreedFormat() < Math.min(status.getFormat(), nodeReports.agreedFormat())) {
      orders.setAgreedFormat(nodeReports.agreedFormat());
    }
    for (ShardRecord shard : records.shardsOn(name)) {
      if (shard.getState() == ShardRecord.State.UNFORMED && shard.getShard() != Shards.DIRECTORY) {
        orders.addFound(wanted(shard));
      }
    }
    for (ReplicaStatus replica : status.getReplicasList()) {
      ShardRecord shard = records.shard(replica.getShard());
      if (shard == null || !replica.getOwner()) {
        continue;
      }
      String successor = planner.transfer(shard.getShard(), replica.getFencingToken());
      if (needsLifting(replica)) {
        orders.addLift(shard.getShard());
      } else if (Shards.moving(shard)) {
        orders.addMove(wanted(shard));
      } else if (successor != null
          && !replica.getClosing()
          && Successors.best(replica, List.of(successor), Map.of()).isPresent()) {
        orders.addTransfer(
            Orders.Transfer.newBuilder().setShard(shard.getShard()).setTo(successor));
      }
    }
    if (orders.getFoundCount() + orders.getLiftCount() > 0) {
      orders.setEpoch(Epoch.of(records.revision()));
    }
    return orders.build();
  }

  /**
   * A shard of an earlier epoch could repeat the counts of a lost one, or of a lost sale. An owner
   * that another has outranked is left alone, since it may be a stray from before a restore.
   */
  private boolean needsLifting(ReplicaStatus owner) {
    NodeReports.Owned owned = nodeReports.owned(owner.getShard());
    return Epoch.of(owner.getFencingToken()) < Epoch.of(records.revision())
        && !owner.getChanging()
        && owned != null
        && owned.status.getFencingToken() == owner.getFencingToken();
  }

  private static Change.Assign.Builder wanted(ShardRecord shard) {
    return Change.Assign.newBuilder()
        .setShard(shard.getShard())
        .addAllWanted(shard.getWantedList());
  }
}
