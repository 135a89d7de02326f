package gavel.simulator;

import static gavel.simulator.ArchivedSale.A_WHILE_MILLIS;
import static gavel.simulator.ArchivedSale.LOT;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.auction.Result;
import gavel.protocol.directory.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes come back after a power cut, and the archive tells their disks from old ones. */
class ArchivePowerCutTest {
  @Test
  void formerMembersOnOldDisksFormNoSecondGroup() {
    List<SimNetwork.Cut> cuts = new ArrayList<>();
    var sale =
        new ArchivedSale(
            8,
            6,
            it -> it.machines.subList(3, 6).forEach(m -> cuts.addAll(Disaster.isolate(it, m))));
    List<Machine> first = sale.machines.subList(0, 3);
    sale.bid();
    List<SimDisk.Image> images = first.stream().map(it -> it.disk.backUp()).toList();
    cuts.forEach(sale.cluster.network::mend);
    sale.world.run(A_WHILE_MILLIS);
    for (Machine machine : first) {
      sale.await(
          () -> {
            sale.operator.drain(machine.name, true);
            return Cluster.replicasOn(machine).isEmpty();
          });
    }
    sale.cutPower();
    for (int i = 0; i < first.size(); i++) {
      first.get(i).disk.restore(images.get(i));
      first.get(i).start();
    }
    sale.world.run(A_WHILE_MILLIS);

    assertThat(sale.replicas())
        .isNotEmpty()
        .noneMatch(ReplicaStatus::getProven)
        .allMatch(it -> it.getArchive().getTrouble().contains("lacks entries"));
  }

  @Test
  void afterAPowerCutAShardWaitsOnlyForItsOwnMembers() {
    var sale = new ArchivedSale(9, 5);
    sale.awaitArchived();
    List<String> members = sale.replicas().getFirst().getVotersList();
    int shard = sale.replicas().getFirst().getShard();
    sale.cutPower();
    for (Machine machine : sale.machines) {
      if (members.contains(machine.name)) {
        machine.seeds = List.of(members.getFirst(), "a seed that was never set up");
        machine.start();
      }
    }

    sale.await(
        () -> sale.replicas().stream().anyMatch(it -> it.getShard() == shard && it.getOwner()));
  }

  /** The next test's disks see just the same. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterAPowerCutThatTakesTheStoreTooBidsWaitForItOrForAnOperator(boolean storeReturns) {
    var sale = new ArchivedSale(10, 3);
    sale.awaitArchived();
    sale.store.health = SimStore.Health.DOWN;
    sale.restartAll();
    assertThat(sale.operator.waitingOf(sale.machines.getFirst().name))
        .contains("archive", "--no-old-disks");
    List<Result> answers = new ArrayList<>();
    sale.bid(answers::add);
    sale.world.run(A_WHILE_MILLIS);
    assertThat(answers).isEmpty();

    if (storeReturns) {
      sale.store.health = SimStore.Health.UP;
    } else {
      sale.vouchForDisks();
    }
    assertThat(sale.world.poll(() -> !answers.isEmpty(), 3000)).isTrue();
    assertThat(answers).singleElement().matches(Result::hasReceipt);
    assertThat(sale.bid()).isEqualTo(sale.view(LOT).getPrice());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldDisksFormNoGroupWhileTheStoreIsDown(boolean looksEmpty) {
    var sale = new ArchivedSale(10, 3);
    sale.awaitArchived();
    List<SimDisk.Image> images = sale.machines.stream().map(it -> it.disk.backUp()).toList();
    sale.settleOne();
    if (looksEmpty) {
      sale.store.objects.clear();
    } else {
      sale.store.health = SimStore.Health.DOWN;
    }
    sale.cutPower();
    sale.machines.forEach(it -> it.disk.restore(images.get(sale.machines.indexOf(it))));
    sale.machines.forEach(Machine::start);
    sale.world.run(3 * A_WHILE_MILLIS);

    assertThat(sale.replicas()).isNotEmpty().noneMatch(ReplicaStatus::getProven);
  }

  /**
   * The nodes start twice from the very same disks, with the store down. Going on is harmless the
   * first time and loses a receipt the second, so they may not go on unaided either time.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void goingOnAfterAPowerCutThatTakesTheStoreTooWouldLoseAReceipt(boolean goesOn) {
    var sale = new ArchivedSale(10, 3);
    sale.awaitArchived();
    sale.store.health = SimStore.Health.DOWN;
    sale.cutPower();
    List<SimDisk.Image> images = sale.machines.stream().map(it -> it.disk.backUp()).toList();
    Runnable startFromThoseDisks =
        () -> {
          sale.store.health = SimStore.Health.DOWN;
          sale.cutPower();
          sale.machines.forEach(it -> it.disk.restore(images.get(sale.machines.indexOf(it))));
          sale.restartAll();
          assertThat(sale.replicas()).isNotEmpty().noneMatch(ReplicaStatus::getProven);
        };
    startFromThoseDisks.run();
    sale.store.health = SimStore.Health.UP;
    long price = sale.bid();
    assertThat(sale.view(LOT).getPrice()).isEqualTo(price);
    sale.awaitArchived();

    startFromThoseDisks.run();

    if (goesOn) {
      sale.vouchForDisks();
      assertThat(sale.view(LOT).getPrice()).isLessThan(price);
    } else {
      sale.store.health = SimStore.Health.UP;
      sale.world.run(A_WHILE_MILLIS);
      assertThat(sale.replicas()).noneMatch(ReplicaStatus::getProven);
    }
  }

  @ParameterizedTest
  @CsvSource({"true,0", "true,1", "true,2", "false,0 1", "false,0 1 2"})
  void aPowerCutStopsNoBidIfItSparesMostNodesOrTheStore(boolean takesStore, String nodes) {
    var sale = new ArchivedSale(10, 3);
    sale.awaitArchived();
    sale.store.health = takesStore ? SimStore.Health.DOWN : SimStore.Health.UP;
    for (String node : nodes.split(" ", 0)) {
      sale.machines.get(Integer.parseInt(node)).stop(false);
    }
    sale.machines.forEach(Machine::start);

    assertThat(sale.bid()).isEqualTo(sale.view(LOT).getPrice());
  }

  /** These three find just what the next test's do, which is why those must wait. */
  @Test
  void aMemberThatNeverStoppedCannotSpeakForTheDisksOfTheOthers() {
    var sale = new ArchivedSale(10, 3);
    sale.awaitArchived();
    List<SimNetwork.Cut> cuts = Disaster.isolate(sale.cluster, sale.machines.getFirst());
    List<Machine> others = sale.machines.subList(1, 3);
    List<SimDisk.Image> images = others.stream().map(it -> it.disk.backUp()).toList();
    long price = sale.bid();
    sale.world.run(3000);
    sale.store.health = SimStore.Health.DOWN;
    others.forEach(machine -> machine.stop(false));
    others.forEach(it -> it.disk.restore(images.get(others.indexOf(it))));
    cuts.forEach(sale.cluster.network::mend);
    others.forEach(Machine::start);
    sale.world.run(A_WHILE_MILLIS);
    assertThat(sale.replicas()).isNotEmpty().noneMatch(ReplicaStatus::getOwner);

    sale.vouchForDisks();
    sale.world.run(A_WHILE_MILLIS);
    assertThat(sale.view(LOT).getPrice()).as("what going on costs").isLessThan(price);
  }

  @Test
  @Tag("known-limit")
  void twoRebootedNodesWaitForTheStoreThoughTheThirdNeverStopped() {
    var sale = new ArchivedSale(10, 3);
    sale.awaitArchived();
    sale.store.health = SimStore.Health.DOWN;
    sale.machines.subList(1, 3).forEach(machine -> machine.stop(false));
    sale.machines.forEach(Machine::start);
    sale.world.run(A_WHILE_MILLIS);

    assertThat(sale.replicas()).isNotEmpty().noneMatch(ReplicaStatus::getOwner);
  }

  @Test
  void aLongStopWithNoRebootNeedsNoStore() {
    var sale = new ArchivedSale(10, 3);
    sale.awaitArchived();
    sale.store.health = SimStore.Health.DOWN;
    sale.machines.forEach(machine -> machine.stop(true));
    sale.world.run(30_000);
    sale.machines.forEach(Machine::start);

    assertThat(sale.bid()).isEqualTo(sale.view(LOT).getPrice());
  }

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "false,true"})
  void oldDisksThatFormedAGroupNeverSettle(boolean laterOwners, boolean unreadable) {
    var sale = new ArchivedSale(17, 3);
    sale.awaitArchived();
    List<SimDisk.Image> images = sale.machines.stream().map(it -> it.disk.backUp()).toList();
    Set<String> older = Set.copyOf(sale.store.objects.keySet());
    if (laterOwners) {
      sale.restartAll();
    }
    sale.settleOne();
    sale.cutPower();
    sale.world.run(100);
    sale.store.health = SimStore.Health.DOWN;
    sale.store.objects.keySet().stream()
        .filter(it -> unreadable && !older.contains(it))
        .forEach(sale.store.damaged::add);
    for (int i = 0; i < images.size(); i++) {
      sale.machines.get(i).disk.restore(images.get(i));
      sale.machines.get(i).start();
    }
    sale.vouchForDisks();
    for (int i = 0; i < 100; i++) {
      sale.bid();
    }
    Lot closed = sale.closeOne();
    for (SimStore.Health health : List.of(SimStore.Health.DOWN, SimStore.Health.UP)) {
      sale.store.health = health;
      for (Machine machine : sale.machines) {
        machine.stop(true);
        machine.start();
        for (int i = 0; i < 2000; i++) {
          sale.bid(_ -> {});
          sale.world.run(3);
        }
      }
    }
    sale.world.run(A_WHILE_MILLIS);

    assertThat(sale.isBooked(closed)).isFalse();
    assertThat(sale.owners())
        .anyMatch(it -> it.getTrouble().contains(unreadable ? "cannot read" : "old disks"));
  }
}
