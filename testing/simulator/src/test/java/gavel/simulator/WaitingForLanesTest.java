package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.Result;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An owner waits for each lane that may hold a bid, in cases that few seeds meet. */
class WaitingForLanesTest extends ClosingLot {
  WaitingForLanesTest() {
    super(Scenario.calm(3));
  }

  /** The lane's new link brings its watermark before the bid that the old one lost. */
  @ParameterizedTest
  @ValueSource(ints = {-150, -250, -350})
  void aBidThatIsHeldOnADeadLinkHoldsTheClose(int readAt) {
    open(0);
    SimProcess lane = cluster.gateways.get(1).process;
    at(readAt - 10, () -> List.copyOf(lane.links).forEach(SimLink::sever));
    List<Result> held = bidAt(readAt, 1);

    assertThat(closed().getView().getEndsAt()).isEqualTo(end);
    assertThat(held).singleElement().matches(Result::hasReceipt);
  }

  @Test
  void aLaneThatFallsSilentAsAGapEndsGetsAGapOfItsOwn() {
    cluster.gateways.add(gateway("gateway-3", cluster.machines.stream().map(m -> m.name).toList()));
    open(0);
    // The first loss is made good about 1.1 s after the end.
    at(-300, () -> cluster.gateways.removeLast().process.kill(false));
    at(900, () -> cluster.gateways.removeLast().process.kill(false));

    assertThat(closed().getView().getEndsAt() - end).isBetween(4000L, 4600L);
  }

  /** A planned hand-over logs no gap, so only the wait can save the bid. */
  @Test
  void anOwnerThatHasJustStartedWaitsForLanesThatAreYetToDial() {
    open(0);
    Machine old = owner();
    List<Machine> successors = cluster.machines.stream().filter(each -> !each.equals(old)).toList();
    cut(cluster.gateways.subList(1, 2), successors.stream().map(m -> m.name).toList(), -800, 100);
    at(-750, () -> successors.forEach(successor -> successor.stop(true)));
    at(-740, () -> successors.forEach(Machine::start));
    at(-300, () -> Objects.requireNonNull(old.running()).node().agent().handOver(() -> {}));
    List<Result> inTime = bidAt(-150, 1);

    LotEntry lot = closed();
    assertThat(inTime).singleElement().matches(Result::hasReceipt);
    assertThat(lot.getView().getEndsAt()).isEqualTo(end);
  }
}
