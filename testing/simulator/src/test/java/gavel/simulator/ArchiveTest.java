package gavel.simulator;

import static gavel.simulator.ArchivedSale.A_WHILE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Settlements wait for the archive, whatever the store does, and the status says so. */
class ArchiveTest {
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
  void anOwnerThatCannotReadItsShardsSnapshotTakesAnother() {
    var sale = new ArchivedSale(12, 3);
    Set<String> underADroppedSecret = sale.archivedObjects();
    for (int round = 0; round < 2; round++) {
      sale.machines.forEach(machine -> machine.stop(true));
      sale.store.damaged.addAll(round == 0 ? Set.of() : underADroppedSecret);
      sale.machines.forEach(Machine::start);
      sale.settleOne();
      sale.awaitArchived();
    }

    assertThat(ArchiveAudit.of(sale.store).requireEqualTo(sale.machines)).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStoreThatLostItsNewestObjectsIsMendedBeforeMoreIsSettled(boolean restart) {
    var sale = new ArchivedSale(14, 3);
    Set<String> replicated = sale.archivedObjects();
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
    sale.restartAll();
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
    sale.restartAll();
    sale.vouchForDisks();
    sale.world.run(A_WHILE_MILLIS);

    assertThat(sale.owners()).anyMatch(it -> it.getLagMs() > 75_000);
  }
}
