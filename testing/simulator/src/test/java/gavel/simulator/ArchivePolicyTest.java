package gavel.simulator;

import static gavel.simulator.ArchivedSale.A_WHILE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.directory.Ask;
import gavel.protocol.directory.ReplicaStatus;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster begins an archive, changes it or gives it up. */
class ArchivePolicyTest {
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
  void ownersThatCannotReadTheArchiveSettleOnlyOnceItIsRenewed() {
    var sale = new ArchivedSale(18, 3);
    sale.awaitArchived();
    sale.store.damaged.addAll(sale.store.objects.keySet());
    sale.restartAll();
    Lot closed = sale.closeOne();
    sale.world.run(A_WHILE_MILLIS);

    assertThat(sale.isBooked(closed)).isFalse();
    assertThat(sale.owners()).allMatch(it -> it.getTrouble().contains("same 'archive' secrets"));

    var renew = Ask.newBuilder().setRenewArchive(Ask.Empty.getDefaultInstance());
    sale.operator.ask(sale.owner().name, renew, _ -> {});
    sale.await(() -> sale.isBooked(closed));
  }

  @Test
  void aStoreThatIgnoresConditionalWritesIsNotTakenAndTheStatusSaysSo() {
    var sale =
        new ArchivedSale(
            21,
            3,
            it -> Objects.requireNonNull(it.machines.getFirst().store).ignoresConditions = true);
    Lot closed = sale.closeOne();
    sale.world.run(A_WHILE_MILLIS);
    assertThat(sale.isBooked(closed)).isFalse();
    assertThat(sale.owners()).anyMatch(it -> it.getTrouble().contains("overwrites an object"));

    sale.store.ignoresConditions = false;
    sale.await(() -> sale.isBooked(closed));
  }
}
