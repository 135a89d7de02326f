package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
}
