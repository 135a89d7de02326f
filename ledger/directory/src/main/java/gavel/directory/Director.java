package gavel.directory;

import gavel.ports.Affiliations;
import gavel.ports.Loop;
import gavel.protocol.Epoch;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Change;
import gavel.protocol.directory.Facts;
import gavel.protocol.directory.Policy;
import gavel.protocol.directory.ReplicaStatus;
import java.util.List;
import java.util.function.Consumer;

/**
 * The work of the directory's owner, for as long as it holds one token. It reads the node's copy of
 * the records, and has a quorum confirm that copy before it gives an order or denies a sale.
 */
final class Director {
  private final Loop loop;
  private final Charter charter;
  private final DirectoryLog log;
  private final DirectoryRecords records;
  private final Copier copier;
  private final Recall recall;
  private final NodeReports nodeReports;
  private final Gateways gateways;
  private final Planner planner;
  private final Supervisor supervisor;
  private final SaleRequests sales;
  private final HouseRequests houses;
  private final OperatorRequests operator;
  private final long fencingToken;
  private final int format;

  /** Whether the copy holds all that earlier owners logged. */
  private boolean ready;

  private boolean planning;
  private long nextPlan = Long.MIN_VALUE;

  Director(
      Loop loop,
      Settings settings,
      Charter charter,
      Host host,
      DirectoryRecords records,
      Copier copier,
      RevocationSpread spread,
      long fencingToken,
      int format) {
    this.loop = loop;
    this.charter = charter;
    this.records = records;
    this.copier = copier;
    recall = new Recall(records);
    this.fencingToken = fencingToken;
    this.format = format;
    nodeReports = new NodeReports(records, loop::millis, settings.replaceAfterMillis());
    gateways = new Gateways(records, nodeReports, loop::millis);
    planner = new Planner(records, nodeReports, gateways, loop::millis);
    log = new DirectoryLog(host, records, copier);
    supervisor = new Supervisor(log, records, nodeReports, planner);
    var lists = new ListTurns(loop, log);
    sales = new SaleRequests(log, lists, records, nodeReports, planner);
    houses =
        new HouseRequests(
            log, lists, records, nodeReports, planner, spread, new ArchivedRevisions(host));
    operator = new OperatorRequests(log, records, nodeReports);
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
      log.confirm(this::takeOver);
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
    } else if (records.mayLackSales()
        && records.rules().logsReconciliations()
        && nodeReports.areAllReconciled()) {
      changes = List.of(Change.newBuilder().setReconciled(Epoch.of(records.revision())).build());
    } else {
      changes = planner.placeReplicas(policy);
      planner.placeOwners();
      nextPlan = loop.millis() + Math.min(1000, NodeReports.reportPeriodMillis(records) / 2);
    }
    log.propose(changes, logged -> planning = false);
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
    Facts news = copier.replicasNews();
    if (news == null) {
      planning = false;
      return;
    }
    log.propose(recall.next(news, epoch), logged -> planning = false);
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
      case REPORT ->
          supervisor.report(
              ask.getReport(),
              answer -> reply.accept(answer.toBuilder().setRevision(records.revision()).build()));
      case OFFER -> reply.accept(gateways.heard(ask.getOffer()));
      case STEER -> reply.accept(gateways.steer(ask.getSteer()));
      case FIND_SALE -> sales.find(ask.getFindSale(), reply);
      case LIST_SALES -> sales.list(ask.getListSales(), reply);
      case PLACE_AGAIN -> sales.placeAgain(ask.getPlaceAgain(), reply);
      case RELIST -> sales.relist(ask.getRelist(), reply);
      case CLAIM_IDS -> houses.claim(ask.getClaimIds(), reply);
      case RELEASE_PREFIX -> houses.release(ask.getReleasePrefix(), reply);
      case REVOKE -> houses.revoke(ask, reply);
      case LIST_REVOCATIONS -> houses.listRevocations(ask.getListRevocations(), reply);
      case CHANGE_HOUSE -> houses.edit(ask, reply);
      case READ_HOUSE -> houses.read(ask.getReadHouse(), reply);
      case SET_HOME -> houses.setHome(ask.getSetHome(), reply);
      case READ_HOME -> houses.readHome(ask.getReadHome(), reply);
      case DRAIN -> operator.drain(ask.getDrain(), reply);
      case RENEW_ARCHIVE -> operator.renewArchive(reply);
      case PREFER_ZONE -> operator.preferZone(ask.getPreferZone(), reply);
      case CLUSTER_STATUS -> reply.accept(operator.overview());
      default -> reply.accept(ControlAnswers.refused("this node does not know that request"));
    }
  }
}
