package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Open bugs that stop work. Each asserts what should happen, and expects that to fail. */
@Tag("known-limit")
class OpenStallsTest {
  @Test
  void nothingIsSettledWhileTheArchivesStoreIsDown() {
    var sale = new ArchivedSale(1, 3);
    sale.settleOne();
    sale.store.health = SimStore.Health.DOWN;
    Lot closed = sale.closeOne();
    sale.world.run(60_000);

    assertThatThrownBy(() -> assertThat(sale.isBooked(closed)).isTrue())
        .isInstanceOf(AssertionError.class);
  }

  /** As in {@link SlowDiskTest#aSlowOwnerStopsResigningToLostNodes}, but with syncs of 7 s. */
  @Test
  void ownersOnVerySlowDisksStillResignToLostNodesInTurn() {
    var sale = new CalmSale(0, 5, true);
    sale.bidding = false;
    List<Machine> all = sale.cluster.machines;
    all.forEach(machine -> machine.disk.delay(7000));
    all.get(0).disk.delay(2000);
    sale.cluster.network.cut(new SimNetwork.Cut(List.of("ledger-1"), List.of("ledger-3")));
    sale.cluster.network.cut(new SimNetwork.Cut(List.of("ledger-3"), List.of("ledger-1")));
    all.subList(3, 5).forEach(machine -> machine.stop(false));
    sale.world.run(200_000);
    List<Long> tokens = sale.tokens();
    sale.world.run(100_000);

    assertThatThrownBy(() -> assertThat(sale.tokens()).isEqualTo(tokens))
        .isInstanceOf(AssertionError.class);
  }
}
