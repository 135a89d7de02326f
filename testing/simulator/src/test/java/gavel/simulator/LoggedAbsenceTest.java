package gavel.simulator;

import static gavel.simulator.ArchivedSale.A_WHILE_MILLIS;
import static gavel.simulator.ArchivedSale.LOT;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.Epoch;
import gavel.protocol.auction.Result;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Reconcile;
import gavel.protocol.directory.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** C is the node that goes first. A and B then log that it is absent. */
class LoggedAbsenceTest {
  private static final int SOON_MILLIS = 10_000;

  enum Disk {
    CURRENT,
    OLD,
    EMPTY
  }

  private static final class Trio {
    final ArchivedSale sale;
    final Machine a;
    final Machine b;
    final Machine c;
    final SimDisk.Image oldA;
    long price;

    Trio(int seed, Consumer<Cluster> beforeTheStart) {
      sale = new ArchivedSale(seed, 3, beforeTheStart);
      a = sale.machines.get(seed % 3);
      b = sale.machines.get((seed + 1) % 3);
      c = sale.machines.get((seed + 2) % 3);
      sale.machines.forEach(Machine::stopFounding);
      oldA = a.disk.backUp();
      price = sale.bid();
    }

    Trio(int seed) {
      this(seed, _ -> {});
    }

    Trio withCDead() {
      c.stop(false);
      run(SOON_MILLIS);
      price = sale.bid();
      return this;
    }

    void run(long millis) {
      sale.world.run(millis);
    }

    /** Returns the cure. */
    Runnable cutOff(Machine machine) {
      List<SimNetwork.Cut> cuts = Disaster.isolate(sale.cluster, machine);
      return () -> cuts.forEach(sale.cluster.network::mend);
    }

    void startAOn(Disk disk) {
      switch (disk) {
        case OLD -> a.disk.restore(oldA);
        case EMPTY -> a.disk.wipe();
        case CURRENT -> {}
      }
      a.start();
    }

    void shutDownA() {
      a.shutDown(sale.operator, () -> {});
      sale.await(() -> a.running() == null);
    }

    /** With the last receipt's price, and no pause. */
    void assertGoesOnSoon() {
      long began = sale.world.time();
      assertThat(sale.view(LOT).getPrice()).isEqualTo(price);
      price = sale.bid();
      assertThat(sale.world.time() - began).isLessThan(SOON_MILLIS);
    }

    void assertWaits() {
      run(A_WHILE_MILLIS);
      assertThat(sale.replicas()).isNotEmpty().noneMatch(ReplicaStatus::getOwner);
    }

    /** The status advises a vouch for those whom the replicas await. */
    void assertWaitsUntilAVouchFor(Machine lost) {
      assertWaits();
      assertThat(sale.replicas().stream().flatMap(it -> it.getAwaitedList().stream()).distinct())
          .containsExactly(lost.name);
      vouchWithout(lost);
      run(SOON_MILLIS);
      assertThat(sale.replicas()).allMatch(it -> it.getProven() && !it.getLeader().isEmpty());
    }

    void vouchWithout(Machine... lost) {
      sale.operator.vouch(List.of(lost).stream().map(it -> it.name).toList(), () -> true);
    }

    void assertIsPaused() {
      List<Result> answers = new ArrayList<>();
      sale.bid(answers::add);
      sale.await(() -> !answers.isEmpty());
      assertThat(answers.getFirst().toString()).containsIgnoringCase("paused");
    }
  }

  private static void removeArchive(Cluster cluster) {
    cluster.machines.forEach(machine -> machine.store = null);
  }

  /** After 8 s, the fellow has written its release. */
  @ParameterizedTest
  @CsvSource({"0,CURRENT,0", "1,OLD,8000", "2,EMPTY,3000"})
  void aNodeCrashesBesideADeadOneAndThenItsFellow(int seed, Disk disk, int downMillis) {
    var trio = new Trio(seed).withCDead();
    trio.a.stop(false);
    trio.run(downMillis);
    trio.startAOn(disk);
    trio.assertGoesOnSoon();

    trio.run(2000);
    trio.b.stop(false);
    trio.b.start();
    trio.assertGoesOnSoon();
  }

  @ParameterizedTest
  @CsvSource({"0,CURRENT,0", "1,OLD,6000", "2,EMPTY,12000"})
  void withNoArchiveANodeShutsDownBesideADeadOne(int seed, Disk disk, int downMillis) {
    var trio = new Trio(seed, LoggedAbsenceTest::removeArchive).withCDead();
    trio.shutDownA();
    trio.run(downMillis);
    trio.startAOn(disk);
    trio.assertGoesOnSoon();

    trio.run(2000);
    trio.b.stop(false);
    trio.c.start();
    trio.b.start();
    trio.assertGoesOnSoon();
  }

  @Test
  void aNodeThatDoesNotShutDownAfterAllIsNeverBound() {
    var trio = new Trio(0, LoggedAbsenceTest::removeArchive);
    Runnable back = trio.cutOff(trio.c);
    trio.sale.operator.leave(trio.a.name, () -> {});
    trio.run(SOON_MILLIS);

    trio.b.stop(false);
    back.run();
    trio.assertGoesOnSoon();
  }

  @Test
  void theStoreIsLostTwoSecondsAfterTheFellow() {
    var trio = new Trio(0);
    Runnable back = trio.cutOff(trio.c);
    trio.run(SOON_MILLIS);
    trio.b.stop(false);
    trio.run(2000);
    trio.sale.store.health = SimStore.Health.DOWN;
    back.run();
    trio.assertGoesOnSoon();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aLeaverIsFreeTheMomentThatItIsProven(int seed) {
    var trio = new Trio(seed, LoggedAbsenceTest::removeArchive);
    Runnable back = trio.cutOff(trio.c);
    trio.shutDownA();
    trio.a.start();
    trio.run(100);
    for (int i = 0; !Cluster.replicasOn(trio.a).stream().allMatch(ReplicaStatus::getProven); i++) {
      assertThat(i).isLessThan(SOON_MILLIS);
      trio.run(1);
    }

    trio.b.stop(false);
    back.run();
    trio.assertGoesOnSoon();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 7000})
  void bothSurvivorsPause(int laterMillis) {
    var trio = new Trio(1).withCDead();
    List<SimProcess> both = Faults.processes(List.of(trio.a, trio.b));
    both.forEach(SimProcess::pause);
    trio.run(11_000);
    both.getFirst().resume();
    trio.run(laterMillis);
    both.getLast().resume();

    trio.assertGoesOnSoon();
  }

  @ParameterizedTest
  @ValueSource(strings = {"never", "before", "after"})
  void theAbsentNodeTakesADeadOnesPlaceWhenTheStoreFails(String when) {
    var trio = new Trio(2);
    Runnable back = trio.cutOff(trio.c);
    trio.run(SOON_MILLIS);
    trio.sale.store.health = when.equals("before") ? SimStore.Health.DOWN : SimStore.Health.UP;
    trio.run(3000);
    trio.b.stop(false);
    if (when.equals("after")) {
      trio.run(SOON_MILLIS);
      trio.sale.store.health = SimStore.Health.DOWN;
    }
    back.run();

    trio.assertGoesOnSoon();
  }

  @Test
  void aStoreThatFailsWithTheFellowIsWaitedFor() {
    var trio = new Trio(0);
    Runnable back = trio.cutOff(trio.c);
    trio.run(SOON_MILLIS);
    trio.b.stop(false);
    trio.sale.store.health = SimStore.Health.DOWN;
    back.run();

    trio.assertWaits();
    assertThat(Cluster.replicasOn(trio.a))
        .allMatch(it -> it.getAwaitedList().equals(List.of(trio.b.name)))
        .allMatch(it -> it.getArchive().getTrouble().contains("store fails"));
    trio.sale.store.health = SimStore.Health.UP;
    trio.assertGoesOnSoon();
  }

  @Test
  void aReleaseThatTheStoreLosesIsWrittenAgain() {
    var trio = new Trio(0).withCDead();
    trio.b.stop(false);
    trio.run(SOON_MILLIS);
    assertThat(trio.sale.store.objects.keySet().removeIf(it -> it.contains("/release-"))).isTrue();

    trio.run(SOON_MILLIS);

    assertThat(trio.sale.store.objects.keySet()).anyMatch(it -> it.contains("/release-"));
  }

  /** B's own release is lost with A's, so B knows that the store's silence proves nothing. */
  @Test
  void aStoreThatASurvivorKnowsToHaveForgottenProvesNoOldDisk() {
    Trio trio = withAReceiptThatOnlyCHas(SOON_MILLIS);
    trio.assertWaits();
    trio.c.start();
    trio.assertGoesOnSoon();
  }

  /** A reboots before B has looked at the store again. */
  @Test
  @Tag("known-limit")
  void oneThatNobodyKnowsToHaveForgottenStillDoes() {
    Trio trio = withAReceiptThatOnlyCHas(0);
    assertThat(trio.sale.view(LOT).getPrice()).isLessThan(trio.price);
  }

  /** A and C commit without B. The store then forgets, and a while later A has an old disk. */
  private static Trio withAReceiptThatOnlyCHas(int laterMillis) {
    var trio = new Trio(0);
    Runnable cBack = trio.cutOff(trio.c);
    trio.run(SOON_MILLIS);
    SimDisk.Image bound = trio.a.disk.backUp();
    Set<String> before = Set.copyOf(trio.sale.store.objects.keySet());
    Runnable bBack = trio.cutOff(trio.b);
    cBack.run();
    trio.assertGoesOnSoon();
    trio.a.stop(false);
    trio.c.stop(true);
    trio.run(100);
    trio.sale.store.objects.keySet().retainAll(before);
    trio.run(laterMillis);
    trio.a.disk.restore(bound);
    trio.a.start();
    bBack.run();
    return trio;
  }

  /** The release is in the store, and nowhere else once the process has died. */
  @Test
  void aReleaseThatACrashCutShortIsFinishedAndSoRenewed() {
    var trio = new Trio(0).withCDead();
    trio.sale.store.unwritable =
        name -> {
          if (name.contains("/release-")) {
            trio.sale.world.after(0, () -> trio.a.stop(true));
          }
          return false;
        };
    trio.b.stop(true);
    trio.sale.await(() -> trio.a.running() == null);
    trio.sale.store.unwritable = _ -> false;
    assertThat(trio.sale.store.objects.keySet()).anyMatch(it -> it.contains("/release-"));
    List.of(trio.a, trio.b).forEach(Machine::start);
    trio.run(SOON_MILLIS);

    trio.a.stop(false);
    trio.a.start();

    trio.assertGoesOnSoon();
  }

  /** B may have gone on with C after its release, and have come back on an older disk. */
  @Test
  @Tag("known-limit")
  void twoCrashesSecondsApartWaitForTheAbsentOne() {
    var trio = new Trio(0).withCDead();
    trio.a.stop(false);
    trio.run(3000);
    trio.b.stop(false);
    List.of(trio.a, trio.b).forEach(Machine::start);

    trio.assertWaitsUntilAVouchFor(trio.c);
  }

  /** B may only be cut off, and may yet count what C has forgotten. */
  @Test
  @Tag("known-limit")
  void anAbsentNodeThatHasRebootedWaitsForOneThatDiedMeanwhile() {
    var trio = new Trio(0).withCDead();
    trio.b.stop(false);
    trio.c.start();

    trio.assertWaitsUntilAVouchFor(trio.b);
  }

  /** B would take A's next start, on any disk, for the reboot that A announced. */
  @Test
  @Tag("known-limit")
  void aLeaverThatRestartsWithNoRebootWaitsForItsFellow() {
    var trio = new Trio(0, LoggedAbsenceTest::removeArchive);
    Runnable back = trio.cutOff(trio.c);
    trio.run(2000);
    Machine.Running leaver = Objects.requireNonNull(trio.a.running());
    trio.sale.operator.leave(trio.a.name, () -> {});
    trio.run(100);
    leaver
        .process()
        .execute(
            () -> leaver.node().handOver(() -> trio.sale.world.after(0, () -> trio.a.stop(true))));
    trio.sale.await(() -> trio.a.running() == null);
    trio.b.stop(false);
    back.run();
    trio.a.start();

    trio.assertWaitsUntilAVouchFor(trio.b);
  }

  @Test
  @Tag("known-limit")
  void aVouchThatWasCutShortKeepsLaterAbsencesFromServing() {
    var trio = new Trio(0);
    trio.sale.cutPower();
    List.of(trio.a, trio.b).forEach(Machine::start);
    trio.run(3000);
    trio.sale.store.unwritable =
        name -> {
          if (name.contains("/unbound-")) {
            trio.sale.world.after(0, trio.sale::cutPower);
          }
          return false;
        };
    trio.sale.operator.vouch(List.of(trio.c.name), () -> trio.a.running() != null);
    trio.sale.await(() -> trio.a.running() == null);
    trio.sale.store.unwritable = _ -> false;
    trio.run(A_WHILE_MILLIS);
    trio.sale.machines.forEach(Machine::start);
    trio.assertGoesOnSoon();

    trio.withCDead();
    trio.a.stop(false);
    trio.a.start();
    trio.run(A_WHILE_MILLIS);

    assertThat(Cluster.replicasOn(trio.a))
        .anyMatch(it -> it.getArchive().getTrouble().contains("a vouch has gone on"));
  }

  @Test
  void aVouchDoesWithoutThatStore() {
    var trio = new Trio(1);
    Runnable back = trio.cutOff(trio.c);
    trio.run(SOON_MILLIS);
    trio.b.stop(false);
    trio.sale.store.health = SimStore.Health.DOWN;
    back.run();
    trio.run(3000);

    trio.sale.operator.withoutArchive = true;
    trio.vouchWithout(trio.b);
    trio.run(SOON_MILLIS);

    assertThat(trio.sale.replicas()).allMatch(it -> it.getProven() && !it.getLeader().isEmpty());
    assertThat(trio.sale.replicas())
        .filteredOn(it -> it.getOpenLots() > 0)
        .singleElement()
        .matches(ReplicaStatus::getAwaitsBooks);

    Machine owner = trio.sale.owner();
    for (ReplicaStatus shard : Cluster.replicasOn(owner)) {
      if (shard.getOpenLots() > 0) {
        long epoch = Epoch.of(shard.getFencingToken());
        var books = Reconcile.newBuilder().setShard(shard.getShard()).setEpoch(epoch);
        Answer answer =
            trio.sale.answer(
                done ->
                    trio.sale.operator.ask(owner.name, Ask.newBuilder().setReconcile(books), done));
        assertThat(answer.getStatus()).as("%s", answer).isEqualTo(Answer.Status.OK);
      }
    }
    assertThat(trio.sale.view(LOT).getPrice()).isEqualTo(trio.price);
    trio.assertIsPaused();
  }

  /** The bid is only on C, since the archive takes nothing but releases and claims. */
  @Test
  void aNodeThatWentOnWithTheAbsentOneIsNotProvenOnAnOldDisk() {
    var trio = new Trio(0);
    Runnable cBack = trio.cutOff(trio.c);
    trio.run(SOON_MILLIS);
    SimDisk.Image bound = trio.a.disk.backUp();
    Runnable bBack = trio.cutOff(trio.b);
    trio.sale.store.unwritable = name -> !name.contains("/absences/");
    cBack.run();
    trio.assertGoesOnSoon();

    cBack = trio.cutOff(trio.c);
    trio.a.stop(false);
    trio.a.disk.restore(bound);
    trio.a.start();
    bBack.run();

    trio.assertWaits();
    cBack.run();
    trio.assertGoesOnSoon();
  }

  /** C never hears of A's second generation, so only the store can tell the first. */
  @Test
  void anEarlierGenerationDoesNotGoOnWithTheAbsentOne() {
    var trio = new Trio(0);
    Runnable cBack = trio.cutOff(trio.c);
    trio.run(SOON_MILLIS);
    trio.sale.store.unwritable = name -> !name.contains("/absences/");
    Machine.Snapshot first = trio.a.snapshot();
    long leftAt = trio.sale.world.nanos();
    trio.sale.empty(trio.a);
    trio.assertGoesOnSoon();

    Runnable bBack = trio.cutOff(trio.b);
    // That machine's clock has run on, or C would see that it went back.
    long nanos = first.nanos() + trio.sale.world.nanos() - leftAt;
    trio.a.revertTo(new Machine.Snapshot(first.disk(), first.witness(), nanos));
    trio.a.start();
    cBack.run();

    trio.assertWaits();
    bBack.run();
    trio.assertGoesOnSoon();
  }

  /** The store takes no fence, no release, and nothing of the new history. */
  @Test
  void nodesThatAVouchGaveUpDoNotProveEachOther() {
    var trio = new Trio(0);
    Runnable cBack = trio.cutOff(trio.c);
    trio.run(SOON_MILLIS);
    trio.sale.store.unwritable = name -> !name.contains("/claim-") && !name.contains("/unbound-");
    List<Machine> lost = List.of(trio.a, trio.b);
    List<Machine.Snapshot> frozen = lost.stream().map(Machine::snapshot).toList();
    lost.forEach(machine -> machine.seeds = List.of(trio.c.name));
    lost.forEach(trio.sale::empty);
    cBack.run();
    trio.run(3000);
    trio.sale.operator.vouch(List.of(trio.a.name, trio.b.name), () -> trio.c.running() != null);
    trio.sale.await(() -> trio.sale.cluster.unrest() == null);

    trio.sale.cutPower();
    for (int i = 0; i < lost.size(); i++) {
      lost.get(i).disk.restore(frozen.get(i).disk());
      lost.get(i).start();
    }

    trio.assertWaits();
  }

  @Test
  void aClusterInFormat5LogsNoAbsence() {
    var trio = new Trio(0, cluster -> cluster.machines.getFirst().format = 5);
    trio.withCDead();

    assertThat(trio.sale.replicas()).allMatch(it -> it.getAbsentCount() == 0);
    trio.b.stop(false);
    trio.b.start();
    trio.assertWaits();
  }

  @Test
  void aZoneIsRebuiltThroughAReboot() {
    var sale =
        new ArchivedSale(
            0,
            6,
            cluster ->
                cluster.machines.forEach(it -> it.zone = "z" + cluster.machines.indexOf(it) % 3));
    sale.machines.forEach(Machine::stopFounding);
    sale.world.allow(8);
    sale.world.run(A_WHILE_MILLIS);
    List<String> lost = List.of(sale.machines.get(2).name, sale.machines.get(5).name);
    sale.machines.stream().filter(it -> lost.contains(it.name)).forEach(it -> it.stop(false));
    sale.world.run(SOON_MILLIS);
    Machine owner = sale.owner();
    owner.stop(false);
    owner.start();
    sale.bid();

    sale.world.run(50_000);
    sale.await(
        () ->
            sale.replicas().stream()
                .allMatch(it -> it.getVotersList().stream().noneMatch(lost::contains)));
    assertThat(sale.replicas()).allMatch(it -> it.getVotersCount() == 3);
    sale.bid();
  }

  @Test
  void afterAPowerCutAVouchKeepsWhatTheSurvivorsHaveAndPauses() {
    var trio = new Trio(0);
    trio.sale.cutPower();
    trio.startAOn(Disk.CURRENT);
    trio.b.start();
    trio.assertWaits();

    trio.vouchWithout(trio.c);

    trio.assertIsPaused();
    trio.run(SOON_MILLIS);
    trio.sale.resume();
    assertThat(trio.sale.view(LOT).getPrice()).isEqualTo(trio.price);
    trio.sale.settleOne();
  }

  /** The survivors and the archive are then just as if nothing had been lost. */
  @Test
  void aVouchPausesIfASurvivorIsACopyFromTheArchivesLastMoment() {
    var trio = new Trio(0);
    trio.sale.awaitArchived();
    trio.sale.store.health = SimStore.Health.DOWN;
    trio.b.stop(false);
    SimDisk.Image copy = trio.a.disk.backUp();
    trio.sale.bid();
    trio.sale.cutPower();
    trio.run(1000);
    trio.sale.store.health = SimStore.Health.UP;
    trio.a.disk.restore(copy);
    trio.a.start();
    trio.b.start();
    trio.run(5000);

    trio.vouchWithout(trio.c);

    assertThat(trio.sale.view(LOT).getPrice()).as("the last receipt is gone").isEqualTo(trio.price);
    trio.assertIsPaused();
  }

  @Test
  void aVouchPausesIfASurvivorIsOld() {
    var trio = new Trio(0);
    trio.sale.awaitArchived();
    trio.sale.cutPower();
    trio.startAOn(Disk.OLD);
    trio.b.start();
    trio.run(5000);

    trio.vouchWithout(trio.c);

    trio.assertIsPaused();
  }

  @Test
  void aVouchPausesIfTheArchiveWasNotKeepingUp() {
    var trio = new Trio(0);
    trio.sale.store.health = SimStore.Health.DOWN;
    trio.run(A_WHILE_MILLIS);
    trio.sale.cutPower();
    trio.sale.store.health = SimStore.Health.UP;
    trio.startAOn(Disk.CURRENT);
    trio.b.start();
    trio.run(5000);

    trio.vouchWithout(trio.c);

    trio.assertIsPaused();
  }
}
