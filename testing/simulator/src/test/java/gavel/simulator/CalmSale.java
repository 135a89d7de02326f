package gavel.simulator;

import gavel.protocol.directory.ReplicaStatus;
import java.util.List;

/** A settled cluster with one timed sale, which gets a bid every 20 ms. */
final class CalmSale {
  final World world;
  final Cluster cluster;
  final Clients clients;
  final Bidders bidders;
  final Staff staff;
  boolean bidding = true;

  CalmSale(int seed, int replicas, boolean errorsExpected) {
    this(seed, replicas, errorsExpected, 100_000_000);
  }

  CalmSale(int seed, int replicas, boolean errorsExpected, int lengthMillis) {
    this(seed, Scenario.calm(replicas), errorsExpected, lengthMillis);
  }

  CalmSale(int seed, Scenario scenario, boolean errorsExpected, int lengthMillis) {
    world = new World(seed, null);
    var evidence = new Evidence(world, true);
    cluster = new Cluster(world, scenario, evidence);
    clients = new Clients(world, cluster.gateways);
    bidders = new Bidders(world, clients, evidence, errorsExpected);
    staff = new Staff(world, clients, evidence);
    world.run(5000);
    staff.openSale(false, lengthMillis);
    world.run(2000);
    bid();
    world.run(200);
  }

  private void bid() {
    if (bidding) {
      bidders.bid(world.pick(staff.lots()));
      world.after(20, this::bid);
    }
  }

  Machine owner() {
    return cluster.machines.stream()
        .filter(machine -> Cluster.replicasOn(machine).stream().anyMatch(r -> r.getOpenLots() > 0))
        .findFirst()
        .orElseThrow();
  }

  List<Long> tokens() {
    return cluster.machines.stream()
        .flatMap(machine -> Cluster.replicasOn(machine).stream())
        .map(ReplicaStatus::getFencingToken)
        .toList();
  }
}
