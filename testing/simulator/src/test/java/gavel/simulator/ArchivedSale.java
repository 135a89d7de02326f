package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ledger.archive.ClusterLineage;
import gavel.ledger.archive.Holdings;
import gavel.protocol.archive.RestorePlan;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Bid;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.PutLots;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Resume;
import gavel.protocol.directory.ArchiveStatus;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.ReplicaStatus;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A cluster with an archive and one timed sale. Nobody ever gives it the bookings. */
final class ArchivedSale {
  static final Lot LOT = new Lot("sale", "1");

  static final int A_WHILE_MILLIS = 15_000;

  final World world;
  final Cluster cluster;
  final SimStore store;
  final Operator operator;
  final Clients clients;
  final List<Machine> machines;
  private long amount;

  ArchivedSale(int seed, int nodes) {
    this(seed, nodes, _ -> {});
  }

  ArchivedSale(int seed, int nodes, Consumer<Cluster> beforeTheStart) {
    this(seed, Scenario.calm(3, nodes), beforeTheStart);
  }

  ArchivedSale(int seed, Scenario scenario, Consumer<Cluster> beforeTheStart) {
    world = new World(seed, null);
    world.allow(4);
    cluster = new Cluster(world, scenario, new Evidence(world, false));
    store = cluster.addArchive();
    machines = cluster.machines;
    operator = new Operator(cluster.network, scenario.ledgers());
    clients = new Clients(world, cluster.gateways);
    beforeTheStart.accept(cluster);
    world.run(10_000);
    open(LOT.sale());
  }

  void open(String sale) {
    PlainSale.open(clients, sale, List.of(world.time() + 100_000_000));
    await(clients::isIdle);
  }

  /** Raises the price, and returns it once there is a receipt. */
  long bid() {
    Result result = answer(this::bid);
    assertThat(result.hasReceipt()).as("%s", result).isTrue();
    return amount;
  }

  void bid(Consumer<Result> done) {
    amount += Staff.INCREMENT;
    var bid = Bid.newBuilder().setLot(LOT.id()).setAmount(amount).setKind(BidKind.EXACT);
    String bidder = "b" + amount / Staff.INCREMENT % 2;
    clients.insist(
        Command.newBuilder()
            .setActor(Messages.actor(bidder, Actor.Role.BIDDER))
            .setSale(LOT.sale())
            .setKey(clients.newKey())
            .setBid(bid)
            .build(),
        done);
  }

  LotView view(Lot lot) {
    Result result = answer(done -> clients.query(Messages.query(Query.Kind.LOT, lot), done));
    assertThat(result.hasLot()).as("%s", result).isTrue();
    return result.getLot().getView();
  }

  /** Adds a lot, and returns it once it has closed. */
  Lot closeOne() {
    var lot = new Lot(LOT.sale(), clients.newKey());
    var put = PutLots.newBuilder();
    put.addLotsBuilder()
        .setLot(lot.id())
        .setTitle("Vase")
        .setOpening(Staff.INCREMENT)
        .setEndsAt(world.time() + 2000);
    clients.list(lot.sale(), Command.newBuilder().setPutLots(put), Staff::requireAccepted);
    await(clients::isIdle);
    await(() -> Messages.isClosed(view(lot).getStatus()));
    return lot;
  }

  Lot settleOne() {
    Lot lot = closeOne();
    await(() -> isBooked(lot));
    return lot;
  }

  boolean isBooked(Lot lot) {
    return cluster.receiver.bookingFor(lot) != null;
  }

  void resume() {
    var resume = Command.newBuilder().setResume(Resume.getDefaultInstance());
    Staff.requireAccepted(answer(done -> clients.staff(LOT.sale(), resume, done)));
  }

  List<ReplicaStatus> replicas() {
    return machines.stream().flatMap(it -> Cluster.replicasOn(it).stream()).toList();
  }

  List<ArchiveStatus> owners() {
    return replicas().stream()
        .filter(ReplicaStatus::getOwner)
        .map(ReplicaStatus::getArchive)
        .toList();
  }

  Machine owner() {
    return machines.stream()
        .filter(it -> Cluster.replicasOn(it).stream().anyMatch(r -> r.getOpenLots() > 0))
        .findFirst()
        .orElseThrow();
  }

  void awaitArchived() {
    world.run(100);
    await(
        () ->
            cluster.unrest() == null
                && owners().stream().allMatch(it -> it.getRestorable() && it.getLagMs() == 0));
  }

  void empty(Machine machine) {
    machine.stop(false);
    machine.stopFounding();
    machine.disk.wipe();
    machine.start();
  }

  /** The names that the store has once it has caught up. */
  Set<String> archivedObjects() {
    awaitArchived();
    return Set.copyOf(store.objects.keySet());
  }

  /** A close that is archived, and waits only for the receiver, which is left down. */
  Lot pendingClose() {
    cluster.receiver.health = Receiver.Health.DOWN;
    Lot closed = closeOne();
    awaitArchived();
    return closed;
  }

  void cutPower() {
    machines.forEach(machine -> machine.stop(false));
  }

  void restartAll() {
    cutPower();
    machines.forEach(Machine::start);
    world.run(A_WHILE_MILLIS);
  }

  void loseEveryDisk() {
    cutPower();
    machines.forEach(this::empty);
  }

  void vouchForDisks() {
    Ask.Builder word = Ask.newBuilder().setNoOldDisks(Ask.Empty.getDefaultInstance());
    machines.forEach(machine -> operator.ask(machine.name, word, _ -> {}));
  }

  /** Seals the archive and claims it, as the command does. */
  ClusterLineage.Claim claim(List<Machine> onto, long until) throws IOException {
    var lineage = new ClusterLineage(store);
    String lost = lineage.latest("");
    Optional<ClusterLineage.Claim> last = lineage.lastClaim(lost);
    lineage.seal(lost, last);
    return lineage.claim(plan(onto, until), last);
  }

  RestorePlan plan(List<Machine> onto, long until) throws IOException {
    List<NodeRecord> nodes =
        onto.stream()
            .map(it -> NodeRecord.newBuilder().setName(it.name).setAddress(it.name).build())
            .toList();
    Instant now = Instant.ofEpochMilli(world.time());
    return holdings(until).plan(nodes, 0, 0, now, world.split()).setCallsHouses(true).build();
  }

  Holdings holdings(long until) throws IOException {
    String latest = new ClusterLineage(store).latest("");
    return new Holdings(store, new MemoryDatabase().workspace(1), latest, until);
  }

  void order(List<Machine> onto, ClusterLineage.Claim claim) {
    onto.forEach(it -> operator.ask(it.name, Ask.newBuilder().setRestore(claim.name()), _ -> {}));
  }

  /** Repeats the order until all are members, and then restarts the gateways. */
  void finish(List<Machine> onto, ClusterLineage.Claim claim) {
    await(
        () -> {
          order(onto, claim);
          return onto.stream()
              .allMatch(it -> it.affiliation().getId().equals(claim.plan().getClusterId()));
        });
    for (int i = 0; i < cluster.gateways.size(); i++) {
      cluster.restartGateway(i, true);
    }
  }

  void loseEverythingAndRestore() throws IOException {
    loseEveryDisk();
    finish(machines, claim(machines, 0));
  }

  void await(BooleanSupplier goal) {
    assertThat(world.poll(goal, 60_000)).as(cluster::archiveTroubles).isTrue();
  }

  <T> T answer(Consumer<Consumer<T>> request) {
    List<T> answers = new ArrayList<>();
    request.accept(answers::add);
    await(() -> !answers.isEmpty());
    return answers.getFirst();
  }
}
