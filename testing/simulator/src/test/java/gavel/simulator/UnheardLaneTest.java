package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.Deadlines;
import gavel.protocol.auction.Result;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise 7 at a gateway that hears the owner, while nothing that it sends there arrives. */
class UnheardLaneTest extends ClosingLot {
  UnheardLaneTest() {
    super(Scenario.calm(3));
  }

  @Test
  void itsBidGoesByWayOfAnotherNodeAtTheFirstAttempt() {
    open(0);
    cutOutbound(-8000);
    List<Result> bid = bidAt(-7900, 1);

    world.run(end - 7900 + Deadlines.CALL - world.time());

    assertThat(bid).singleElement().matches(Result::hasReceipt);
  }

  /** At these times the link takes longest to time out. */
  @ParameterizedTest
  @ValueSource(longs = {-2900, -1900})
  void itsBidArrivesWithinTheTimeThatIsGivenBack(long cutAt) {
    open(0);
    cutOutbound(cutAt);
    List<Result> bid = bidAt(-300, 1);

    closed();

    assertThat(bid).singleElement().matches(Result::hasReceipt);
  }

  private void cutOutbound(long fromEnd) {
    String gateway = cluster.gateways.get(1).process.name;
    var cut = new SimNetwork.Cut(List.of(gateway), List.of(owner().name));
    at(fromEnd, () -> cluster.network.cut(cut));
  }
}
