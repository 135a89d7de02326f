package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Machines whose witness goes back with their disk. */
class RestoredMemoryTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aNodeThatRanElsewhereIsNotProvenByTheWitnessThatItLeftBehind(int seed) {
    var site = new Site(seed, 3).founded().bid();
    Machine.Snapshot left = site.a.snapshot();
    site.a.stop(false);
    site.a.start();
    site.await(site.cluster::isWhole);
    site.c.stop(true);
    site.bid();

    List.of(site.a, site.b).forEach(machine -> machine.stop(true));
    site.a.revertFilesTo(left);
    List.of(site.a, site.c).forEach(Machine::start);

    site.assertNothingIsProvenOn(site.a);
    site.assertNothingIsLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aNodeWhoseWitnessWentBackTooIsFoundOutByAnyPeerThatHeardItSince(int seed) {
    var site = new Site(seed, 3).founded().bid();
    Machine.Snapshot snapshot = site.a.snapshot();
    site.a.start();
    site.await(site.cluster::isWhole);
    site.bid();
    site.c.stop(true);
    site.bid();

    List.of(site.a, site.b).forEach(machine -> machine.stop(true));
    site.a.revertFilesTo(snapshot);
    List.of(site.a, site.c).forEach(Machine::start);

    site.assertNothingIsProvenOn(site.a);
    site.assertNothingIsLost();
  }

  /** As above, but the peer restarts before it has saved what it heard. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void itsClockShowsItToAPeerThatForgot(int seed) {
    var site = new Site(seed, 3).founded().bid();
    Machine.Snapshot snapshot = site.a.snapshot();
    site.c.disk.stall();
    site.world.run(3000);
    site.a.start();
    site.bid();
    site.cluster.machines.forEach(machine -> machine.stop(true));
    site.c.disk.unstall();
    site.a.revertTo(snapshot);
    List.of(site.a, site.c).forEach(Machine::start);

    site.assertNothingIsProvenOn(site.a);
    site.assertNothingIsLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void itsClockShowsItToAPeerThatWasCutOffAllAlong(int seed) {
    var site = new Site(seed, 3).founded().bid();
    revertBehindACut(site, site.a::revertTo);

    site.assertNothingIsProvenOn(site.a);
    site.assertNothingIsLost();
  }

  /** A running ledger that is put back finds just what one does whose machine was suspended. */
  @Test
  void aRunningNodeWhoseClockHasLostTimeFormsNoBareQuorum() {
    var site = new Site(0, 3).founded().bid();
    Objects.requireNonNull(site.a.running()).process().suspend(5000, () -> site.b.stop(true));

    site.assertNothingIsProvenOn(site.a);
    site.assertNothingIsLost();
  }

  @Test
  void aNodeThatWasLongAwayFormsNoQuorumWithOneThatWentBackUnawares() {
    var site = new Site(0, 3).founded().bid();
    site.c.stop(true);
    revertBehindACut(site, site.a::revertFilesTo);

    site.assertNothingIsProvenOn(site.c);
    site.assertNothingIsLost();
  }

  /** A and C then find just what they would if A had crashed and B had died. */
  @Test
  @Tag("known-limit")
  void aReturnThatNoClockShowsIsStillBelievedByAPeerThatWasCutOff() {
    var site = new Site(0, 3).founded().bid();
    revertBehindACut(site, site.a::revertFilesTo);

    assertThatThrownBy(() -> site.assertNothingIsProvenOn(site.a))
        .isInstanceOf(AssertionError.class);
  }

  /** A and B take bids that C does not hear of. Then B dies, and A goes back to before them. */
  private static void revertBehindACut(Site site, Consumer<Machine.Snapshot> revert) {
    List<SimNetwork.Cut> cuts = Disaster.isolate(site.cluster, site.c);
    Machine.Snapshot snapshot = site.a.snapshot();
    site.a.start();
    site.bid().bid();
    List.of(site.a, site.b).forEach(machine -> machine.stop(true));
    revert.accept(snapshot);
    cuts.forEach(site.cluster.network::mend);
    List.of(site.a, site.c).forEach(Machine::start);
  }
}
