package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.auction.Command;
import gavel.protocol.directory.ReplicaStatus;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Many lots fall due together. All times are simulated. */
class MassCloseTest extends ClosingLot {
  private static final int LOTS = 6000;
  private static final int LIST = 200;

  MassCloseTest() {
    super(Scenario.calm(3));
  }

  @BeforeEach
  void stock() {
    open(0);
    for (int first = 0; first < LOTS; first += LIST) {
      var list = Command.newBuilder();
      for (int lot = first; lot < first + LIST; lot++) {
        var spec = list.getPutLotsBuilder().addLotsBuilder().setLot("M" + lot);
        spec.setTitle("Vase").setOpening(100).setEndsAt(end);
      }
      clients.staff(LOT.sale(), list, _ -> {});
      world.run(100);
    }
    assertThat(count(ReplicaStatus::getOpenLots)).isEqualTo(LOTS + 1);
  }

  @Test
  void allAreClosedBeforeAnyIsSettled() {
    assertThat(openAtTheFirstSettlement()).isZero();
  }

  @Test
  void settlementsDoNotWaitForALongBacklog() {
    cluster.machines.forEach(machine -> machine.disk.delay(300));
    assertThat(openAtTheFirstSettlement()).isPositive();
  }

  private long openAtTheFirstSettlement() {
    world.run(end - world.time());
    while (count(it -> it.getOpenLots() + it.getUnsettledLots()) > LOTS) {
      assertThat(world.time()).isLessThan(end + 60_000);
      world.run(1);
    }
    return count(ReplicaStatus::getOpenLots);
  }

  private long count(ToLongFunction<ReplicaStatus> lots) {
    return cluster.machines.stream()
        .flatMap(machine -> Cluster.replicasOn(machine).stream())
        .filter(ReplicaStatus::getOwner)
        .mapToLong(lots)
        .sum();
  }
}
