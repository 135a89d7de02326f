package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.Deadlines;
import gavel.protocol.auction.Result;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A lot whose own cell loses its gateway, while somebody who is no bidder watches at a guest. */
class OnlookerAtAGuestTest extends ClosingLot {
  private final int guest;

  OnlookerAtAGuestTest() {
    super(Scenario.calm(3, 6, new CellPlan(2, Deadlines.VISIT, false)));
    open(0);
    int home = owner().cell.equals(cluster.gateways.getFirst().cell.name()) ? 0 : 1;
    guest = 1 - home;
    at(-5000, () -> cluster.gateways.get(home).process.kill(true));
  }

  @Test
  void aBidderWhoHasLeftMakesItNoWayIn() {
    visitAt(-11_500);
    assertThat(bidAfterTheEnd()).matches(Result::hasReceipt);
  }

  @Test
  void aBidderWhoGoesOnWatchingDoes() {
    for (long time = -11_500; time < 15_000; time += Deadlines.REVISIT) {
      visitAt(time);
    }
    assertThat(bidAfterTheEnd().getRefusal().getCode()).isEqualTo("closed");
  }

  private void visitAt(long fromEnd) {
    at(fromEnd, () -> cluster.gateways.get(guest).visit(LOT.sale()));
  }

  private Result bidAfterTheEnd() {
    List<Result> answers = bidAt(15_000, guest);
    world.run(end + 18_000 - world.time());
    return answers.getFirst();
  }
}
