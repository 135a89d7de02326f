package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.directory.ReplicaStatus;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What an owner's status says of a lot that has not closed. */
class OverdueCloseTest extends ClosingLot {
  OverdueCloseTest() {
    super(Scenario.calm(3));
  }

  @BeforeEach
  void openALot() {
    open(0);
  }

  @Test
  void itNamesAGatewayThatHoldsABidOnlyWhileTheCloseIsLongOverdue() {
    long[] readAt = {0};
    addLane(
        watermark -> {
          if (world.time() < end - 500 || world.time() > end + 7000) {
            readAt[0] = watermark.getHeartbeat();
          }
          return watermark.setLocating(readAt[0]);
        });
    at(-2000, this::sendNoClientsToGateways);

    assertThat(diagnosesAt(4900)).isEmpty();
    assertThat(diagnosesAt(5100))
        .containsExactly(
            "sale evening awaits gateway odd, which may hold a bid from before the end");
    assertThat(diagnosesAt(8000)).isEmpty();
  }

  @Test
  void itSaysThatNoGatewayTakesClients() {
    at(-1000, this::sendNoClientsToGateways);

    assertThat(diagnosesAt(6000))
        .containsExactly("sale evening awaits a gateway that takes clients");
  }

  @Test
  void itNamesGatewaysThatAreSilent() {
    cutGateways(cluster.machines.stream().map(each -> each.name).toList(), -300, 8000);

    assertThat(diagnosesAt(6000))
        .singleElement()
        .asString()
        .contains(
            cluster.gateways.stream()
                .map(each -> "gateway " + each.process.name + ", which is silent")
                .toList());
  }

  private void sendNoClientsToGateways() {
    cluster.gateways.forEach(each -> each.tell(router -> router.setWayIn(false)));
  }

  private List<String> diagnosesAt(long fromEnd) {
    world.run(end + fromEnd - world.time());
    return cluster.machines.stream()
        .flatMap(machine -> Cluster.replicasOn(machine).stream())
        .map(ReplicaStatus::getOverdueClose)
        .filter(diagnosis -> !diagnosis.isEmpty())
        .toList();
  }
}
