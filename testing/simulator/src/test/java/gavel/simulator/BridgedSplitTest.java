package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.auction.Result;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway and several nodes lose the owner, while other nodes still reach both sides. */
class BridgedSplitTest extends ClosingLot {
  BridgedSplitTest() {
    super(Scenario.calm(7));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aGatewayFindsANodeThatReachesTheOwnerBeforeItsGapIsOver(int firstCutOff) {
    open(0);
    List<String> owner = List.of(owner().name);
    List<String> followers =
        cluster.machines.stream().map(m -> m.name).filter(n -> !owner.contains(n)).toList();
    List<String> cutOff = new ArrayList<>(followers.subList(firstCutOff, firstCutOff + 3));
    cutOff.add(cluster.gateways.get(1).process.name);
    var cuts = List.of(new SimNetwork.Cut(cutOff, owner), new SimNetwork.Cut(owner, cutOff));
    at(-4000, () -> cuts.forEach(cluster.network::cut));
    List<Result> answers = bidAt(-300, 1);

    assertThat(closed().getView().getPrice()).isEqualTo(amount);
    assertThat(answers).singleElement().matches(Result::hasReceipt);
  }
}
