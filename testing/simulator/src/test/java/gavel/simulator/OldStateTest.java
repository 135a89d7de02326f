package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.ledger.disk.DamagedDiskException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Half of a node's folder is put back from before a wipe, beside the other half as it is now. */
class OldStateTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aLogAndAStateOfDifferentFoldersAreNotOpened(int seed) {
    var sale = new CalmSale(seed, 3, true);
    sale.bidding = false;
    sale.world.run(1000);
    Machine node = sale.cluster.machines.get(seed);
    node.disk.keepUndurableState(true);
    node.stop(false);
    SimDisk.Image old = node.disk.backUp();
    node.disk.wipe();
    node.start();
    assertThat(sale.world.poll(sale.cluster::isWhole, 20_000)).isTrue();

    sale.world.run(5000);
    node.stop(true);

    SimDisk.Image now = node.disk.backUp();
    node.disk.restore(new SimDisk.Image(now.log(), old.state()));
    assertIsNotOpened(node);
    node.disk.restore(new SimDisk.Image(old.log(), now.state()));
    assertIsNotOpened(node);

    node.disk.restore(now);
    node.start();
    assertThat(sale.world.poll(sale.cluster::isWhole, 20_000)).isTrue();
    sale.cluster.requireEqualReplicas();
  }

  private static void assertIsNotOpened(Machine node) {
    assertThatThrownBy(node::start)
        .isInstanceOf(DamagedDiskException.class)
        .hasMessageContaining("not of one data folder");
    node.stop(false);
  }
}
