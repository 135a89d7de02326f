package gavel.simulator;

import static gavel.simulator.Site.A_WHILE_MILLIS;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.ledger.disk.DamagedDiskException;
import gavel.protocol.Epoch;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.directory.Vouch;
import gavel.protocol.raft.Waiver;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that were stopped or paused for long, and may have missed a vouch. */
class AbsenceTest {
  @Test
  void aLedgerThatIsAloneGoesOnAfterALongSleep() {
    var site = new Site(0, 3).foundedByOne();
    SimProcess sleeper = Objects.requireNonNull(site.a.running()).process();
    sleeper.pause();
    site.world.run(A_WHILE_MILLIS + 1000);
    sleeper.resume();
    site.world.run(A_WHILE_MILLIS);

    assertThat(Cluster.replicasOn(site.a)).isNotEmpty().allMatch(ReplicaStatus::getOwner);
  }

  /** To both of them, it is as if A had been put back to a snapshot from before B's last bids. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aNodeThatHasSleptLongFormsNoQuorumWithOneThatWasAwayAllAlong(int seed) {
    var site = new Site(seed, 3).founded().bid();
    site.c.stop(true);
    site.bid();
    SimProcess sleeper = Objects.requireNonNull(site.a.running()).process();
    sleeper.pause();
    site.world.run(A_WHILE_MILLIS + 1000);

    site.b.stop(true);
    site.c.start();
    sleeper.resume();

    site.assertNothingIsProvenOn(site.a);
    assertThat(Cluster.replicasOn(site.c)).noneMatch(ReplicaStatus::getOwner);
    site.assertNothingIsLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aStoppedMajorityThatAVouchNamedLostFormsNoSecondGroup(int seed) {
    var site = new Site(seed, 3).founded().bid();
    List<Machine> lost = List.of(site.a, site.b);
    lost.forEach(machine -> machine.stop(true));
    Machine.Snapshot left = site.a.snapshot();
    long ranAt = site.a.disk.ranAt();
    site.a.stop(false);
    site.a.disk.wipe();
    site.a.stopFounding();
    site.a.start();
    site.operator.vouch(List.of(site.a.name, site.b.name), () -> true);
    site.awaitLeadersOn(site.c);
    site.world.run(2 * A_WHILE_MILLIS);
    assertThat(site.operator.hasVouched()).isTrue();

    List.of(site.a, site.c).forEach(machine -> machine.stop(true));
    site.a.revertFilesTo(left);
    site.a.disk.setRanAt(ranAt);
    lost.forEach(Machine::start);

    lost.forEach(site::assertNothingIsProvenOn);
  }

  /** They hear just what they would if C had died. */
  @Test
  @Tag("known-limit")
  void aMajorityThatAVouchNamedLostGoesOnIfItWasOnlyCutOff() {
    var site = new Site(0, 3).founded().bid();
    Disaster.isolate(site.cluster, site.c);
    site.c.stop(false);
    site.c.start();
    site.world.run(2000);
    Vouch.Builder vouch = Vouch.newBuilder();
    Waiver.Builder waiver = Waiver.newBuilder().addLost(site.a.name).addLost(site.b.name);
    waiver.setTerm(Epoch.start(1));
    Cluster.replicasOn(site.c).forEach(it -> vouch.putShards(it.getShard(), waiver.build()));
    site.operator.tell(site.c.name, vouch.build());
    site.world.run(2 * A_WHILE_MILLIS);

    assertThat(Cluster.replicasOn(site.c)).allMatch(it -> Epoch.of(it.getFencingToken()) == 1);
    assertThat(Cluster.replicasOn(site.a)).noneMatch(it -> it.getLeader().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aLongStopOrPauseBesideADeadNodeNeedsNoVouch(int seed) {
    var site = new Site(seed, 3).founded().bid();
    site.c.stop(false);
    for (Machine machine : List.of(site.a, site.b)) {
      site.bid();
      machine.stop(true);
      site.world.run(6 * A_WHILE_MILLIS);
      machine.start();
      assertGoesOn(site, machine);

      SimProcess sleeper = Objects.requireNonNull(machine.running()).process();
      sleeper.pause();
      site.world.run(A_WHILE_MILLIS + 1000);
      sleeper.resume();
      assertGoesOn(site, machine);
    }
    site.assertNothingIsLost();
  }

  /** Each is killed as the last is started, so that one never hears it go. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void slowRestartsInTurnNeedNoVouch(int seed) {
    var site = new Site(seed, 3).founded().bid();
    Machine last = site.c;
    last.stop(true);
    site.world.run(2 * A_WHILE_MILLIS);
    for (Machine next : List.of(site.a, site.b, site.c, site.a)) {
      next.stop(true);
      last.start();
      assertGoesOn(site, last);
      site.bid();
      last = next;
    }
    site.assertNothingIsLost();
  }

  /** For all that C knows, A ran on with B and was then put back to where it says that it left. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFellowThatRestartedBehindACutExcusesNobody(boolean reachesTheThird) {
    var site = new Site(0, 3).founded().bid();
    List<String> far = reachesTheThird ? List.of(site.a.name) : List.of(site.a.name, site.b.name);
    List<String> near = List.of(site.c.name);
    var cuts = List.of(new SimNetwork.Cut(near, far), new SimNetwork.Cut(far, near));
    site.c.stop(true);
    cuts.forEach(site.cluster.network::cut);
    site.c.start();
    site.world.run(A_WHILE_MILLIS);
    site.a.stop(true);
    site.world.run(2 * A_WHILE_MILLIS);
    site.b.stop(true);
    cuts.forEach(site.cluster.network::mend);
    site.a.start();

    site.assertNothingIsProvenOn(site.a);
    site.assertNothingIsLost();
  }

  /** The replica of an abandoned shard is such a one, though the status does not show it. */
  @Test
  void aShardWhoseOtherMembersAreDeadCostsTheRestNoProof() {
    var site = new Site(0, 5).founded().founded();
    List<String> dead =
        Cluster.replicasOn(site.a).getLast().getVotersList().stream()
            .filter(name -> !name.equals(site.a.name))
            .toList();
    site.cluster.machines.stream()
        .filter(it -> dead.contains(it.name))
        .forEach(it -> it.stop(true));
    site.world.run(2000);
    site.a.stop(true);
    site.world.run(2 * A_WHILE_MILLIS);
    site.a.start();
    site.world.run(A_WHILE_MILLIS);

    assertThat(Cluster.replicasOn(site.a))
        .anyMatch(it -> it.getVotersList().stream().filter(dead::contains).count() == 1)
        .allMatch(it -> it.getProven() != it.getVotersList().containsAll(dead))
        .allMatch(it -> it.getProven() != it.getLeader().isEmpty());
    site.assertNothingIsLost();
  }

  @Test
  @Tag("known-limit")
  void aLongStopBehindACutBesideADeadNodeWaitsForTheThird() {
    var site = new Site(0, 3).founded().bid();
    site.c.stop(true);
    List<SimNetwork.Cut> cuts = Disaster.isolate(site.cluster, site.a);
    site.world.run(3000);
    site.a.stop(true);
    cuts.forEach(site.cluster.network::mend);
    site.world.run(2 * A_WHILE_MILLIS);
    site.a.start();

    site.assertNothingIsProvenOn(site.a);
    site.assertNothingIsLost();
  }

  /** A and B hold and hear just what they do above, but here going on would lose receipts. */
  @Test
  void aNodeThatRanOnBehindACutAndWasPutBackIsNotExcused() {
    var site = new Site(0, 3).founded().bid();
    List<SimNetwork.Cut> cuts = Disaster.isolate(site.cluster, site.b);
    site.world.run(3000);
    Machine.Snapshot left = site.a.snapshot();
    long ranAt = site.a.disk.ranAt();
    site.a.start();
    site.bid().bid();
    List.of(site.a, site.c).forEach(machine -> machine.stop(true));
    site.a.revertFilesTo(left);
    site.a.disk.setRanAt(ranAt);
    cuts.forEach(site.cluster.network::mend);
    site.a.start();
    site.world.run(A_WHILE_MILLIS);

    site.assertNothingIsLost();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatComesBackBehindACutWaitsForItsFellowsWord(boolean wasPaused) {
    var site = new Site(0, 3).founded().bid();
    site.c.stop(false);
    site.bid();
    SimProcess process = Objects.requireNonNull(site.a.running()).process();
    if (wasPaused) {
      process.pause();
    } else {
      site.a.stop(true);
    }
    site.world.run(2 * A_WHILE_MILLIS);
    List<SimNetwork.Cut> cuts = Disaster.isolate(site.cluster, site.a);
    if (wasPaused) {
      process.resume();
    } else {
      site.a.start();
    }
    site.world.run(2 * A_WHILE_MILLIS);
    cuts.forEach(site.cluster.network::mend);

    assertGoesOn(site, site.a);
    site.bid().assertNothingIsLost();
  }

  /** B's own absence keeps it from speaking for A's, however long A waits or often it restarts. */
  @Test
  void aWaitBehindACutExcusesNothing() {
    var site = new Site(0, 3).founded().bid();
    site.first().forEach(machine -> machine.stop(true));
    site.world.run(2 * A_WHILE_MILLIS);
    site.a.start();
    site.world.run(2 * A_WHILE_MILLIS);
    site.a.stop(true);
    List.of(site.a, site.b).forEach(Machine::start);

    site.assertNothingIsProvenOn(site.a);
    site.assertNothingIsLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aLoneSurvivorThatStillWaitsForItsFellowsCanBeVouchedFor(int seed) {
    var site = new Site(seed, 3).founded().bid();
    site.first().forEach(machine -> machine.stop(machine.equals(site.a)));
    site.world.run(2 * A_WHILE_MILLIS);
    site.a.start();
    site.world.run(2 * A_WHILE_MILLIS);
    site.b.disk.wipe();
    site.b.stopFounding();
    site.b.start();
    site.operator.vouch(List.of(site.b.name, site.c.name), () -> true);
    site.await(site.operator::hasVouched);

    assertGoesOn(site, site.a);
  }

  /** Its other shards may need it, so a node that reaches any ledger does not wait for long. */
  @Test
  @Tag("known-limit")
  void aNodeThatComesBackInReachOfTooFewFellowsWaitsForTheDead() {
    var site = new Site(0, 4).founded().founded();
    ReplicaStatus shard = Cluster.replicasOn(site.a).getLast();
    List<Machine> fellows =
        site.cluster.machines.stream()
            .filter(it -> !it.equals(site.a) && shard.getVotersList().contains(it.name))
            .toList();
    fellows.getFirst().stop(true);
    site.world.run(2000);
    site.a.stop(true);
    site.world.run(2 * A_WHILE_MILLIS);
    List<SimNetwork.Cut> cuts = Disaster.isolate(site.cluster, fellows.getLast());
    site.a.start();
    site.world.run(A_WHILE_MILLIS);
    cuts.forEach(site.cluster.network::mend);
    site.world.run(A_WHILE_MILLIS);

    assertThat(Cluster.replicasOn(site.a))
        .anyMatch(it -> it.getShard() == shard.getShard() && !it.getProven());
    site.assertNothingIsLost();
  }

  @Test
  void aSecondPauseDoesNotUseUpTheTimeForAnswers() {
    var site = new Site(0, 3).founded().bid();
    site.c.stop(false);
    SimProcess sleeper = Objects.requireNonNull(site.a.running()).process();
    for (int millis : List.of(A_WHILE_MILLIS + 1000, 4000)) {
      sleeper.pause();
      site.world.run(millis);
      List<SimNetwork.Cut> cuts = Disaster.isolate(site.cluster, site.a);
      sleeper.resume();
      site.world.run(30);
      cuts.forEach(site.cluster.network::mend);
    }

    assertGoesOn(site, site.a);
  }

  private static void assertGoesOn(Site site, Machine machine) {
    site.world.run(A_WHILE_MILLIS);
    assertThat(Cluster.replicasOn(machine))
        .isNotEmpty()
        .allMatch(it -> it.getProven() && !it.getLeader().isEmpty());
  }

  /** C may have been vouched for while both were away, so neither can speak for the other. */
  @Test
  void twoNodesWhoseLongPausesOverlapWaitForTheThird() {
    var site = new Site(0, 3).founded().bid();
    site.c.stop(true);
    SimProcess first = Objects.requireNonNull(site.a.running()).process();
    SimProcess second = Objects.requireNonNull(site.b.running()).process();
    for (Runnable step : List.<Runnable>of(first::pause, second::pause, second::resume)) {
      site.world.run(A_WHILE_MILLIS + 1000);
      step.run();
    }
    first.resume();

    List.of(site.a, site.b).forEach(site::assertNothingIsProvenOn);
    site.assertNothingIsLost();
  }

  @Test
  void aStepOfAWallClockStopsNoBareQuorum() {
    var site = new Site(0, 3).founded();
    site.c.stop(false);
    site.b.clockStep = -12_000;
    site.world.run(2000);
    site.b.clockStep = 0;
    site.world.run(2000);

    assertThat(Cluster.replicasOn(site.b)).isNotEmpty().allMatch(ReplicaStatus::getProven);
    site.bid();
  }

  @Test
  void aLongStopWithNoRebootWaitsForNoUnknownSeed() {
    var site = new Site(0, 3).founded().bid();
    site.first().forEach(machine -> machine.stop(true));
    site.world.run(2 * A_WHILE_MILLIS);
    site.first().forEach(machine -> machine.seeds = List.of(site.a.name, "never set up"));
    site.first().forEach(Machine::start);

    site.await(site.cluster::isWhole);
  }

  /** The sale comes first, since the directory places none while it hears no shard's owner. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8})
  void shardsResumeAfterALongStopOfTheOnlyNodeThatTheOthersReach(int seed) {
    stopTheOnlyNodeThatTheOthersReach(new Site(seed, 3).founded().withASale()).bid();
  }

  @Test
  void aNewSaleIsThenPlacedIfTheDirectoryHearsSomeShardsOwner() {
    assertThat(sitesAfterThatStop().filter(site -> !directoryHearsNoOwner(site)).limit(9))
        .hasSize(9)
        .allSatisfy(Site::bid);
  }

  @Test
  void otherwiseTheOwnersReportThroughTheNodeThatReachesBoth() {
    assertThat(sitesAfterThatStop().filter(AbsenceTest::directoryHearsNoOwner).limit(3))
        .hasSize(3)
        .allSatisfy(Site::bid);
  }

  private static Stream<Site> sitesAfterThatStop() {
    return IntStream.range(0, 200)
        .mapToObj(seed -> stopTheOnlyNodeThatTheOthersReach(new Site(seed, 3).founded()));
  }

  private static Site stopTheOnlyNodeThatTheOthersReach(Site site) {
    betweenAAndB(site).forEach(site.cluster.network::cut);
    site.c.stop(true);
    site.world.run(A_WHILE_MILLIS + 1000);
    site.c.start();
    site.awaitLeadersOn(site.c);
    return site;
  }

  private static List<SimNetwork.Cut> betweenAAndB(Site site) {
    return List.of(
        new SimNetwork.Cut(List.of(site.a.name), List.of(site.b.name)),
        new SimNetwork.Cut(List.of(site.b.name), List.of(site.a.name)));
  }

  /** Whether A leads the directory and B every other shard, or the other way round. */
  private static boolean directoryHearsNoOwner(Site site) {
    var leaders =
        Cluster.replicasOn(site.c).stream()
            .collect(
                partitioningBy(
                    it -> it.getShard() == 0, mapping(ReplicaStatus::getLeader, toSet())));
    return Set.copyOf(leaders.values()).equals(Set.of(Set.of(site.a.name), Set.of(site.b.name)));
  }

  @Test
  void twoNodesThatAreRestartedPromptlyGoOnWithoutTheThird() {
    var site = new Site(0, 3).founded().bid();
    site.c.stop(false);
    site.world.run(2 * A_WHILE_MILLIS);
    List.of(site.a, site.b).forEach(machine -> machine.stop(true));
    site.world.run(A_WHILE_MILLIS / 2);
    List.of(site.a, site.b).forEach(Machine::start);

    site.awaitLeadersOn(site.a);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aDiskWhoseCommitsAVouchGaveUpIsSetAside(int seed) {
    var site = new Site(seed, 3).founded();
    site.c.stop(true);
    for (int round = 0; round < 5; round++) {
      site.bid();
    }
    List.of(site.a, site.b).forEach(machine -> machine.stop(false));
    site.a.disk.wipe();
    site.a.stopFounding();
    List.of(site.a, site.c).forEach(Machine::start);
    site.operator.vouch(List.of(site.a.name, site.b.name), () -> true);
    site.awaitLeadersOn(site.c);

    site.b.start();

    assertThatThrownBy(() -> site.world.run(A_WHILE_MILLIS))
        .isInstanceOf(DamagedDiskException.class);
  }
}
