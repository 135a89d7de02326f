package gavel.simulator;

import static gavel.simulator.ArchivedSale.LOT;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.ledger.archive.ClusterLineage;
import gavel.ports.Deadlines;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.house.HouseChange;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store that fails over, and comes back as an older copy of itself. */
class ArchiveRollbackTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void currentDisksAreNotTakenForOldOnes(int ownersSince) {
    var sale = new ArchivedSale(1, 3);
    Set<String> copy = sale.archivedObjects();
    for (int i = 0; i < ownersSince; i++) {
      restartOwner(sale);
      sale.awaitArchived();
      sale.world.run(2000);
    }
    sale.store.health = SimStore.Health.DOWN;
    restartOwner(sale);
    sale.store.objects.keySet().retainAll(copy);
    sale.store.health = SimStore.Health.UP;
    sale.settleOne();

    ArchiveAudit.of(sale.store).requireCloses(sale.cluster.receiver.export());
  }

  @Test
  void aSealIsSeenThoughTheStoreHasFewerControlsThanItHad() throws IOException {
    var sale = new ArchivedSale(2, 3);
    Set<String> copy = sale.archivedObjects();
    var lineage = new ClusterLineage(sale.store);
    lineage.call(lineage.latest(""), sale.world.split());
    sale.world.run(15_000);
    sale.store.objects.keySet().retainAll(copy);
    sale.settleOne();
    Lot closed = sale.pendingClose();
    sale.claim(sale.machines, 0);
    sale.world.run(15_000);
    sale.cluster.receiver.health = Receiver.Health.UP;
    sale.world.run(60_000);

    assertThat(sale.isBooked(closed)).isFalse();
  }

  @Test
  void anIdleNodeSoonSeesThatTheStoreHasLostAPendingClose() {
    var sale = new ArchivedSale(3, 3);
    Set<String> copy = sale.archivedObjects();
    Lot closed = sale.pendingClose();
    sale.store.objects.keySet().retainAll(copy);
    sale.store.unwritable = name -> name.contains("/snapshots/");
    sale.world.run(Deadlines.ARCHIVE_WAIT);
    sale.cluster.receiver.health = Receiver.Health.UP;
    sale.world.run(10_000);

    assertThat(sale.isBooked(closed)).isFalse();
  }

  @Test
  void aPendingCloseThatTheStoreLostWaitsToBeArchivedAgain() {
    var sale = new ArchivedSale(3, 3);
    Set<String> copy = sale.archivedObjects();
    Lot closed = sale.pendingClose();
    sale.store.objects.keySet().retainAll(copy);
    sale.store.unwritable = name -> name.contains("/snapshots/");
    sale.bid();
    sale.world.run(45_000);
    sale.cluster.receiver.health = Receiver.Health.UP;
    sale.world.run(60_000);
    assertThat(sale.isBooked(closed)).isFalse();

    sale.store.unwritable = _ -> false;
    sale.await(() -> sale.isBooked(closed));
    ArchiveAudit.of(sale.store).requireCloses(sale.cluster.receiver.export());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTimeBeforeAMendedLossIsWholeAndOneWithinItIsAGap(boolean within) throws IOException {
    var sale = new ArchivedSale(4, 3);
    long early = sale.bid();
    sale.world.run(1000);
    long before = sale.world.time();
    sale.world.run(1000);
    long lastKept = sale.bid();
    Set<String> copy = sale.archivedObjects();
    sale.bid();
    sale.awaitArchived();
    long until = within ? sale.world.time() : before;
    sale.world.run(1000);
    sale.store.objects.keySet().retainAll(copy);
    sale.settleOne();
    sale.awaitArchived();
    sale.loseEveryDisk();

    assertThat(sale.holdings(until).gaps().stream().anyMatch(it -> it.contains("between")))
        .isEqualTo(within);
    sale.finish(sale.machines, sale.claim(sale.machines, until));
    assertThat(sale.view(LOT).getPrice()).isEqualTo(within ? lastKept : early);
  }

  @Test
  void aVouchStaysHeldIfTheBooksShowThatTheArchiveLags() {
    var sale = new ArchivedSale(5, 3);
    vouchWithALaggingStore(sale);

    assertThat(sale.replicas()).anyMatch(it -> it.getOwner() && it.getAwaitsBooks());
    assertThat(sale.owners()).anyMatch(it -> it.getTrouble().contains("--bookings"));
  }

  @Test
  void aVouchStaysHeldIfTheReceiverIsNotTheBundledOne() {
    var sale = new ArchivedSale(5, 3);
    sale.cluster.receiver.isBundled = false;
    vouchWithALaggingStore(sale);

    assertAwaitsTheOperator(sale);
  }

  @Test
  void aVouchStaysHeldIfAHouseHasItsOwnReceiver() {
    var sale = new ArchivedSale(5, 3);
    giveOwnReceiver(sale, sale.owner());
    vouchWithALaggingStore(sale);

    assertAwaitsTheOperator(sale);
  }

  @Test
  void soItDoesIfOnlyTheBooksKnowOfThatReceiver() {
    var sale = new ArchivedSale(5, 3);
    vouchWithALaggingStore(
        sale,
        () -> {
          sale.world.run(3000);
          giveOwnReceiver(sale, sale.machines.getLast());
          sale.settleOne();
          sale.cluster.receiver.forgetLatestBookings();
        });

    assertAwaitsTheOperator(sale);
  }

  private static void giveOwnReceiver(ArchivedSale sale, Machine via) {
    var change = HouseChange.newBuilder().setHouse(Messages.HOUSE).setBy("staff").setKey("k");
    change.getAccountsBuilder().setUrl("https://house.example").setSecret("s");
    sale.operator.ask(via.name, Ask.newBuilder().setChangeHouse(change), _ -> {});
    sale.world.run(3000);
  }

  private static void assertAwaitsTheOperator(ArchivedSale sale) {
    assertThat(sale.replicas())
        .filteredOn(it -> it.getOwner() && it.getShard() > 0)
        .hasSize(3)
        .allMatch(ReplicaStatus::getAwaitsBooks);
    assertThat(sale.owners()).anyMatch(it -> it.getTrouble().contains("--whole-archive"));
  }

  private static void vouchWithALaggingStore(ArchivedSale sale) {
    vouchWithALaggingStore(sale, sale::settleOne);
  }

  private static void vouchWithALaggingStore(ArchivedSale sale, Runnable unarchived) {
    Set<String> copy = sale.archivedObjects();
    Machine survivor = sale.machines.getFirst();
    List<SimNetwork.Cut> cuts = Disaster.isolate(sale.cluster, survivor);
    unarchived.run();
    List<Machine> lost = sale.machines.subList(1, 3);
    lost.forEach(machine -> machine.stop(false));
    sale.world.run(100);
    sale.store.objects.keySet().retainAll(copy);
    cuts.forEach(sale.cluster.network::mend);
    lost.forEach(machine -> machine.seeds = List.of(survivor.name));
    lost.forEach(sale::empty);
    sale.world.run(3000);
    sale.operator.vouch(lost.stream().map(it -> it.name).toList(), () -> true);
    sale.world.run(30_000);
  }

  @Test
  void aTimeBeforeARestoredClustersFirstSnapshotsIsAGap() throws IOException {
    var sale = new ArchivedSale(6, 3);
    sale.awaitArchived();
    sale.store.unwritable = name -> name.contains("/snapshots/");
    sale.loseEverythingAndRestore();
    sale.resume();
    sale.bid();
    long until = sale.world.time();
    sale.world.run(40_000);
    sale.bid();
    sale.world.run(40_000);
    sale.store.unwritable = _ -> false;
    sale.awaitArchived();

    assertThat(sale.holdings(until).gaps()).isNotEmpty();
  }

  private static void restartOwner(ArchivedSale sale) {
    Machine owner = sale.owner();
    owner.stop(true);
    owner.start();
    sale.bid();
    sale.world.run(3000);
  }
}
