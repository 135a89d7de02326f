package gavel.simulator;

import static gavel.simulator.ArchivedSale.A_WHILE_MILLIS;
import static gavel.simulator.ArchivedSale.LOT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
    sale.cutPower();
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
}
