package gavel.directory;

import com.google.protobuf.TextFormat;
import gavel.ports.Affiliations;
import gavel.ports.Loop;
import gavel.ports.Release;
import gavel.protocol.Epoch;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.ArchivePolicy;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Change;
import gavel.protocol.directory.Drain;
import gavel.protocol.directory.Facts;
import gavel.protocol.directory.FindSale;
import gavel.protocol.directory.HouseIds;
import gavel.protocol.directory.HousePrefix;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.NodeStatus;
import gavel.protocol.directory.Orders;
import gavel.protocol.directory.Policy;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.directory.Revocation;
import gavel.protocol.directory.SalePlacement;
import gavel.protocol.directory.ShardRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The work of the directory's owner, for as long as it holds one token. It reads the node's copy of
 * the records, and has a quorum confirm that copy before it gives an order or denies a sale.
 */
final class Director {
  private static final Logger LOG = LoggerFactory.getLogger(Director.class);

  private final Loop loop;
  private final Charter charter;
  private final Host host;
  private final DirectoryRecords records;
  private final Copier copier;
  private final NodeReports nodeReports;
  private final Gateways gateways;
  private final Planner planner;
  private final long fencingToken;
  private final int format;
  private final List<Consumer<Boolean>> unconfirmed = new ArrayList<>();
  private boolean confirming;

  /** Whether the copy holds all that earlier owners logged. */
  private boolean ready;

  /** One drain at a time, since each is checked against the records. */
  private boolean draining;

  private boolean planning;
  private long nextPlan = Long.MIN_VALUE;

  Director(
      Loop loop,
      Settings settings,
      Charter charter,
      Host host,
      DirectoryRecords records,
      Copier copier,
      long fencingToken,
      int format) {
    this.loop = loop;
    this.charter = charter;
    this.host = host;
    this.records = records;
    this.copier = copier;
    this.fencingToken = fencingToken;
    this.format = format;
    nodeReports = new NodeReports(records, loop::millis, settings.replaceAfterMillis());
    gateways = new Gateways(records, nodeReports, loop::millis);
    planner = new Planner(records, nodeReports, gateways, loop::millis);
  }

  long fencingToken() {
    return fencingToken;
  }

  void tick(ReplicaStatus directory) {
    if (planning || loop.millis() < nextPlan) {
      return;
    }
    planning = true;
    if (!ready) {
      confirm(this::takeOver);
      return;
    }
    Policy policy = records.policy();
    List<Change> changes;
    if (policy == null || records.shards().isEmpty()) {
      changes = beginning(directory);
    } else if (nodeReports.agreedFormat() > policy.getFormat()) {
      // From this entry on, a node of an older release is sent nothing and so cannot be elected.
      changes = List.of(Change.newBuilder().setAgree(nodeReports.agreedFormat()).build());
    } else if (policy.getClusterId().isEmpty() && policy.getFormat() >= Affiliations.FORMAT) {
      String id = charter.id(nodeReports.statuses().values());
      changes = List.of(Change.newBuilder().setIdentify(id).build());
    } else {
      changes = planner.placeReplicas(policy);
      planner.placeOwners();
      nextPlan = loop.millis() + Math.min(1000, NodeReports.reportPeriodMillis(records) / 2);
    }
    propose(changes, logged -> planning = false);
  }

  /**
   * A token of a later epoch than the records means that a vouch may have lost some of them. They
   * are taken back from this copy. Other copies may hold revisions that would be used again, so all
   * are then replaced.
   */
  private void takeOver(boolean confirmed) {
    long epoch = Epoch.of(fencingToken);
    if (!confirmed || epoch <= Epoch.of(records.revision())) {
      ready = confirmed;
      planning = false;
      return;
    }
    Facts lost = copier.surplus();
    Change.Builder change = Change.newBuilder();
    propose(
        (lost.getFactsCount() > 0 ? change.setRecall(lost) : change.setRenew(epoch)).build(),
        logged -> planning = false);
  }

  private List<Change> beginning(ReplicaStatus directory) {
    return List.of(
        Change.newBuilder()
            .setPolicy(charter.policy().setFormat(format).setFoundedAt(loop.wallMillis()))
            .build(),
        Change.newBuilder()
            .setCreate(
                Change.Assign.newBuilder()
                    .setShard(Shards.DIRECTORY)
                    .addAllWanted(directory.getVotersList()))
            .build());
  }

  void serve(Ask ask, Consumer<Answer> reply) {
    if (!ready) {
      reply.accept(ControlAnswers.unavailable("the directory's owner is starting"));
      return;
    }
    switch (ask.getBodyCase()) {
      case REPORT -> report(ask.getReport(), reply);
      case FIND_SALE -> find(ask.getFindSale(), reply);
      case CLAIM_IDS -> claim(ask.getClaimIds(), reply);
      case RELEASE_PREFIX -> release(ask.getReleasePrefix(), reply);
      case REVOKE -> revoke(ask.getRevoke(), reply);
      case LIST_REVOCATIONS -> listRevocations(ask.getListRevocations().getSince(), reply);
      case OFFER -> reply.accept(gateways.heard(ask.getOffer()));
      case STEER -> reply.accept(gateways.steer(ask.getSteer().getCell()));
      case CHANGE_HOUSE ->
          change(
              Change.newBuilder().setChangeHouse(ask.getChangeHouse()).build(),
              reply,
              new HouseEdit(records.houses(), ask.getChangeHouse())::answer);
      case READ_HOUSE ->
          confirm(
              answer(
                  reply,
                  () ->
                      Answer.newBuilder()
                          .setHouse(records.houses().read(ask.getReadHouse()))
                          .build()));
      case DRAIN -> drain(ask.getDrain(), reply);
      case RENEW_ARCHIVE -> renewArchive(reply);
      case PREFER_ZONE -> preferZone(ask.getPreferZone(), reply);
      case RELIST ->
          change(
              Change.newBuilder().setRelist(ask.getRelist()).build(),
              reply,
              () -> ControlAnswers.OK);
      case LIST_SALES ->
          confirm(
              answer(
                  reply,
                  () -> Answer.newBuilder().setSales(records.list(ask.getListSales())).build()));
      case CLUSTER_STATUS ->
          reply.accept(
              Answer.newBuilder()
                  .setCluster(
                      Overview.of(records.nodes(), records.shards(), nodeReports.statuses()))
                  .build());
      default -> reply.accept(ControlAnswers.refused("this node does not know that request"));
    }
  }

  private void report(NodeStatus status, Consumer<Answer> reply) {
    NodeRecord known = records.node(status.getNode().getName());
    if (known != null
        && !known.getAddress().equals(status.getNode().getAddress())
        && !nodeReports.mayMove(known.getName(), status.getNode().getAddress())) {
      reply.accept(
          ControlAnswers.refused(known.getName() + " is already running at " + known.getAddress()));
      return;
    }
    if (known != null
        && !known.getCell().isEmpty()
        && !known.getCell().equals(status.getNode().getCell())) {
      reply.accept(
          ControlAnswers.refused(
              "%s is in cell %s for good: start it with that --cell, or empty and under a new name"
                  .formatted(known.getName(), known.getCell())));
      return;
    }
    nodeReports.heard(status);
    propose(news(status), logged -> {});
    if (orders(status).equals(Orders.getDefaultInstance())) {
      reply.accept(ControlAnswers.OK);
    } else {
      confirm(answer(reply, () -> Answer.newBuilder().setOrders(orders(status)).build()));
    }
  }

  /** What in a report the records do not yet say. */
  private List<Change> news(NodeStatus status) {
    List<Change> changes = new ArrayList<>();
    // In mid-upgrade the log cannot hold a cell, and a new address must not wait for that.
    NodeRecord node =
        records.policy() != null && records.agreedFormat() < Release.FORMAT
            ? status.getNode().toBuilder().clearCell().build()
            : status.getNode();
    NodeRecord known = records.node(node.getName());
    if (known == null
        || !known.getAddress().equals(node.getAddress())
        || !known.getZone().equals(node.getZone())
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

  private void find(FindSale find, Consumer<Answer> reply) {
    if (!find.getPlace()) {
      confirm(answer(reply, () -> ControlAnswers.of(records.route(find.getSale()))));
      return;
    }
    if (!find.getBooked() && records.sale(find.getSale()) == null && nodeReports.awaitsBooks()) {
      // It may be a lost sale, whose bookings must reach its shard first.
      reply.accept(ControlAnswers.unavailable("an operator has yet to finish a recovery"));
      return;
    }
    Optional<Integer> shard = planner.placeSale(find.getHouse());
    if (shard.isEmpty()) {
      reply.accept(ControlAnswers.unavailable("no shard is ready for a new sale"));
      return;
    }
    SalePlacement.Builder sale =
        SalePlacement.newBuilder().setSale(find.getSale()).setHouse(find.getHouse());
    propose(
        List.of(
            Change.newBuilder().setPlace(sale.setShard(shard.get())).build(),
            Change.newBuilder().setClaim(sale).build()),
        answer(
            reply,
            () ->
                records.sale(find.getSale()) == null
                    ? ControlAnswers.unavailable("the sale could not be placed")
                    : ControlAnswers.of(records.route(find.getSale()))));
  }

  private void claim(HouseIds ids, Consumer<Answer> reply) {
    HouseIds guarded = ids.toBuilder().setGuarded(true).build();
    Supplier<Answer> verdict = () -> new IdClaim(records, guarded).answer();
    if (verdict.get().hasIdsConflict()) {
      reply.accept(verdict.get());
      return;
    }
    // A gateway may have to start in mid-upgrade, when the log cannot hold the mark.
    HouseIds logged = records.agreedFormat() < Release.FORMAT ? ids : guarded;
    change(Change.newBuilder().setClaimIds(logged).build(), reply, verdict);
  }

  private void release(HousePrefix prefix, Consumer<Answer> reply) {
    if (IdClaim.without(records, prefix).equals(records.ids(prefix.getHouse()))) {
      reply.accept(
          ControlAnswers.refused(
              "the house %s has no prefix '%s'".formatted(prefix.getHouse(), prefix.getPrefix())));
    } else {
      change(Change.newBuilder().setReleasePrefix(prefix).build(), reply, () -> ControlAnswers.OK);
    }
  }

  private void revoke(Revocation asked, Consumer<Answer> reply) {
    change(
        Change.newBuilder().setRevoke(asked).build(),
        reply,
        () -> {
          Revocation first = records.underKeyOf(asked);
          return first == null
              ? ControlAnswers.unavailable("the revocation is not in this copy yet")
              : Answer.newBuilder().setRevocation(first).build();
        });
  }

  private void renewArchive(Consumer<Answer> reply) {
    Policy policy = Objects.requireNonNullElse(records.policy(), Policy.getDefaultInstance());
    var none = ArchivePolicy.newBuilder().setGeneration(policy.getArchive().getGeneration() + 1);
    change(Change.newBuilder().setArchive(none).build(), reply, () -> ControlAnswers.OK);
  }

  private void preferZone(String zone, Consumer<Answer> reply) {
    if (zone.isEmpty() || records.nodes().stream().anyMatch(node -> node.getZone().equals(zone))) {
      change(Change.newBuilder().setPreferZone(zone).build(), reply, () -> ControlAnswers.OK);
    } else {
      reply.accept(ControlAnswers.refused("no ledger node is in a zone named '" + zone + "'"));
    }
  }

  private void listRevocations(long since, Consumer<Answer> reply) {
    confirm(answer(reply, () -> ControlAnswers.of(records.revocationsSince(since))));
  }

  private void drain(Drain drain, Consumer<Answer> reply) {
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
    propose(
        Change.newBuilder().setDrain(drain).build(),
        answer(reply, () -> ControlAnswers.OK).andThen(_ -> draining = false));
  }

  /** Logs a change that was asked for and then answers, unless the format cannot hold it yet. */
  private void change(Change change, Consumer<Answer> reply, Supplier<Answer> answer) {
    if (isTooNew(change)) {
      reply.accept(ControlAnswers.UPGRADING);
    } else {
      propose(change, answer(reply, answer));
    }
  }

  /** A policy or an agreement sets the format, and recalled facts were agreed on before. */
  private boolean isTooNew(Change change) {
    return !change.hasPolicy()
        && !change.hasAgree()
        && !change.hasRecall()
        && records.agreedFormat() < Release.FORMAT
        && DirectoryMachine.formatOf(change.toByteString()) == Release.FORMAT;
  }

  /** Calls back with whether all were logged and are in the copy. */
  private void propose(List<Change> changes, Consumer<Boolean> done) {
    if (changes.isEmpty()) {
      done.accept(true);
      return;
    }
    for (Change change : changes.subList(0, changes.size() - 1)) {
      propose(change, logged -> {});
    }
    propose(changes.getLast(), done);
  }

  private void propose(Change change, Consumer<Boolean> done) {
    if (isTooNew(change)) {
      done.accept(false);
      return;
    }
    // A house's change may hold a secret.
    if (!change.hasPlace()
        && !change.hasClaim()
        && !change.hasRelist()
        && !change.hasRecall()
        && !change.hasChangeHouse()) {
      String text = TextFormat.printer().emittingSingleLine(true).printToString(change);
      LOG.atInfo().addKeyValue("change", text.replace("\"", "")).log("changing the directory");
    }
    host.propose(
        change.toByteString(),
        result -> {
          copier.readLocal();
          done.accept(result != null);
        });
  }

  /**
   * Brings the copy up to a state that a quorum has confirmed since this call. Callers who come
   * while one read is under way share the next.
   */
  private void confirm(Consumer<Boolean> done) {
    unconfirmed.add(done);
    if (!confirming) {
      confirmWaiting();
    }
  }

  private void confirmWaiting() {
    List<Consumer<Boolean>> waiting = List.copyOf(unconfirmed);
    unconfirmed.clear();
    confirming = !waiting.isEmpty();
    if (confirming) {
      catchUp(
          confirmed -> {
            waiting.forEach(done -> done.accept(confirmed));
            confirmWaiting();
          });
    }
  }

  private void catchUp(Consumer<Boolean> done) {
    host.read(
        records.request().toByteString(),
        page -> {
          if (page != null && copier.merge(page)) {
            catchUp(done);
          } else {
            done.accept(page != null);
          }
        });
  }

  private static Consumer<Boolean> answer(Consumer<Answer> reply, Supplier<Answer> answer) {
    return stillOwner -> reply.accept(stillOwner ? answer.get() : ControlAnswers.NOT_OWNER);
  }
}
