package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.directory.ReplicaStatus;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a ledger does with the time between its start and an election. */
class EarlyReplayTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void afterAPowerCutANodeAppliesItsLogWhileTheOthersAreStillDown(int first) {
    var sale = new CalmSale(first, 3, true);
    Machine machine = sale.cluster.machines.get(first);
    sale.world.run(1000);
    long before = applied(machine);
    sale.world.run(1000);
    sale.cluster.machines.forEach(each -> each.stop(false));

    machine.start();
    long atStart = applied(machine);
    sale.world.run(1000);
    assertThat(applied(machine)).as("while a survey could end at any moment").isEqualTo(atStart);
    sale.world.run(1000);

    assertThat(applied(machine)).isGreaterThan(atStart).isGreaterThan(before);
  }

  private static long applied(Machine machine) {
    return Cluster.replicasOn(machine).stream().mapToLong(ReplicaStatus::getApplied).sum();
  }
}
