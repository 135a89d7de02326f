package gavel.simulator;

import static gavel.simulator.ArchivedSale.LOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.ledger.archive.Holdings;
import gavel.ledger.archive.ShardLoader;
import gavel.ports.ObjectStore;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.ReplicaStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A running cluster and its archive. */
class ArchiveTest {
  private static final int A_WHILE_MILLIS = 15_000;

  @Test
  void whileTheStoreIsDownBidsAndClosesGoOnAndSettlementsWait() {
    var sale = new ArchivedSale(1, 3);
    sale.settleOne();
    sale.store.health = SimStore.Health.DOWN;
    // More than the log's memory holds, so only a snapshot can catch up.
    for (int i = 0; i < 5000; i++) {
      sale.bid(_ -> {});
      sale.world.run(2);
    }
    Lot closed = sale.closeOne();
    Machine first = sale.owner();
    first.stop(true);
    first.start();
    sale.world.run(A_WHILE_MILLIS);

    assertThat(sale.isBooked(closed)).isFalse();
    assertThat(sale.owners()).allMatch(it -> it.getTrouble().contains("store is down"));
    assertThat(sale.owners()).anyMatch(it -> it.getLagMs() > 10_000);

    sale.store.health = SimStore.Health.UP;
    sale.await(() -> sale.isBooked(closed));
    ArchiveAudit.of(sale.store).requireCloses(sale.cluster.receiver.export());
  }

  @ParameterizedTest
  @EnumSource(names = {"UP", "SLOW", "LOSING_REPLIES"})
  void eachCloseIsInTheArchiveAsItIsBooked(SimStore.Health health) {
    var sale = new ArchivedSale(2, 3);
    sale.store.health = health;
    sale.cluster.receiver.onBooking =
        _ -> ArchiveAudit.of(sale.store).requireCloses(sale.cluster.receiver.export());
    for (int i = 0; i < 4; i++) {
      sale.bid();
      sale.settleOne();
      Machine owner = sale.owner();
      owner.stop(true);
      owner.start();
    }
    sale.awaitArchived();

    assertThat(ArchiveAudit.of(sale.store).requireEqualTo(sale.machines)).isPositive();
  }

  @Test
  void aFirstArchiveBeginsOnceEveryLedgerHasItAndHoldsNothingUpUntilThen() {
    var sale = new ArchivedSale(19, 3, it -> it.machines.forEach(machine -> machine.store = null));
    for (Machine machine : sale.machines) {
      sale.settleOne();
      assertThat(sale.replicas()).noneMatch(ReplicaStatus::hasArchive);
      machine.stop(true);
      machine.store = sale.store;
      machine.start();
      sale.world.run(A_WHILE_MILLIS);
    }
    sale.awaitArchived();
  }

  @Test
  void aFirstArchiveDoesNotWaitForALedgerThatWasLostAndReplaced() {
    var sale = new ArchivedSale(20, 5, it -> it.machines.forEach(machine -> machine.store = null));
    sale.machines.getLast().stop(false);
    sale.world.run(120_000);
    for (Machine machine : sale.machines.subList(0, 4)) {
      machine.stop(true);
      machine.store = sale.store;
      machine.start();
      sale.world.run(A_WHILE_MILLIS);
    }

    assertThat(sale.owners()).isNotEmpty().allMatch(it -> it.getRestorable());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noOwnersOptionsGetRoundThePolicy(boolean hasAnotherStore) {
    var sale = new ArchivedSale(3, 3);
    sale.settleOne();
    for (Machine machine : sale.machines) {
      machine.stop(true);
      machine.store = hasAnotherStore ? new SimStore(sale.world) : null;
      machine.start();
    }
    Lot closed = sale.closeOne();
    sale.world.run(A_WHILE_MILLIS);

    assertThat(sale.isBooked(closed)).isFalse();
    assertThat(sale.owners()).allMatch(it -> it.getTrouble().contains("--archive"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anArchiveThatIsGivenUpIsBegunAgainOrDoneWithout(boolean again) {
    var sale = new ArchivedSale(4, 3);
    sale.settleOne();
    SimStore next = again ? new SimStore(sale.world) : null;
    for (Machine machine : sale.machines) {
      machine.stop(true);
      machine.store = next;
      machine.start();
    }
    Lot closed = sale.closeOne();
    var renew = Ask.newBuilder().setRenewArchive(Ask.Empty.getDefaultInstance());
    sale.operator.ask(sale.owner().name, renew, _ -> {});
    sale.await(() -> sale.isBooked(closed));

    if (next == null) {
      sale.await(() -> sale.replicas().stream().noneMatch(ReplicaStatus::hasArchive));
    } else {
      sale.awaitArchived();
      assertThat(ArchiveAudit.of(next).requireEqualTo(sale.machines)).isPositive();
    }
  }

  @Test
  void anOwnerThatCannotReadItsShardsSnapshotTakesAnother() {
    var sale = new ArchivedSale(12, 3);
    sale.awaitArchived();
    Set<String> underADroppedSecret = Set.copyOf(sale.store.objects.keySet());
    for (int round = 0; round < 2; round++) {
      sale.machines.forEach(machine -> machine.stop(true));
      sale.store.damaged.addAll(round == 0 ? Set.of() : underADroppedSecret);
      sale.machines.forEach(Machine::start);
      sale.settleOne();
      sale.awaitArchived();
    }

    assertThat(ArchiveAudit.of(sale.store).requireEqualTo(sale.machines)).isPositive();
  }

  @Test
  void aRestartOfAnIdleClusterTakesNoSnapshot() {
    var sale = new ArchivedSale(5, 3);
    sale.awaitArchived();
    sale.world.run(A_WHILE_MILLIS);
    List<String> before = snapshots(sale);
    sale.machines.forEach(machine -> machine.stop(false));
    sale.machines.forEach(Machine::start);
    sale.settleOne();
    sale.awaitArchived();

    assertThat(snapshots(sale)).isEqualTo(before);
  }

  private static List<String> snapshots(ArchivedSale sale) {
    return sale.store.objects.keySet().stream().filter(it -> it.contains("/snapshots/")).toList();
  }

  @Test
  void oldObjectsExpireAndEveryTimeSinceCanBeRestored() throws IOException {
    long keep = 20_000;
    var sale =
        new ArchivedSale(
            11, 3, it -> Objects.requireNonNull(it.machines.getFirst().store).keepMillis = keep);
    sale.bid();
    Set<String> early = Set.copyOf(sale.store.objects.keySet());
    for (int i = 0; i < 60; i++) {
      sale.bid();
      sale.world.run(1000);
      if (i % 20 == 0) {
        Machine owner = sale.owner();
        owner.stop(true);
        owner.start();
      }
    }

    assertThat(sale.store.objects.keySet())
        .filteredOn(early::contains)
        .isNotEmpty()
        .allMatch(it -> it.contains("/control/") || it.startsWith("clusters/"));
    for (long ago = 0; ago <= keep; ago += 1000) {
      long until = sale.world.time() - ago;
      Holdings holdings = sale.holdings(until);
      assertThat(holdings.sources()).hasSize(4);
      var loader = new ShardLoader(sale.store, new MemoryDatabase().workspace(1));
      long reached = 0;
      for (var source : holdings.sources().entrySet()) {
        reached = Math.max(reached, loader.load(source.getKey(), source.getValue()).stamp());
      }
      assertThat(reached).isBetween(until - 2000, until);
    }
  }

  @Test
  void anIdleNodeMakesARequestEveryFewSeconds() {
    var sale = new ArchivedSale(6, 3);
    sale.awaitArchived();
    sale.world.run(A_WHILE_MILLIS);
    long before = sale.store.requests;
    sale.world.run(60_000);

    assertThat(sale.store.requests - before).isBetween(1L, 3 * 40L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aVouchTakesWhatTheSurvivorLacksAndNeedsNoBookings(int seed) {
    var sale = new ArchivedSale(seed, 3);
    sale.awaitArchived();
    Machine survivor = sale.machines.get(seed % 3);
    List<SimNetwork.Cut> cuts = Disaster.isolate(sale.cluster, survivor);
    sale.world.run(3000);
    // In half of the runs, so much that the survivor needs a snapshot.
    for (int i = 0; i < (seed % 2) * 5000; i++) {
      sale.bid(_ -> {});
      sale.world.run(2);
    }
    sale.await(sale.clients::isIdle);
    long price = sale.bid();
    Lot settled = sale.settleOne();
    List<Machine> lost = sale.machines.stream().filter(it -> !it.equals(survivor)).toList();
    lost.forEach(machine -> machine.stop(false));
    cuts.forEach(sale.cluster.network::mend);
    lost.forEach(machine -> machine.seeds = List.of(survivor.name));
    lost.forEach(sale::empty);
    sale.world.run(3000);
    sale.operator.vouch(lost.stream().map(it -> it.name).toList(), () -> true);

    assertThat(sale.view(LOT).getPrice()).isEqualTo(price);
    assertThat(Messages.isClosed(sale.view(settled).getStatus())).isTrue();
    sale.resume();
    sale.settleOne();
    sale.awaitArchived();
    sale.cluster.requireEqualReplicas();
    ArchiveAudit.of(sale.store).requireCloses(sale.cluster.receiver.export());
  }

  @Test
  void ownersThatAVouchNamedAsLostSettleNothingAndStopOnceTheyReadTheArchive() {
    var sale = new ArchivedSale(7, 3);
    sale.awaitArchived();
    // The sale's own owner would refill the emptied nodes, and the sale would need no vouch.
    Machine survivor =
        sale.machines.stream()
            .filter(
                it ->
                    Cluster.replicasOn(it).stream()
                        .noneMatch(r -> r.getOwner() && r.getOpenLots() > 0))
            .toList()
            .getLast();
    List<Machine> lost = sale.machines.stream().filter(it -> it != survivor).toList();
    List<Machine.Snapshot> frozen = lost.stream().map(Machine::snapshot).toList();
    lost.forEach(machine -> machine.seeds = List.of(survivor.name));
    lost.forEach(sale::empty);
    sale.world.run(3000);
    sale.operator.vouch(
        lost.stream().map(it -> it.name).toList(), () -> survivor.running() != null);
    sale.resume();
    sale.machines.forEach(machine -> machine.stop(false));
    SimStore.Health usual = sale.store.health;
    sale.store.health = SimStore.Health.DOWN;
    for (int i = 0; i < lost.size(); i++) {
      lost.get(i).revertTo(frozen.get(i));
      lost.get(i).start();
    }
    sale.cluster.restartGateway(0, true);
    sale.cluster.restartGateway(1, true);
    Lot closed = sale.closeOne();
    sale.store.health = usual;
    sale.world.run(A_WHILE_MILLIS);

    assertThat(sale.isBooked(closed)).isFalse();
    assertThat(sale.replicas())
        .anyMatch(it -> !it.getProven())
        .noneMatch(it -> it.getOwner() && it.getOpenLots() + it.getUnsettledLots() > 0);
  }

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
    sale.machines.forEach(machine -> machine.stop(false));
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
    sale.machines.forEach(machine -> machine.stop(false));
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
    sale.machines.forEach(machine -> machine.stop(false));
    sale.machines.forEach(Machine::start);
    sale.world.run(A_WHILE_MILLIS);
    assertThat(sale.operator.waitingOf(sale.machines.getFirst().name))
        .contains("archive", "--no-old-disks");

    if (storeReturns) {
      sale.store.health = SimStore.Health.UP;
    } else {
      vouchForDisks(sale);
    }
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
    sale.machines.forEach(machine -> machine.stop(false));
    sale.machines.forEach(it -> it.disk.restore(images.get(sale.machines.indexOf(it))));
    sale.machines.forEach(Machine::start);
    sale.world.run(3 * A_WHILE_MILLIS);

    assertThat(sale.replicas()).isNotEmpty().noneMatch(ReplicaStatus::getProven);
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

  /** These three find just what the last test's do, which is why those must wait. */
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

    vouchForDisks(sale);
    sale.world.run(A_WHILE_MILLIS);
    assertThat(sale.view(LOT).getPrice()).as("what going on costs").isLessThan(price);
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

  private static void vouchForDisks(ArchivedSale sale) {
    Ask.Builder word = Ask.newBuilder().setNoOldDisks(Ask.Empty.getDefaultInstance());
    sale.machines.forEach(machine -> sale.operator.ask(machine.name, word, _ -> {}));
  }

  @Test
  void noListingGrowsWithTheArchive() throws IOException {
    var sale =
        new ArchivedSale(
            13, 3, it -> Objects.requireNonNull(it.machines.getFirst().store).keepMillis = 20_000);
    String log = sale.machines.getFirst().affiliation().getId() + "/log/";
    long future = sale.world.time() + 1_000_000;
    for (int i = 0; i < 250_000; i++) {
      long time = i < 125_000 ? 1 : future;
      sale.store.objects.put(log + "%016x/%016x-%016x-0-0".formatted(1, i, time), ByteString.EMPTY);
    }
    sale.store.objects.put(log + "%016x/0-1-0-0".formatted(2), ByteString.EMPTY);
    sale.world.run(3000);
    sale.holdings(0);

    assertThat(sale.store.objects.keySet().stream().filter(it -> it.endsWith("-0-0")).count())
        .isEqualTo(125_000);
    assertThat(sale.store.longestListing).isEqualTo(ObjectStore.PAGE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStoreThatLostItsNewestObjectsIsMendedBeforeMoreIsSettled(boolean restart) {
    var sale = new ArchivedSale(14, 3);
    sale.awaitArchived();
    Set<String> replicated = Set.copyOf(sale.store.objects.keySet());
    sale.settleOne();
    sale.world.run(3000);
    List<Machine> restarted = restart ? sale.machines : List.of();
    restarted.forEach(machine -> machine.stop(false));
    sale.world.run(100);
    sale.store.objects.keySet().retainAll(replicated);
    restarted.forEach(Machine::start);
    sale.settleOne();

    ArchiveAudit.of(sale.store).requireCloses(sale.cluster.receiver.export());
  }

  @ParameterizedTest
  @ValueSource(strings = {"/log/", "/runs/"})
  void aStoreThatListsButTakesNoWritesIsInTroubleThroughout(String kind) {
    var sale = new ArchivedSale(15, 3);
    sale.awaitArchived();
    sale.store.unwritable = name -> name.contains(kind);
    restartAll(sale);
    sale.closeOne();
    sale.world.run(A_WHILE_MILLIS);
    for (int i = 0; i < 200; i++) {
      sale.world.run(7);
      assertThat(sale.owners()).isNotEmpty().allMatch(it -> it.getTrouble().contains("full"));
    }
  }

  @Test
  void theLagOutlastsARestart() {
    var sale = new ArchivedSale(16, 3);
    sale.awaitArchived();
    sale.store.health = SimStore.Health.DOWN;
    sale.bid();
    sale.world.run(60_000);
    restartAll(sale);
    vouchForDisks(sale);
    sale.world.run(A_WHILE_MILLIS);

    assertThat(sale.owners()).anyMatch(it -> it.getLagMs() > 75_000);
  }

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "false,true"})
  void oldDisksThatFormedAGroupNeverSettle(boolean laterOwners, boolean unreadable) {
    var sale = new ArchivedSale(17, 3);
    sale.awaitArchived();
    List<SimDisk.Image> images = sale.machines.stream().map(it -> it.disk.backUp()).toList();
    Set<String> older = Set.copyOf(sale.store.objects.keySet());
    if (laterOwners) {
      restartAll(sale);
    }
    sale.settleOne();
    sale.machines.forEach(machine -> machine.stop(false));
    sale.world.run(100);
    sale.store.health = SimStore.Health.DOWN;
    sale.store.objects.keySet().stream()
        .filter(it -> unreadable && !older.contains(it))
        .forEach(sale.store.damaged::add);
    for (int i = 0; i < images.size(); i++) {
      sale.machines.get(i).disk.restore(images.get(i));
      sale.machines.get(i).start();
    }
    vouchForDisks(sale);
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

  @Test
  void ownersThatCannotReadTheArchiveSettleOnlyOnceItIsRenewed() {
    var sale = new ArchivedSale(18, 3);
    sale.awaitArchived();
    sale.store.damaged.addAll(sale.store.objects.keySet());
    restartAll(sale);
    Lot closed = sale.closeOne();
    sale.world.run(A_WHILE_MILLIS);

    assertThat(sale.isBooked(closed)).isFalse();
    assertThat(sale.owners()).allMatch(it -> it.getTrouble().contains("same 'archive' secrets"));

    var renew = Ask.newBuilder().setRenewArchive(Ask.Empty.getDefaultInstance());
    sale.operator.ask(sale.owner().name, renew, _ -> {});
    sale.await(() -> sale.isBooked(closed));
  }

  private static void restartAll(ArchivedSale sale) {
    sale.machines.forEach(machine -> machine.stop(false));
    sale.machines.forEach(Machine::start);
    sale.world.run(A_WHILE_MILLIS);
  }
}
