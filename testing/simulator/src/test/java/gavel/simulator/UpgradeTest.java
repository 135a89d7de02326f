package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.AuctionMachine;
import gavel.directory.Overview;
import gavel.directory.Shards;
import gavel.ports.Link;
import gavel.ports.Release;
import gavel.protocol.directory.NodeStatus;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.wire.Message;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster that began on the previous release is upgraded node by node. */
class UpgradeTest {
  private static final int OLD = Release.PREVIOUS_FORMAT;

  private World world = new World(0, null);
  private Cluster cluster = new Cluster(world, Scenario.calm(3), new Evidence(world, true));

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void noShardStepsWhileAnyNodeIsOldSoReplicasCanBeRebuiltOnIt(int seed) {
    cluster = begin(seed, 4);
    cluster.machines.subList(0, 3).forEach(this::upgrade);
    cluster.machines.getFirst().stop(false);
    world.run(90_000);

    Machine old = cluster.machines.getLast();
    assertThat(formats()).containsOnly(OLD);
    assertThat(sales(old)).hasSameSizeAs(sales(cluster.machines.get(1)));
    assertThat(sales(old)).allMatch(replica -> replica.getProven() && replica.getApplied() > 0);

    upgrade(old);
    assertThat(formats()).containsOnly(AuctionMachine.FORMAT);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aLostNodeHoldsNothingUpAndIsSentNothingUntilItIsUpgraded(int seed) {
    cluster = begin(seed, 3);
    Machine late = cluster.machines.getLast();
    late.stop(true);
    cluster.machines.subList(0, 2).forEach(this::upgrade);
    assertThat(formats()).containsOnly(OLD);
    world.run(70_000);
    assertThat(formats()).containsOnly(AuctionMachine.FORMAT);

    late.start();
    world.run(10_000);
    assertThat(sales(late)).isNotEmpty().allMatch(replica -> replica.getFormat() == OLD);
    NodeStatus fellow =
        Objects.requireNonNull(cluster.machines.getFirst().running()).node().agent().status();
    assertThat(Overview.outdated(Map.of("fellow", fellow))).containsExactly(late.name);

    upgrade(late);
    assertThat(formats()).containsOnly(AuctionMachine.FORMAT);
    assertThat(world.poll(cluster::isWhole, 10_000)).isTrue();
    cluster.requireEqualReplicas();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aBlankNodeWhoseFirstPeerHeartbeatsWereLostIsNotTakenForAnOldOne(int seed) {
    world = new World(seed, null);
    cluster = new Cluster(world, Scenario.calm(3), new Evidence(world, true));
    cluster.machines.forEach(Machine::start);
    assertThat(world.poll(cluster::isWhole, 30_000)).isTrue();
    world.run(10_000);
    cluster.machines.forEach(machine -> machine.stop(true));
    cluster.machines.getLast().disk.wipe();
    cluster.machines.getLast().stopFounding();

    cluster.network.peerHeartbeatsLostFrom = cluster.machines.getLast().name;
    cluster.machines.forEach(Machine::start);
    world.run(5_000);
    cluster.network.peerHeartbeatsLostFrom = "";

    assertThat(world.poll(cluster::isWhole, 30_000)).isTrue();
    assertThat(sales(cluster.machines.getLast())).isNotEmpty().allMatch(ReplicaStatus::getProven);
    cluster.requireEqualReplicas();
  }

  /** The owners have never heard it, and with no replica it surveys nobody. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aNodeWithNoReplicaWhoseFirstPeerHeartbeatsWereLostIsFilled(int seed) {
    world = new World(seed, null);
    cluster = new Cluster(world, Scenario.calm(3), new Evidence(world, true));
    cluster.machines.forEach(Machine::start);
    assertThat(world.poll(cluster::isWhole, 30_000)).isTrue();
    world.run(10_000);
    Machine empty = cluster.machines.getLast();
    cluster.machines.forEach(machine -> machine.stop(true));
    empty.disk.wipe();
    empty.stopFounding();
    cluster.machines.subList(0, 2).forEach(Machine::start);
    world.run(5_000);

    cluster.network.peerHeartbeatsLostFrom = empty.name;
    empty.start();
    world.run(5_000);
    assertThat(sales(empty)).isEmpty();
    cluster.network.peerHeartbeatsLostFrom = "";

    assertThat(world.poll(cluster::isWhole, 30_000)).isTrue();
    assertThat(sales(empty)).isNotEmpty().allMatch(ReplicaStatus::getProven);
    cluster.requireEqualReplicas();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void anOldNodeThatIsUpDoesNotMakeAnOutageOfOneThatIsLost(int seed) {
    cluster = begin(seed, 6);
    cluster.machines.forEach(this::upgrade);
    Machine old = cluster.machines.get(4);
    Machine lost = cluster.machines.get(5);
    old.stop(false);
    old.disk.wipe();
    old.format = OLD;
    old.start();
    lost.stop(false);
    world.run(90_000);

    assertThat(cluster.machines.subList(0, 4).stream().flatMap(each -> sales(each).stream()))
        .filteredOn(ReplicaStatus::getOwner)
        .isNotEmpty()
        .noneMatch(shard -> shard.getVotersList().contains(lost.name));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aNodeThatReturnsOnAnOldReleaseNeverOwnsTheDirectory(int seed) {
    cluster = begin(seed, 3);
    List<Machine> upgraded = cluster.machines.subList(0, 2);
    Machine late = cluster.machines.getLast();
    upgraded.forEach(this::upgrade);
    late.stop(true);
    world.run(70_000);
    late.start();
    world.run(10_000);

    // Each in turn misses an election, so that the old node's log would be the longer.
    for (int turn = 0; turn < 4; turn++) {
      upgraded.get(turn % 2).stop(true);
      upgraded.get(1 - turn % 2).start();
      world.run(5000);
      assertThat(Cluster.replicasOn(late)).noneMatch(ReplicaStatus::getOwner);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anOldNodeThatStartsDuringAVouchHoldsTheSalesAndKeepsItsFormatUntilItIsUpgraded(int seed) {
    cluster = begin(seed, 3);
    Machine survivor = cluster.machines.getFirst();
    upgrade(survivor);
    List<Machine> lost = cluster.machines.subList(1, 3);
    for (Machine machine : lost) {
      machine.stop(false);
      machine.disk.wipe();
      machine.stopFounding();
    }
    survivor.stop(false);
    survivor.start();
    world.run(5000);
    new Operator(cluster.network, Scenario.calm(3).ledgers())
        .vouch(lost.stream().map(machine -> machine.name).toList(), () -> true);
    world.run(3000);

    Machine old = lost.getLast();
    old.start();
    world.run(15_000);
    assertThat(sales(old)).hasSameSizeAs(sales(survivor)).allMatch(ReplicaStatus::getAwaitsBooks);
    assertThat(formats()).containsOnly(OLD);

    upgrade(old);
    upgrade(lost.getFirst());
    world.run(15_000);
    assertThat(sales(old))
        .hasSameSizeAs(sales(survivor))
        .allMatch(replica -> replica.getProven() && replica.getFormat() == AuctionMachine.FORMAT);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void theFormatWaitsForTheLastGatewayAndThenShutsOldOnesOut(int seed) {
    cluster = begin(seed, 3);
    Gateway last = oldGateway("last");
    cluster.machines.forEach(this::upgrade);
    world.run(90_000);
    assertThat(formats()).containsOnly(OLD);

    last.process.kill(true);
    world.run(10_000);
    assertThat(formats()).containsOnly(AuctionMachine.FORMAT);

    Gateway late = oldGateway("late");
    assertThat(world.poll(() -> late.process.links.stream().anyMatch(SimLink::isWritable), 5000))
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oldGatewaysThatAreOnlyDownAreNotShutOutWhileNoNewOneRuns(int seed) {
    cluster = begin(seed, 3);
    cluster.gateways.forEach(gateway -> gateway.process.kill(true));
    cluster.machines.forEach(this::upgrade);
    world.run(90_000);
    assertThat(formats()).containsOnly(OLD);

    cluster.newGateway("new");
    world.run(5000);
    assertThat(formats()).containsOnly(AuctionMachine.FORMAT);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void anOldGatewayHasTimeToLinkAgainWhenAllLedgersAreUpgradedAtOnce(int seed) {
    cluster = begin(seed, 3);
    oldGateway("old");
    cluster.machines.forEach(machine -> machine.stop(false));
    cluster.machines.forEach(machine -> machine.format = AuctionMachine.FORMAT);
    cluster.machines.forEach(Machine::start);
    world.run(30_000);
    assertThat(formats()).containsOnly(OLD);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aNewShardIsInTheAgreedFormatFromItsFirstCommand(int seed) {
    world = new World(seed, null);
    cluster = new Cluster(world, Scenario.calm(3, 5), new Evidence(world, true));
    for (int millis = 0; millis < 15_000; millis++) {
      world.run(1);
      assertThat(cluster.machines.stream().flatMap(machine -> sales(machine).stream()))
          .allMatch(
              shard -> shard.getCommands() == 0 || shard.getFormat() == AuctionMachine.FORMAT);
    }
    assertThat(formats()).containsOnly(AuctionMachine.FORMAT);
  }

  @Test
  void anOwnerLeavesTheRulesOfEarlierReleasesWithoutWaitingForAnAgreement() {
    world = new World(0, null);
    cluster = new Cluster(world, Scenario.calm(1), new Evidence(world, true));
    cluster.machines.getFirst().format = Release.OLDEST_SERVED_FORMAT - 1;
    world.run(15_000);

    assertThat(formats()).containsOnly(Release.OLDEST_SERVED_FORMAT);
  }

  @Test
  void anOldGatewayCannotComeInThroughAnOldLedger() {
    cluster = begin(0, 3);
    cluster.machines.forEach(this::upgrade);
    world.run(10_000);

    assertThat(isRelayedFor(0)).isFalse();
    assertThat(isRelayedFor(OLD)).isFalse();
    assertThat(isRelayedFor(AuctionMachine.FORMAT)).isTrue();
  }

  private boolean isRelayedFor(int statedFormat) {
    var opening = Message.newBuilder();
    opening.getRelayedBuilder().setLink(statedFormat).setGateway("far").setFormat(statedFormat);
    var caller = new Caller(List.of(opening.build()));
    var between =
        new SimProcess(world, cluster.network, "old" + statedFormat, Link.Role.LEDGER, () -> 0);
    between.cluster.set(cluster.machines.getFirst().affiliation());
    between.dial(cluster.machines.getFirst().name, caller);
    world.run(1000);
    return caller.heard().stream().anyMatch(Message::hasRelayed);
  }

  private Gateway oldGateway(String name) {
    Gateway gateway = cluster.newGateway(name);
    gateway.process.format = OLD;
    return gateway;
  }

  private Cluster begin(int seed, int nodes) {
    world = new World(seed, null);
    var begun = new Cluster(world, Scenario.calm(3, nodes), new Evidence(world, true));
    begun.machines.forEach(machine -> machine.format = OLD);
    world.run(15_000);
    return begun;
  }

  private void upgrade(Machine machine) {
    machine.stop(true);
    machine.format = AuctionMachine.FORMAT;
    machine.start();
    world.run(5000);
  }

  private List<Integer> formats() {
    return cluster.machines.stream()
        .flatMap(machine -> sales(machine).stream())
        .map(ReplicaStatus::getFormat)
        .toList();
  }

  private static List<ReplicaStatus> sales(Machine machine) {
    return Cluster.replicasOn(machine).stream()
        .filter(replica -> replica.getShard() != Shards.DIRECTORY)
        .toList();
  }
}
