package gavel.simulator;

import static gavel.simulator.ArchivedSale.A_WHILE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.ledger.archive.ClusterLineage;
import java.io.IOException;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class RehearsalTest {
  @Test
  void aRestoreWithoutItsOperatorsWordChargesNobodyAndSaysWhy() throws IOException {
    var sale = new ArchivedSale(0, 3);
    sale.settleOne();
    sale.awaitArchived();
    sale.loseEveryDisk();
    var lineage = new ClusterLineage(sale.store);
    lineage.seal(lineage.latest(""), Optional.empty());
    var plan = sale.plan(sale.machines, 0).toBuilder().setCallsHouses(false).build();
    sale.finish(sale.machines, lineage.claim(plan, Optional.empty()));
    sale.resume();
    Lot practice = sale.closeOne();
    sale.world.run(A_WHILE_MILLIS);

    assertThat(sale.isBooked(practice)).isFalse();
    assertThat(sale.replicas()).anyMatch(it -> it.getSettlementTrouble().contains("--call-houses"));
  }
}
