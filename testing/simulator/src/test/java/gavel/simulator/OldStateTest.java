package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node's state database is put back from before a wipe, beside the log that it has now. */
class OldStateTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void noShardTakesAnothersDataForItsOwn(int seed) {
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

    node.stop(true);
    node.disk.restore(new SimDisk.Image(node.disk.backUp().log(), old.state()));
    node.start();

    assertThat(sale.world.poll(sale.cluster::isWhole, 20_000)).isTrue();
    sale.cluster.requireEqualReplicas();
  }
}
