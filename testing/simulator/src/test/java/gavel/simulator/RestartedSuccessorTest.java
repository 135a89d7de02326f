package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.auction.Result;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A node that is handed a shard waits for its lanes, even one that it has never heard. */
class RestartedSuccessorTest extends ClosingLot {
  RestartedSuccessorTest() {
    super(Scenario.calm(3));
  }

  @Test
  void aHandOverToARestartedNodeDoesNotExcuseAGatewayThatHasJustBeenCutOff() {
    open(0);
    Machine owner = owner();
    List<Machine> successors =
        cluster.machines.stream().filter(each -> !each.equals(owner)).toList();
    List<Gateway> cutOff = cluster.gateways.subList(1, 2);
    cut(cutOff, successors.stream().map(successor -> successor.name).toList(), -2000, 5000);
    at(-1900, () -> successors.forEach(successor -> successor.stop(true)));
    at(-1899, () -> successors.forEach(Machine::start));
    cut(cutOff, List.of(owner.name), -1400, 5000);
    at(-500, () -> Objects.requireNonNull(owner.running()).node().agent().handOver(() -> {}));
    List<Result> copy = bidAt(400, 0);

    closed();
    assertThat(copy).singleElement().matches(Result::hasReceipt);
  }
}
