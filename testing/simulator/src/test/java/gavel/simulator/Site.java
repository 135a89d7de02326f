package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.directory.ReplicaStatus;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** A cluster with one sale, whose receipts must outlast what a test does to its machines. */
final class Site {
  static final int A_WHILE_MILLIS = 10_000;

  final World world;
  final Cluster cluster;
  final Operator operator;
  final Machine a;
  final Machine b;
  final Machine c;
  private final int replicas;
  private final Clients clients;
  private final Bidders bidders;
  private final Staff staff;
  private final Map<Machine, SimDisk.Image> copies = new LinkedHashMap<>();
  private List<SimNetwork.Cut> cuts = List.of();
  private List<Machine> drained = List.of();

  Site(int seed, int nodes) {
    this(seed, nodes, 3);
  }

  Site(int seed, int nodes, int replicas) {
    this.replicas = replicas;
    world = new World(seed, null);
    var evidence = new Evidence(world, true);
    Scenario scenario = Scenario.calm(replicas, nodes);
    cluster = new Cluster(world, scenario, evidence);
    operator = new Operator(cluster.network, scenario.ledgers());
    clients = new Clients(world, cluster.gateways);
    bidders = new Bidders(world, clients, evidence, true);
    staff = new Staff(world, clients, evidence);
    a = cluster.machines.get(0);
    b = cluster.machines.get(1);
    c = cluster.machines.get(2);
  }

  Site founded() {
    world.run(A_WHILE_MILLIS);
    return this;
  }

  /** Begins with A, which knows of no other node and cannot reach them yet. */
  Site foundedByOne() {
    cluster.machines.forEach(Machine::stopFounding);
    a.seeds = List.of(a.name);
    a.founders = a.seeds;
    cuts = Disaster.isolate(cluster, a);
    return founded();
  }

  /** Begins with A and B, which know of no other node and cannot reach them yet. */
  Site foundedByTwo() {
    cluster.machines.forEach(Machine::stopFounding);
    a.seeds = List.of(a.name);
    a.founders = a.seeds;
    b.seeds = a.seeds;
    cuts =
        cluster.machines.stream()
            .skip(2)
            .flatMap(machine -> Disaster.isolate(cluster, machine).stream())
            .toList();
    founded();
    await(() -> Cluster.replicasOn(a).stream().allMatch(r -> r.getVotersCount() == 2));
    return founded();
  }

  Site grow() {
    cuts.forEach(cluster.network::mend);
    await(() -> Cluster.replicasOn(a).stream().allMatch(r -> r.getVotersCount() == replicas));
    await(cluster::isWhole);
    return this;
  }

  List<Machine> first() {
    return cluster.machines.subList(0, 3);
  }

  List<Machine> rest() {
    return cluster.machines.subList(3, cluster.machines.size());
  }

  Site drainTheFirst() {
    return drain(first());
  }

  Site drain(List<Machine> machines) {
    drained = machines;
    for (Machine machine : machines) {
      operator.drain(machine.name, true);
      await(() -> Cluster.replicasOn(machine).isEmpty());
    }
    return this;
  }

  Site copyTheFirst() {
    first().forEach(machine -> copies.put(machine, machine.disk.backUp()));
    return this;
  }

  Site copyTheFirstBeforeTheRestJoin() {
    cuts = rest().stream().flatMap(machine -> Disaster.isolate(cluster, machine).stream()).toList();
    founded().copyTheFirst();
    cuts.forEach(cluster.network::mend);
    return founded();
  }

  void cutPower() {
    cluster.machines.forEach(machine -> machine.stop(false));
  }

  void awaitLeadersOn(Machine machine) {
    await(() -> Cluster.replicasOn(machine).stream().noneMatch(r -> r.getLeader().isEmpty()));
  }

  /** Reboots the machines that were copied, on their copies. */
  void assertOldDisksAreNotProven() {
    copies.forEach(
        (machine, copy) -> {
          machine.stop(false);
          machine.disk.restore(copy);
        });
    first().forEach(Machine::start);
    first().forEach(this::assertNothingIsProvenOn);
  }

  void assertOldDisksWaitWhileTheRestAreDown() {
    rest().forEach(machine -> machine.stop(true));
    assertOldDisksAreNotProven();
    assertNothingIsLost();
    assertThat(drained).isNotEmpty().allMatch(machine -> Cluster.replicasOn(machine).isEmpty());
  }

  void openASale() {
    staff.openSale(false, 100_000_000);
  }

  boolean hasASale() {
    return !staff.lots().isEmpty();
  }

  Site withASale() {
    if (!hasASale()) {
      openASale();
      await(this::hasASale);
    }
    return this;
  }

  Site bid() {
    withASale();
    world.run(2000);
    for (int i = 0; i < 10; i++) {
      bidders.bid(staff.lots().getFirst());
      world.run(50);
    }
    world.run(4000);
    assertThat(bidders.bids()).anyMatch(bid -> bid.answer != null && bid.answer.hasReceipt());
    return this;
  }

  void assertNothingIsProvenOn(Machine machine) {
    world.run(A_WHILE_MILLIS);
    assertThat(Cluster.replicasOn(machine)).noneMatch(ReplicaStatus::getProven);
  }

  /** {@link Bidders} fails the test if any bid now gets another answer. */
  void assertNothingIsLost() {
    cluster.machines.forEach(Machine::start);
    world.run(A_WHILE_MILLIS);
    bidders.repeatAll();
    await(() -> clients.isIdle() && cluster.unrest() == null);
    cluster.requireEqualReplicas();
  }

  void await(BooleanSupplier goal) {
    assertThat(world.poll(goal, 60_000)).isTrue();
  }
}
