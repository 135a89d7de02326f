package gavel.simulator;

import static gavel.simulator.ArchivedSale.LOT;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ArchiveDrainTest {
  @Test
  void aDrainFinishesWhileTheStoreIsDown() {
    var sale = new ArchivedSale(3, 4);
    sale.awaitArchived();
    sale.store.health = SimStore.Health.DOWN;
    long price = sale.bid();
    Lot closed = sale.closeOne();
    Machine owner = sale.owner();

    sale.operator.drain(owner.name, true);
    sale.await(() -> Cluster.replicasOn(owner).isEmpty());

    owner.stop(false);
    assertThat(sale.view(LOT).getPrice()).isEqualTo(price);
    sale.store.health = SimStore.Health.UP;
    sale.await(() -> sale.isBooked(closed));
  }
}
