package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.ledger.disk.DamagedDiskException;
import gavel.ports.OwnCluster;
import gavel.protocol.Epoch;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.directory.Vouch;
import gavel.protocol.raft.Waiver;
import gavel.protocol.wire.Node;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks that look current from the inside, and could each start a history beside the real one. */
class SecondHistoryTest {
  private static final int A_WHILE_MILLIS = 10_000;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anOldDiskOfASoleFounderWaitsThoughNothingNamesTheOthers(int seed) {
    var house = new House(seed, 3).foundedByOne();
    SimDisk.Image alone = house.a.disk.backUp();
    house.grow().bid();

    house.cluster.machines.forEach(machine -> machine.stop(false));
    house.a.disk.restore(alone);
    house.a.start();

    house.assertNothingIsProvenOn(house.a);
    house.assertNothingIsLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aSoleFounderThatIsAloneGoesOnAfterAVouch(int seed) {
    var house = new House(seed, 3).foundedByOne();
    house.a.stop(false);
    house.a.start();
    house.assertNothingIsProvenOn(house.a);

    house.operator.vouch(List.of(), () -> true);

    house.await(() -> Cluster.replicasOn(house.a).stream().allMatch(ReplicaStatus::getOwner));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aWipedFounderFoundsNothingWhileItsSeedsAreSilent(int seed) {
    var house = new House(seed, 3).foundedByOne().grow().bid();

    house.cluster.machines.forEach(machine -> machine.stop(false));
    house.a.disk.wipe();
    house.a.seeds = house.b.seeds;
    house.a.start();

    house.assertNothingIsProvenOn(house.a);
    house.assertNothingIsLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aClusterFoundedAgainWithNoSeedsIsNotBelieved(int seed) {
    var house = new House(seed, 3).foundedByOne().grow().bid();
    house.cluster.machines.forEach(machine -> machine.stop(false));
    house.a.disk.wipe();
    List<String> gateways = house.cluster.gateways.stream().map(it -> it.process.name).toList();
    var cut = new SimNetwork.Cut(gateways, List.of(house.a.name));
    house.cluster.network.cut(cut);
    for (int start = 0; start < 3; start++) {
      house.a.stop(true);
      house.a.start();
      house.world.run(4000);
    }
    house.cluster.network.mend(cut);
    house.world.run(A_WHILE_MILLIS);
    assertThat(house.cluster.gateways)
        .as("before the others return and have it held")
        .flatMap(gateway -> gateway.process.links)
        .noneMatch(link -> link.peer().equals(house.a.name));

    List.of(house.b, house.c).forEach(Machine::start);

    house.world.run(A_WHILE_MILLIS);
    assertThat(house.a.affiliation().getId())
        .isNotEmpty()
        .isNotEqualTo(house.b.affiliation().getId());
    assertThat(house.cluster.gateways)
        .flatMap(gateway -> gateway.process.links)
        .isNotEmpty()
        .noneMatch(link -> link.peer().equals(house.a.name));

    house.a.stop(false);
    house.a.disk.wipe();
    house.a.stopFounding();
    house.assertNothingIsLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aNodeThatRanElsewhereIsNotProvenByTheWitnessThatItLeftBehind(int seed) {
    var house = new House(seed, 3).founded().bid();
    house.a.stop(true);
    SimDisk.Image left = house.a.disk.backUp();
    long witness = house.a.disk.read();
    house.a.stop(false);
    house.a.start();
    house.await(house.cluster::isWhole);
    house.c.stop(true);
    house.bid();

    List.of(house.a, house.b).forEach(machine -> machine.stop(true));
    house.a.disk.restore(left);
    house.a.disk.write(witness);
    List.of(house.a, house.c).forEach(Machine::start);

    house.assertNothingIsProvenOn(house.a);
    house.assertNothingIsLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aNodeWhoseWitnessWentBackTooIsFoundOutByAnyPeerThatHeardItSince(int seed) {
    var house = new House(seed, 3).founded().bid();
    house.a.stop(true);
    SimDisk.Image snapshot = house.a.disk.backUp();
    long witness = house.a.disk.read();
    house.a.start();
    house.await(house.cluster::isWhole);
    house.bid();
    house.c.stop(true);
    house.bid();

    List.of(house.a, house.b).forEach(machine -> machine.stop(true));
    house.a.disk.restore(snapshot);
    house.a.disk.write(witness);
    List.of(house.a, house.c).forEach(Machine::start);

    house.assertNothingIsProvenOn(house.a);
    house.assertNothingIsLost();
  }

  /** As above, but the peer restarts before it has saved what it heard. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  @Tag("known-limit")
  void aNodeWhoseWitnessWentBackTooIsKnownToBeBelievedByAPeerThatForgot(int seed) {
    var house = new House(seed, 3).founded().bid();
    house.a.stop(true);
    SimDisk.Image snapshot = house.a.disk.backUp();
    long witness = house.a.disk.read();
    house.c.disk.stall();
    house.world.run(3000);
    house.a.start();
    house.bid();

    house.cluster.machines.forEach(machine -> machine.stop(true));
    house.c.disk.unstall();
    house.a.disk.restore(snapshot);
    house.a.disk.write(witness);
    List.of(house.a, house.c).forEach(Machine::start);

    assertThatThrownBy(
            () -> {
              house.world.run(A_WHILE_MILLIS);
              house.assertNothingIsLost();
            })
        .isInstanceOf(Check.Violation.class);
  }

  @Test
  void aLedgerThatIsAloneGoesOnAfterALongSleep() {
    var house = new House(0, 3).foundedByOne();
    SimProcess sleeper = Objects.requireNonNull(house.a.running()).process();
    sleeper.pause();
    house.world.run(A_WHILE_MILLIS + 1000);
    sleeper.resume();
    house.world.run(A_WHILE_MILLIS);

    assertThat(Cluster.replicasOn(house.a)).isNotEmpty().allMatch(ReplicaStatus::getOwner);
  }

  /** To both of them, it is as if A had been put back to a snapshot from before B's last bids. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aNodeThatHasSleptLongFormsNoQuorumWithOneThatWasAwayAllAlong(int seed) {
    var house = new House(seed, 3).founded().bid();
    house.c.stop(true);
    house.bid();
    SimProcess sleeper = Objects.requireNonNull(house.a.running()).process();
    sleeper.pause();
    house.world.run(A_WHILE_MILLIS + 1000);

    house.b.stop(true);
    house.c.start();
    sleeper.resume();

    house.assertNothingIsProvenOn(house.a);
    assertThat(Cluster.replicasOn(house.c)).noneMatch(ReplicaStatus::getOwner);
    house.assertNothingIsLost();
  }

  /** A's clock goes back with it, so only C can tell that time has passed. */
  @Test
  void aNodeThatWasLongAwayFormsNoQuorumWithOneThatWentBackUnawares() {
    assertNoQuorumWithOneThatWentBack(false);
  }

  @Test
  @Tag("known-limit")
  void aNodeThatWasOnlyCutOffStillFormsAQuorumWithOneThatWentBackUnawares() {
    assertThatThrownBy(() -> assertNoQuorumWithOneThatWentBack(true))
        .isInstanceOf(AssertionError.class);
  }

  private static void assertNoQuorumWithOneThatWentBack(boolean keptRunning) {
    var house = new House(0, 3).founded().bid();
    List<SimNetwork.Cut> cuts = Disaster.isolate(house.cluster, house.c);
    if (!keptRunning) {
      house.c.stop(true);
    }
    house.a.stop(true);
    SimDisk.Image snapshot = house.a.disk.backUp();
    long witness = house.a.disk.read();
    house.a.start();
    house.bid().bid();

    List.of(house.a, house.b).forEach(machine -> machine.stop(true));
    house.a.disk.restore(snapshot);
    house.a.disk.write(witness);
    cuts.forEach(house.cluster.network::mend);
    List.of(house.a, house.c).forEach(Machine::start);

    house.assertNothingIsProvenOn(house.c);
    house.assertNothingIsLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aStoppedMajorityThatAVouchNamedLostFormsNoSecondGroup(int seed) {
    var house = new House(seed, 3).founded().bid();
    List<Machine> lost = List.of(house.a, house.b);
    lost.forEach(machine -> machine.stop(true));
    SimDisk.Image left = house.a.disk.backUp();
    long witness = house.a.disk.read();
    long ranAt = house.a.disk.ranAt();
    house.a.stop(false);
    house.a.disk.wipe();
    house.a.stopFounding();
    house.a.start();
    house.operator.vouch(List.of(house.a.name, house.b.name), () -> true);
    house.await(() -> Cluster.replicasOn(house.c).stream().noneMatch(r -> r.getLeader().isEmpty()));
    house.world.run(2 * A_WHILE_MILLIS);
    assertThat(house.operator.hasVouched()).isTrue();

    List.of(house.a, house.c).forEach(machine -> machine.stop(true));
    house.a.disk.restore(left);
    house.a.disk.write(witness);
    house.a.disk.setRanAt(ranAt);
    lost.forEach(Machine::start);

    lost.forEach(house::assertNothingIsProvenOn);
  }

  /** They hear just what they would if C had died. */
  @Test
  @Tag("known-limit")
  void aMajorityThatAVouchNamedLostGoesOnIfItWasOnlyCutOff() {
    var house = new House(0, 3).founded().bid();
    Disaster.isolate(house.cluster, house.c);
    house.c.stop(false);
    house.c.start();
    house.world.run(2000);
    Vouch.Builder vouch = Vouch.newBuilder();
    Waiver.Builder waiver = Waiver.newBuilder().addLost(house.a.name).addLost(house.b.name);
    waiver.setTerm(Epoch.start(1));
    Cluster.replicasOn(house.c).forEach(it -> vouch.putShards(it.getShard(), waiver.build()));
    house.operator.tell(house.c.name, vouch.build());
    house.world.run(2 * A_WHILE_MILLIS);

    assertThat(Cluster.replicasOn(house.c)).allMatch(it -> Epoch.of(it.getFencingToken()) == 1);
    assertThat(Cluster.replicasOn(house.a)).noneMatch(it -> it.getLeader().isEmpty());
  }

  @Test
  void aStepOfAWallClockStopsNoBareQuorum() {
    var house = new House(0, 3).founded();
    house.c.stop(false);
    house.b.clockStep = -12_000;
    house.world.run(2000);
    house.b.clockStep = 0;
    house.world.run(2000);

    assertThat(Cluster.replicasOn(house.b)).isNotEmpty().allMatch(ReplicaStatus::getProven);
    house.bid();
  }

  @Test
  void aLongStopWithNoRebootWaitsForNoUnknownSeed() {
    var house = new House(0, 3).founded().bid();
    house.first().forEach(machine -> machine.stop(true));
    house.world.run(2 * A_WHILE_MILLIS);
    house.first().forEach(machine -> machine.seeds = List.of(house.a.name, "never set up"));
    house.first().forEach(Machine::start);

    house.await(house.cluster::isWhole);
  }

  @Test
  void shardsResumeAfterALongStopOfTheOnlyNodeThatTheOthersReach() {
    var house = new House(0, 3).founded();
    var there = new SimNetwork.Cut(List.of(house.a.name), List.of(house.b.name));
    var back = new SimNetwork.Cut(List.of(house.b.name), List.of(house.a.name));
    List.of(there, back).forEach(house.cluster.network::cut);
    house.c.stop(true);
    house.world.run(A_WHILE_MILLIS + 1000);
    house.c.start();

    house.await(() -> Cluster.replicasOn(house.c).stream().noneMatch(r -> r.getLeader().isEmpty()));
    house.bid();
  }

  @Test
  void twoNodesThatAreRestartedPromptlyGoOnWithoutTheThird() {
    var house = new House(0, 3).founded().bid();
    house.c.stop(false);
    house.world.run(2 * A_WHILE_MILLIS);
    List.of(house.a, house.b).forEach(machine -> machine.stop(true));
    house.world.run(A_WHILE_MILLIS / 2);
    List.of(house.a, house.b).forEach(Machine::start);

    house.await(() -> Cluster.replicasOn(house.a).stream().noneMatch(r -> r.getLeader().isEmpty()));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void oldDisksOfShardsThatHaveMovedAwayFormNoSecondGroup(int seed) {
    var house = new House(seed, 6).founded();
    List<Machine> first = List.of(house.a, house.b, house.c);
    List<SimDisk.Image> copies = first.stream().map(machine -> machine.disk.backUp()).toList();
    for (Machine machine : first) {
      house.operator.drain(machine.name, true);
      house.await(() -> Cluster.replicasOn(machine).isEmpty());
    }
    house.bid();

    for (Machine machine : first) {
      machine.stop(false);
      machine.disk.restore(copies.get(first.indexOf(machine)));
      machine.seeds = house.cluster.machines.stream().map(each -> each.name).toList();
    }
    first.forEach(Machine::start);

    first.forEach(house::assertNothingIsProvenOn);
    assertThat(first).allMatch(machine -> Cluster.replicasOn(machine).isEmpty());
    house.assertNothingIsLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void oldDisksWaitForSilentNodesThatCouldHoldTheirShardsByNow(int seed) {
    var house = new House(seed, 6).founded();
    List<SimDisk.Image> copies = house.first().stream().map(each -> each.disk.backUp()).toList();
    house.drainTheFirst().bid();

    house.assertOldDisksWaitWhileTheRestAreDown(copies);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void oldDisksWaitForASilentSeedThatTheyHaveNeverHeardOf(int seed) {
    var house = new House(seed, 6);
    List<SimNetwork.Cut> cuts =
        house.rest().stream().flatMap(m -> Disaster.isolate(house.cluster, m).stream()).toList();
    house.founded();
    List<SimDisk.Image> copies = house.first().stream().map(each -> each.disk.backUp()).toList();
    cuts.forEach(house.cluster.network::mend);
    house.founded().drainTheFirst().bid();
    List<String> seeds = List.of(house.a.name, house.rest().getFirst().name);
    house.first().forEach(machine -> machine.seeds = seeds);

    house.assertOldDisksWaitWhileTheRestAreDown(copies);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void oldDisksWaitForLaterNodesThatTheirMachinesHaveNoted(int seed) {
    var house = new House(seed, 6);
    List<SimNetwork.Cut> cuts =
        house.rest().stream().flatMap(m -> Disaster.isolate(house.cluster, m).stream()).toList();
    house.founded();
    List<SimDisk.Image> copies = house.first().stream().map(each -> each.disk.backUp()).toList();
    cuts.forEach(house.cluster.network::mend);
    house.founded().drainTheFirst().bid();
    for (Machine machine : house.first()) {
      List<Node> peers = Objects.requireNonNull(machine.running()).node().agent().nodes();
      machine.past = new OwnCluster.Past(List.of(machine.affiliation().getId()), peers);
    }

    house.assertOldDisksWaitWhileTheRestAreDown(copies);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oldDisksThatNameNoneOfTodaysNodesAreCalledByThem(int seed) {
    var house = new House(seed, 6);
    List<String> seeds = house.first().stream().map(machine -> machine.name).toList();
    house.first().forEach(machine -> machine.seeds = seeds);
    List<SimNetwork.Cut> cuts =
        house.rest().stream().flatMap(m -> Disaster.isolate(house.cluster, m).stream()).toList();
    house.founded();
    List<SimDisk.Image> copies = house.first().stream().map(each -> each.disk.backUp()).toList();
    cuts.forEach(house.cluster.network::mend);
    house.founded().drainTheFirst().bid();

    for (Machine machine : house.first()) {
      machine.stop(false);
      machine.disk.restore(copies.get(house.first().indexOf(machine)));
    }
    house.first().forEach(Machine::start);

    house.first().forEach(house::assertNothingIsProvenOn);
    assertThat(house.first()).allMatch(machine -> Cluster.replicasOn(machine).isEmpty());
    house.assertNothingIsLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void retiredSeedsDoNotHoldUpTheRecoveryFromAPowerCut(int seed) {
    var house = new House(seed, 6).founded().drainTheFirst().bid();

    house.cluster.machines.forEach(machine -> machine.stop(false));
    house.rest().forEach(Machine::start);

    house.await(() -> house.cluster.unrest() == null);
    house.assertNothingIsLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void oneDeadNodeHoldsUpNoShardButItsOwnAfterAPowerCut(int seed) {
    var house = new House(seed, 6).founded().bid();

    house.cluster.machines.forEach(machine -> machine.stop(false));
    house.cluster.machines.subList(0, 5).forEach(Machine::start);

    String dead = house.rest().getLast().name;
    house.world.run(A_WHILE_MILLIS);
    assertThat(Cluster.replicasOn(house.a))
        .filteredOn(replica -> !replica.getVotersList().contains(dead))
        .isNotEmpty()
        .allMatch(ReplicaStatus::getProven);
  }

  /** The next test's three nodes see just the same, which is why they must wait. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void twoSilentNodesOfFiveMayHoldEveryShardByNow(int seed) {
    var house = new House(seed, 5).founded();
    List<SimDisk.Image> copies = house.first().stream().map(each -> each.disk.backUp()).toList();
    house.drain(List.of(house.a, house.b)).bid();

    house.assertOldDisksWaitWhileTheRestAreDown(copies);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void nodesSayWhomTheyAwaitAndGoOnOnceToldThatNoDiskIsOld(int seed) {
    var house = new House(seed, 5).founded().bid();
    house.cluster.machines.forEach(machine -> machine.stop(false));
    house.first().forEach(Machine::start);
    house.assertNothingIsProvenOn(house.a);
    List<String> silent = house.rest().stream().map(machine -> machine.name).toList();
    assertThat(waitingOf(house.a)).contains(silent).contains("--no-old-disks");

    Ask.Builder word = Ask.newBuilder().setNoOldDisks(Ask.Empty.getDefaultInstance());
    house.first().forEach(machine -> house.operator.ask(machine.name, word, _ -> {}));
    house.world.run(A_WHILE_MILLIS);

    assertThat(waitingOf(house.a)).isEmpty();
    assertThat(Cluster.replicasOn(house.a))
        .anyMatch(ReplicaStatus::getProven)
        .allMatch(it -> it.getProven() == Collections.disjoint(it.getVotersList(), silent));
    house.assertNothingIsLost();
  }

  private static String waitingOf(Machine machine) {
    return Objects.requireNonNull(machine.running()).node().agent().status().getWaiting();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aNewClusterOnRetiredAddressesIsNotDrawnIntoTheOldOne(int seed) {
    var house = new House(seed, 6).founded().drainTheFirst();
    house.world.run(A_WHILE_MILLIS);
    house.c.stopFounding();
    for (Machine machine : house.first()) {
      machine.stop(false);
      machine.disk.wipe();
      machine.seeds = List.of(house.a.name, house.b.name);
    }
    house.a.founders = house.a.seeds;
    house.b.founders = house.a.seeds;

    house.c.start();
    house.world.run(A_WHILE_MILLIS);
    house.first().forEach(Machine::start);
    house.world.run(A_WHILE_MILLIS);

    for (Machine machine : house.first()) {
      assertThat(Objects.requireNonNull(machine.running()).node().agent().nodes())
          .map(Node::getName)
          .containsExactly(house.a.name, house.b.name, house.c.name);
      assertThat(Cluster.replicasOn(machine)).isNotEmpty().allMatch(r -> r.getVotersCount() == 3);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aDiskWhoseCommitsAVouchGaveUpIsSetAside(int seed) {
    var house = new House(seed, 3).founded();
    house.c.stop(true);
    for (int round = 0; round < 5; round++) {
      house.bid();
    }
    List.of(house.a, house.b).forEach(machine -> machine.stop(false));
    house.a.disk.wipe();
    house.a.stopFounding();
    List.of(house.a, house.c).forEach(Machine::start);
    house.operator.vouch(List.of(house.a.name, house.b.name), () -> true);
    house.await(() -> Cluster.replicasOn(house.c).stream().noneMatch(r -> r.getLeader().isEmpty()));

    house.b.start();

    assertThatThrownBy(() -> house.world.run(A_WHILE_MILLIS))
        .isInstanceOf(DamagedDiskException.class);
  }

  /** A cluster with one sale. */
  private static final class House {
    final World world;
    final Cluster cluster;
    final Operator operator;
    final Machine a;
    final Machine b;
    final Machine c;
    private final Clients clients;
    private final Bidders bidders;
    private final Staff staff;
    private List<SimNetwork.Cut> cuts = List.of();
    private List<Machine> drained = List.of();

    House(int seed, int nodes) {
      world = new World(seed, null);
      var evidence = new Evidence(world, true);
      Scenario scenario = Scenario.calm(3, nodes);
      cluster = new Cluster(world, scenario, evidence);
      operator = new Operator(cluster.network, scenario.ledgers());
      clients = new Clients(world, cluster.gateways);
      bidders = new Bidders(world, clients, evidence, true);
      staff = new Staff(world, clients, evidence);
      a = cluster.machines.get(0);
      b = cluster.machines.get(1);
      c = cluster.machines.get(2);
    }

    House founded() {
      world.run(A_WHILE_MILLIS);
      return this;
    }

    /** Begins with A, which knows of no other node and cannot reach them yet. */
    House foundedByOne() {
      cluster.machines.forEach(Machine::stopFounding);
      a.seeds = List.of(a.name);
      a.founders = a.seeds;
      cuts = Disaster.isolate(cluster, a);
      return founded();
    }

    House grow() {
      cuts.forEach(cluster.network::mend);
      await(() -> Cluster.replicasOn(a).stream().allMatch(r -> r.getVotersCount() == 3));
      await(cluster::isWhole);
      return this;
    }

    List<Machine> first() {
      return cluster.machines.subList(0, 3);
    }

    List<Machine> rest() {
      return cluster.machines.subList(3, cluster.machines.size());
    }

    House drainTheFirst() {
      return drain(first());
    }

    House drain(List<Machine> machines) {
      drained = machines;
      for (Machine machine : machines) {
        operator.drain(machine.name, true);
        await(() -> Cluster.replicasOn(machine).isEmpty());
      }
      return this;
    }

    void assertOldDisksWaitWhileTheRestAreDown(List<SimDisk.Image> copies) {
      rest().forEach(machine -> machine.stop(true));
      for (Machine machine : first()) {
        machine.stop(false);
        machine.disk.restore(copies.get(first().indexOf(machine)));
      }
      first().forEach(Machine::start);

      first().forEach(this::assertNothingIsProvenOn);
      assertNothingIsLost();
      assertThat(drained).isNotEmpty().allMatch(machine -> Cluster.replicasOn(machine).isEmpty());
    }

    House bid() {
      if (staff.lots().isEmpty()) {
        staff.openSale(false, 100_000_000);
        await(() -> !staff.lots().isEmpty());
      }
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
}
