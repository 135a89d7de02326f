package gavel.ledger.restore;

import gavel.auction.AuctionMachine;
import gavel.directory.Recoveries;
import gavel.directory.Shards;
import gavel.ledger.archive.ClusterLineage;
import gavel.ledger.archive.ShardLoader;
import gavel.ledger.disk.Workspace;
import gavel.ledger.houses.RehearsalGuard;
import gavel.ledger.replication.ShardState;
import gavel.ports.Affiliations;
import gavel.ports.ObjectStore;
import gavel.ports.Release;
import gavel.protocol.archive.LoadReport;
import gavel.protocol.archive.RestorePlan;
import gavel.protocol.auction.Settlement;
import gavel.protocol.cluster.Affiliation;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.SalePlacement;
import gavel.protocol.directory.ShardRecord;
import gavel.protocol.disk.WalBatch;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * One node's part in a restore from the archive. It loads the shards that it will vote in, reports,
 * and finishes once every node has. All voters of a shard load the same, so none needs a copy from
 * another. Every call blocks, and any may be repeated from the start after a crash.
 */
public final class NodeRestore {
  /** A shard's state, which is durable. */
  public record Loaded(int shard, long keyspace, LoadReport report) {}

  private final ObjectStore store;
  private final RestorePlan plan;
  private final String node;

  public NodeRestore(ObjectStore store, RestorePlan plan, String node) throws IOException {
    if (plan.getFormat() != Release.FORMAT) {
      throw new IOException("the restore was planned by another release than this node's");
    }
    this.store = store;
    this.plan = plan;
    this.node = node;
  }

  /** Those that it has to load. Several threads may do so, each in a workspace of its own. */
  public List<RestorePlan.Shard> shards() {
    return plan.getShardsList().stream()
        .filter(shard -> shard.getShard() != Shards.DIRECTORY)
        .filter(shard -> shard.hasSource() && shard.getVotersList().contains(node))
        .toList();
  }

  public Loaded load(RestorePlan.Shard shard, Workspace workspace) throws IOException {
    var loader = new ShardLoader(store, workspace);
    ShardState state = loader.load(shard.getShard(), shard.getSource());
    if (plan.getBookingsCount() > 0) {
      // The plan has no booking of a sale that the command found to be lost.
      var _ = loader.loadPacks(shard.getShard(), shard.getSource(), state, "");
    }
    var auction = (AuctionMachine) state.machine();
    LoadReport.Builder report = LoadReport.newBuilder();
    SalePlacement.Builder sale = SalePlacement.newBuilder().setShard(shard.getShard());
    auction
        .listings()
        .forEachHouse((id, house) -> report.addSales(sale.setSale(id).setHouse(house)));
    for (var house : auction.houses().all().entrySet()) {
      long revision = house.getValue().getRevision();
      if (revision > plan.getHouseRevisionsOrDefault(house.getKey(), 0)) {
        report
            .addHousesBuilder()
            .setHouse(house.getKey())
            .setRevision(revision)
            .addAllSubjects(auction.houses().subjects(house.getKey()));
      }
    }
    workspace.await(workspace.keyspaces()::makeDurable);
    return new Loaded(shard.getShard(), state.keyspace().id(), report.build());
  }

  public void report(List<Loaded> loaded) throws IOException {
    LoadReport.Builder report = LoadReport.newBuilder();
    loaded.forEach(shard -> report.mergeFrom(shard.report()));
    new ClusterLineage(store).report(plan, node, report.build());
  }

  /** The first batch of the node's log, or empty while some node has yet to report. */
  public Optional<WalBatch> finish(List<Loaded> loaded, Workspace workspace) throws IOException {
    Optional<LoadReport> reports = new ClusterLineage(store).reports(plan);
    if (reports.isEmpty()) {
      return Optional.empty();
    }
    var cluster =
        new Recoveries.NewCluster(
            plan.getClusterId(),
            plan.getNodesList(),
            shard -> plan.getShards(shard).getVotersList(),
            plan.getArchive());
    var restore = new Restore(node, cluster, workspace.keyspaces());
    loaded.forEach(shard -> restore.take(shard.shard(), shard.keyspace()));
    for (Loaded shard : plan.getBookingsCount() > 0 ? loaded : List.<Loaded>of()) {
      int id = shard.shard();
      new ShardLoader(store, workspace)
          .readShelves(id, plan.getShards(id).getSource(), workspace.keyspaces().packs(id));
    }
    Instant time = Instant.ofEpochMilli(plan.getTime());
    restore.begin(plan.getEpoch(), time, facts(workspace, reports.get()), workspace::breathe);
    Set<String> remarks = new LinkedHashSet<>();
    for (Settlement booking : plan.getBookingsList()) {
      restore.reconcile(booking).ifPresent(remarks::add);
      workspace.breathe();
    }
    new ClusterLineage(store).remark(plan, node, remarks);
    restore.releaseFinishedSales(workspace::breathe);
    restore.booksRead(Optional.of(plan.getToConfirm()).filter(_ -> plan.hasToConfirm()));
    workspace.await(workspace.keyspaces()::makeDurable);
    // The seal does what a restore from a file has to wait for its seeds for.
    Affiliation member = Affiliations.memberOf(plan.getClusterId());
    return Optional.of(restore.finish(0).toBuilder().setAffiliation(member).build());
  }

  /** Shards are archived apart, so they may have got further than the directory. */
  private List<Fact> facts(Workspace workspace, LoadReport reports) throws IOException {
    RestorePlan.Source directory = plan.getShards(Shards.DIRECTORY).getSource();
    List<Fact> facts = new ArrayList<>();
    Set<String> placed = new HashSet<>();
    for (Fact fact : new ShardLoader(store, workspace).facts(directory)) {
      Fact.Builder next = fact.toBuilder();
      if (fact.hasPolicy()) {
        next.getPolicyBuilder()
            .setClusterId(plan.getParentId())
            .setReplicas(plan.getReplicas())
            .setRestoredByMark(plan.getToConfirm().getByMark() ? plan.getEpoch() : 0);
      }
      placed.add(fact.getSale().getSale());
      facts.add(
          RehearsalGuard.callingAs(
              plan.getCallsHouses() ? plan.getClusterId() : "",
              plan.getSpareAccounts(),
              next.build()));
    }
    for (int shard = Recoveries.shards(facts).size(); shard < plan.getShardsCount(); shard++) {
      facts.add(Fact.newBuilder().setShard(ShardRecord.newBuilder().setShard(shard)).build());
    }
    facts.addAll(LostHouseChanges.of(facts, reports.getHousesList(), plan.getTime()));
    reports.getSalesList().stream()
        .filter(sale -> placed.add(sale.getSale()))
        // They are the newest in their houses' lists.
        .map(sale -> sale.toBuilder().setPosition(Long.MAX_VALUE))
        .forEach(sale -> facts.add(Fact.newBuilder().setSale(sale).build()));
    return facts;
  }
}
