package gavel.simulator;

import static gavel.simulator.ArchivedSale.A_WHILE_MILLIS;
import static gavel.simulator.ArchivedSale.LOT;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.auction.Result;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.directory.ReplicaWait;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A vouch in a cluster that has an archive. */
class ArchiveVouchTest {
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

  @ParameterizedTest
  @ValueSource(ints = {50, 300, 600})
  void aVouchJustAfterARenewalRestsOnTheOlderGenerationAndFencesIt(int millis) {
    var sale = new ArchivedSale(1, 3);
    long price = sale.bid();
    Lot settled = sale.settleOne();
    renewAndVouch(sale, millis);

    assertThat(sale.view(LOT).getPrice()).isEqualTo(price);
    assertThat(Messages.isClosed(sale.view(settled).getStatus())).isTrue();
    assertThat(sale.store.objects.keySet()).anyMatch(it -> it.contains("/fence-0000000000000001-"));
    sale.resume();
    sale.settleOne();
    sale.awaitArchived();
    ArchiveAudit.of(sale.store).requireCloses(sale.cluster.receiver.export());
  }

  /** Between two generations, the cluster may have settled with no archive. */
  @Test
  void theOperatorsWordForTheStoreIsNotEnoughAfterARenewal() {
    var sale = new ArchivedSale(1, 3);
    sale.cluster.receiver.isBundled = false;
    sale.settleOne();
    renewAndVouch(sale, 300);
    sale.world.run(A_WHILE_MILLIS);

    assertThat(sale.replicas())
        .filteredOn(it -> it.getOwner() && it.getAwaitsBooks())
        .isNotEmpty()
        .map(it -> it.getArchive().getTrouble())
        .allMatch(it -> it.contains("renewed") && it.endsWith("needs --bookings"));
  }

  private static void renewAndVouch(ArchivedSale sale, int millis) {
    sale.awaitArchived();
    var renew = Ask.newBuilder().setRenewArchive(Ask.Empty.getDefaultInstance());
    sale.operator.ask(sale.owner().name, renew, _ -> {});
    sale.world.run(millis);
    List<Machine> lost = sale.machines.subList(1, 3);
    lost.forEach(machine -> machine.stop(false));
    lost.forEach(machine -> machine.seeds = List.of(sale.machines.getFirst().name));
    lost.forEach(sale::empty);
    sale.world.run(3000);
    sale.operator.vouch(lost.stream().map(it -> it.name).toList(), () -> true);
  }

  @Test
  void ownersThatAVouchNamedAsLostSettleNothingAndStopOnceTheyReadTheArchive() {
    var sale = new ArchivedSale(7, 3);
    sale.awaitArchived();
    SimStore.Health usual = sale.store.health;
    wakeTheLost(sale, false, SimStore.Health.DOWN);
    serveOnUnawares(sale);
    Lot closed = sale.closeOne();
    sale.store.health = usual;
    Set<String> troubles = new HashSet<>();
    for (int millis = 0; millis < A_WHILE_MILLIS; millis++) {
      sale.world.run(1);
      sale.owners().forEach(owner -> troubles.add(owner.getTrouble()));
    }

    assertThat(sale.isBooked(closed)).isFalse();
    assertThat(troubles).anyMatch(it -> it.contains("shut this owner out"));
    assertThat(sale.replicas())
        .anyMatch(it -> it.getArchive().getTrouble().contains("lacks entries that the archive has"))
        .noneMatch(ReplicaStatus::getOwner);
  }

  /** A survivor that owns the sale refills the emptied nodes, so its shard gets no fence. */
  @ParameterizedTest
  @MethodSource("wakings")
  void ownersThatAVouchNamedAsLostGiveNoReceipt(int seed, boolean survivorOwns, boolean storeUp) {
    var sale = new ArchivedSale(seed, 3);
    sale.awaitArchived();
    SimStore.Health usual = sale.store.health;
    wakeTheLost(sale, survivorOwns, storeUp ? usual : SimStore.Health.DOWN);
    List<Result> answers = new ArrayList<>();
    sale.bid(answers::add);
    sale.world.run(A_WHILE_MILLIS);
    sale.store.health = usual;
    sale.world.run(A_WHILE_MILLIS);

    assertThat(answers).noneMatch(Result::hasReceipt);
    assertThat(sale.replicas()).isNotEmpty().noneMatch(ReplicaStatus::getOwner);
  }

  static Stream<Arguments> wakings() {
    return IntStream.range(0, Integer.getInteger("wakings", 12))
        .mapToObj(seed -> Arguments.of(seed, seed % 2 == 1, seed % 6 < 4));
  }

  /** They hear just what they would if the third had died, and no bid waits for the store. */
  @Test
  @Tag("known-limit")
  void lostOwnersThatServedOnWithoutTheStoreStillGiveReceipts() {
    var sale = new ArchivedSale(7, 3);
    sale.awaitArchived();
    wakeTheLost(sale, true, SimStore.Health.DOWN);
    serveOnUnawares(sale);

    assertThat(sale.<Result>answer(sale::bid).hasReceipt()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"store", "third", "operator"})
  void twoThatRestartBesideASilentThirdAndNoStoreWaitForEitherOrAnOperator(String relief) {
    var sale = new ArchivedSale(7, 3);
    sale.awaitArchived();
    SimStore.Health usual = sale.store.health;
    sale.store.health = SimStore.Health.DOWN;
    sale.machines.forEach(machine -> machine.stop(true));
    sale.machines.subList(0, 2).forEach(Machine::start);
    List<Result> answers = new ArrayList<>();
    sale.bid(answers::add);
    sale.world.run(5000);
    assertThat(answers).isEmpty();
    assertThat(sale.replicas())
        .anyMatch(it -> it.getWait().getStage() == ReplicaWait.Stage.ARCHIVE);

    switch (relief) {
      case "store" -> sale.store.health = usual;
      case "third" -> sale.machines.getLast().start();
      default -> sale.vouchForDisks();
    }
    sale.world.run(5000);
    assertThat(answers).singleElement().matches(Result::hasReceipt);
  }

  @Test
  void restartsInTurnBesideADeadLedgerNeedNoStore() {
    var sale = new ArchivedSale(7, 3);
    sale.awaitArchived();
    sale.store.health = SimStore.Health.DOWN;
    sale.machines.getLast().stop(false);
    for (int i = 0; i < 6; i++) {
      Machine machine = sale.machines.get(i % 2);
      sale.bid();
      machine.stop(true);
      machine.start();
    }
    sale.bid();
  }

  /** Stands for machines that never stopped, or were put back with their memory. */
  private static void serveOnUnawares(ArchivedSale sale) {
    sale.world.run(3000);
    sale.vouchForDisks();
  }

  /** Two machines are frozen, replaced and vouched for. They wake while the third is down. */
  private static void wakeTheLost(ArchivedSale sale, boolean survivorOwns, SimStore.Health store) {
    Machine survivor =
        sale.machines.stream()
            .filter(
                it ->
                    Cluster.replicasOn(it).stream()
                            .anyMatch(r -> r.getOwner() && r.getOpenLots() > 0)
                        == survivorOwns)
            .toList()
            .getLast();
    List<Machine> lost = sale.machines.stream().filter(it -> it != survivor).toList();
    List<Machine.Snapshot> frozen = lost.stream().map(Machine::snapshot).toList();
    lost.forEach(machine -> machine.seeds = List.of(survivor.name));
    lost.forEach(sale::empty);
    sale.world.run(3000);
    sale.operator.vouch(
        lost.stream().map(it -> it.name).toList(), () -> survivor.running() != null);
    if (survivorOwns) {
      sale.bid();
      sale.awaitArchived();
    } else {
      sale.resume();
    }
    sale.cutPower();
    sale.store.health = store;
    for (int i = 0; i < lost.size(); i++) {
      lost.get(i).revertTo(frozen.get(i));
      lost.get(i).start();
    }
    sale.cluster.restartGateway(0, true);
    sale.cluster.restartGateway(1, true);
  }
}
