package gavel.simulator;

import static gavel.simulator.Site.A_WHILE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.directory.Ask;
import gavel.protocol.directory.ReplicaStatus;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster's first node, on a disk that is empty or names no other. */
class SoleFounderTest {
  @Test
  void anInitOnItsEmptiedFolderWaitsForThePeersThatItNoted() {
    var site = new Site(0, 3).foundedByOne().grow().bid();
    site.a.notePeers();
    site.cutPower();
    site.a.disk.wipe();
    site.a.stopFounding();
    List<SimNetwork.Cut> cuts =
        List.of(
            new SimNetwork.Cut(
                site.cluster.gateways.stream().map(it -> it.process.name).toList(),
                List.of(site.a.name)));
    cuts.forEach(site.cluster.network::cut);
    site.a.start();
    Ask.Builder init = Ask.newBuilder();
    init.getInitBuilder().addFoundersBuilder().setName(site.a.name).setAddress(site.a.name);
    for (int second = 0; second < 10; second++) {
      site.operator.ask(site.a.name, init, _ -> {});
      site.world.run(1000);
    }

    assertThat(site.a.affiliation().getId()).isEmpty();
    cuts.forEach(site.cluster.network::mend);
    site.assertNothingIsLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anOldDiskOfASoleFounderWaitsThoughNothingNamesTheOthers(int seed) {
    var site = new Site(seed, 3).foundedByOne();
    SimDisk.Image alone = site.a.disk.backUp();
    site.grow().bid();

    site.cutPower();
    site.a.disk.restore(alone);
    site.a.start();

    site.assertNothingIsProvenOn(site.a);
    site.assertNothingIsLost();
  }

  /** Two disks are a minority of five, so both may be old. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void soDoTheOldDisksOfTheFirstTwoOfFive(int seed) {
    var site = new Site(seed, 5, 5).foundedByTwo();
    SimDisk.Image first = site.a.disk.backUp();
    SimDisk.Image second = site.b.disk.backUp();
    site.grow().bid();

    site.cutPower();
    site.a.disk.restore(first);
    site.b.disk.restore(second);
    List.of(site.a, site.b).forEach(Machine::start);

    List.of(site.a, site.b).forEach(site::assertNothingIsProvenOn);
    site.assertNothingIsLost();
  }

  @Test
  void theFirstTwoOfFiveThatAreAloneGoOnAfterAVouch() {
    var site = new Site(0, 5, 5).foundedByTwo();
    List.of(site.a, site.b).forEach(machine -> machine.stop(false));
    List.of(site.a, site.b).forEach(Machine::start);
    site.assertNothingIsProvenOn(site.a);
    assertThat(Objects.requireNonNull(site.a.running()).node().agent().status().getWaiting())
        .endsWith("run gavel vouch");

    site.operator.vouch(List.of(), () -> true);

    site.awaitLeadersOn(site.a);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aSoleFounderThatIsAloneGoesOnAfterAVouch(int seed) {
    var site = new Site(seed, 3).foundedByOne();
    site.a.stop(false);
    site.a.start();
    site.assertNothingIsProvenOn(site.a);

    site.operator.vouch(List.of(), () -> true);

    site.await(() -> Cluster.replicasOn(site.a).stream().allMatch(ReplicaStatus::getOwner));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aWipedFounderFoundsNothingWhileItsSeedsAreSilent(int seed) {
    var site = new Site(seed, 3).foundedByOne().grow().bid();

    site.cutPower();
    site.a.disk.wipe();
    site.a.seeds = site.b.seeds;
    site.a.start();

    site.assertNothingIsProvenOn(site.a);
    site.assertNothingIsLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aClusterFoundedAgainWithNoSeedsIsNotBelieved(int seed) {
    var site = new Site(seed, 3).foundedByOne().grow().bid();
    site.cutPower();
    site.a.disk.wipe();
    List<String> gateways = site.cluster.gateways.stream().map(it -> it.process.name).toList();
    var cut = new SimNetwork.Cut(gateways, List.of(site.a.name));
    site.cluster.network.cut(cut);
    for (int start = 0; start < 3; start++) {
      site.a.stop(true);
      site.a.start();
      site.world.run(4000);
    }
    site.cluster.network.mend(cut);
    site.world.run(A_WHILE_MILLIS);
    assertThat(site.cluster.gateways)
        .as("before the others return and have it held")
        .flatMap(gateway -> gateway.process.links)
        .noneMatch(link -> link.peer().equals(site.a.name));

    List.of(site.b, site.c).forEach(Machine::start);

    site.world.run(A_WHILE_MILLIS);
    assertThat(site.a.affiliation().getId())
        .isNotEmpty()
        .isNotEqualTo(site.b.affiliation().getId());
    assertThat(site.cluster.gateways)
        .flatMap(gateway -> gateway.process.links)
        .isNotEmpty()
        .noneMatch(link -> link.peer().equals(site.a.name));

    site.a.stop(false);
    site.a.disk.wipe();
    site.a.stopFounding();
    site.assertNothingIsLost();
  }
}
