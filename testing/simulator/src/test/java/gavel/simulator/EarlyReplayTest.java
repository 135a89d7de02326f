package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.directory.ReplicaStatus;
import java.util.Objects;
import org.junit.jupiter.api.Test;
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

  @Test
  void aStarvedNodeStillLeavesItsFirstTurnsToTheSurvey() {
    var sale = new CalmSale(0, 3, true);
    Machine machine = sale.cluster.machines.getFirst();
    sale.world.run(2000);
    sale.cluster.machines.forEach(each -> each.stop(false));

    machine.start();
    long atStart = applied(machine);
    SimProcess process = Objects.requireNonNull(machine.running()).process();
    process.pause();
    sale.world.run(3000);
    process.resume();
    sale.world.run(500);

    assertThat(applied(machine)).isEqualTo(atStart);
    sale.world.run(1500);
    assertThat(applied(machine)).isGreaterThan(atStart);
  }

  private static long applied(Machine machine) {
    return Cluster.replicasOn(machine).stream().mapToLong(ReplicaStatus::getApplied).sum();
  }
}
