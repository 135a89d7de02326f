package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.auction.Result;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpareRelayTest extends ClosingLot {
  SpareRelayTest() {
    super(Scenario.calm(3));
  }

  /** The node joins before the cut, or during it, when the follower's directory cannot learn so. */
  @ParameterizedTest
  @ValueSource(longs = {-3400, -6000})
  void aGatewayThatIsCutOffWithAFollowerIsRelayedByANodeThatHoldsNoReplica(long cutAt) {
    open(0);
    List<String> holders = Scenario.calm(3).ledgers();
    var spare =
        new Machine(cluster.network, cluster.houseSystems, evidence, Scenario.calm(3), "spare");
    at(-4200, spare::start);
    String near = holders.stream().filter(it -> !it.equals(owner().name)).findFirst().orElseThrow();
    List<String> zone = List.of(near, cluster.gateways.get(1).process.name);
    List<String> far = holders.stream().filter(it -> !it.equals(near)).toList();
    var cuts = List.of(new SimNetwork.Cut(zone, far), new SimNetwork.Cut(far, zone));
    at(cutAt, () -> cuts.forEach(cluster.network::cut));
    at(3000, () -> cuts.forEach(cluster.network::mend));
    List<Result> answers = bidAt(-500, 1);

    closed();
    assertThat(answers).singleElement().matches(Result::hasReceipt);
  }
}
