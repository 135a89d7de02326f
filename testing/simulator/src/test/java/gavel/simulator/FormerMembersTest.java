package gavel.simulator;

import static gavel.simulator.Site.A_WHILE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.directory.Ask;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.wire.Node;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Old disks of nodes whose shards may since have moved. */
class FormerMembersTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void oldDisksOfShardsThatHaveMovedAwayFormNoSecondGroup(int seed) {
    var site = new Site(seed, 6).founded();
    site.copyTheFirst().drainTheFirst().bid();
    List<String> seeds = site.cluster.machines.stream().map(each -> each.name).toList();
    site.first().forEach(machine -> machine.seeds = seeds);

    site.assertOldDisksAreNotProven();
    assertThat(site.first()).allMatch(machine -> Cluster.replicasOn(machine).isEmpty());
    site.assertNothingIsLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void oldDisksWaitForSilentNodesThatCouldHoldTheirShardsByNow(int seed) {
    var site = new Site(seed, 6).founded();
    site.copyTheFirst().drainTheFirst().bid();

    site.assertOldDisksWaitWhileTheRestAreDown();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void oldDisksWaitForASilentSeedThatTheyHaveNeverHeardOf(int seed) {
    var site = new Site(seed, 6);
    site.copyTheFirstBeforeTheRestJoin().drainTheFirst().bid();
    List<String> seeds = List.of(site.a.name, site.rest().getFirst().name);
    site.first().forEach(machine -> machine.seeds = seeds);

    site.assertOldDisksWaitWhileTheRestAreDown();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void oldDisksWaitForLaterNodesThatTheirMachinesHaveNoted(int seed) {
    var site = new Site(seed, 6);
    site.copyTheFirstBeforeTheRestJoin().drainTheFirst().bid();
    site.first().forEach(Machine::notePeers);

    site.assertOldDisksWaitWhileTheRestAreDown();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oldDisksThatNameNoneOfTodaysNodesAreCalledByThem(int seed) {
    var site = new Site(seed, 6);
    List<String> seeds = site.first().stream().map(machine -> machine.name).toList();
    site.first().forEach(machine -> machine.seeds = seeds);
    site.copyTheFirstBeforeTheRestJoin().drainTheFirst().bid();

    site.assertOldDisksAreNotProven();
    assertThat(site.first()).allMatch(machine -> Cluster.replicasOn(machine).isEmpty());
    site.assertNothingIsLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void retiredSeedsDoNotHoldUpTheRecoveryFromAPowerCut(int seed) {
    var site = new Site(seed, 6).founded().drainTheFirst().bid();

    site.cutPower();
    site.rest().forEach(Machine::start);

    site.await(() -> site.cluster.unrest() == null);
    site.assertNothingIsLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void oneDeadNodeHoldsUpNoShardButItsOwnAfterAPowerCut(int seed) {
    var site = new Site(seed, 6).founded().bid();

    site.cutPower();
    site.cluster.machines.subList(0, 5).forEach(Machine::start);

    String dead = site.rest().getLast().name;
    site.world.run(A_WHILE_MILLIS);
    assertThat(Cluster.replicasOn(site.a))
        .filteredOn(replica -> !replica.getVotersList().contains(dead))
        .isNotEmpty()
        .allMatch(ReplicaStatus::getProven);
  }

  /** The next test's three nodes see just the same, which is why they must wait. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void twoSilentNodesOfFiveMayHoldEveryShardByNow(int seed) {
    var site = new Site(seed, 5).founded();
    site.copyTheFirst().drain(List.of(site.a, site.b)).bid();

    site.assertOldDisksWaitWhileTheRestAreDown();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void nodesSayWhomTheyAwaitAndGoOnOnceToldThatNoDiskIsOld(int seed) {
    var site = new Site(seed, 5).founded().bid();
    site.cutPower();
    site.first().forEach(Machine::start);
    site.assertNothingIsProvenOn(site.a);
    List<String> silent = site.rest().stream().map(machine -> machine.name).toList();
    assertThat(waitingOf(site.a)).contains(silent).contains("--no-old-disks");

    Ask.Builder word = Ask.newBuilder().setNoOldDisks(Ask.Empty.getDefaultInstance());
    site.first().forEach(machine -> site.operator.ask(machine.name, word, _ -> {}));
    site.world.run(A_WHILE_MILLIS);

    assertThat(waitingOf(site.a)).isEmpty();
    assertThat(Cluster.replicasOn(site.a))
        .anyMatch(ReplicaStatus::getProven)
        .allMatch(it -> it.getProven() == Collections.disjoint(it.getVotersList(), silent));
    site.assertNothingIsLost();
  }

  @Test
  void aNodeThatAwaitsOnlyACallersCopyTellsNobodyToStartAnEmptyListOfNodes() {
    var site = new Site(0, 6);
    List<String> seeds = site.first().stream().map(machine -> machine.name).toList();
    site.first().forEach(machine -> machine.seeds = seeds);
    site.copyTheFirstBeforeTheRestJoin().drainTheFirst().bid();
    for (String old : seeds) {
      site.rest().forEach(machine -> site.cluster.network.slow(old, machine.name, 20_000));
    }

    site.assertOldDisksAreNotProven();

    assertThat(site.first()).noneMatch(machine -> waitingOf(machine).contains("hear from ;"));
  }

  private static String waitingOf(Machine machine) {
    return Objects.requireNonNull(machine.running()).node().agent().status().getWaiting();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aNewClusterOnRetiredAddressesIsNotDrawnIntoTheOldOne(int seed) {
    var site = new Site(seed, 6).founded().drainTheFirst();
    site.world.run(A_WHILE_MILLIS);
    site.c.stopFounding();
    for (Machine machine : site.first()) {
      machine.stop(false);
      machine.disk.wipe();
      machine.seeds = List.of(site.a.name, site.b.name);
    }
    site.a.founders = site.a.seeds;
    site.b.founders = site.a.seeds;

    site.c.start();
    site.world.run(A_WHILE_MILLIS);
    site.first().forEach(Machine::start);
    site.world.run(A_WHILE_MILLIS);

    for (Machine machine : site.first()) {
      assertThat(Objects.requireNonNull(machine.running()).node().agent().nodes())
          .map(Node::getName)
          .containsExactly(site.a.name, site.b.name, site.c.name);
      assertThat(Cluster.replicasOn(machine)).isNotEmpty().allMatch(r -> r.getVotersCount() == 3);
    }
  }
}
