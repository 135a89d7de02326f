package gavel.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.Result;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A machine whose monotonic clock stands still, too briefly to lose a shard or a lease. */
class SuspendedClocksTest extends ClosingLot {
  private final Gateway gateway = cluster.gateways.getFirst();

  SuspendedClocksTest() {
    super(Scenario.calm(3));
    cluster.gateways.forEach(each -> each.clockError = 0);
    open(0);
  }

  /** The bid is read during the suspend, or after it by a lane that has yet to learn of it. */
  @ParameterizedTest
  @ValueSource(ints = {-200, -450})
  void aTimelyBidThatReachesTheOwnerAfterItsSuspendCounts(int suspendAt) {
    String owner = owner().name;
    at(suspendAt - 30, () -> cluster.network.slow(gateway.process.name, owner, 400));
    suspendOwnerAt(suspendAt);
    List<Result> answer = bidAt(-150, 0);
    at(500, () -> cluster.network.slow(gateway.process.name, owner, 0));

    closed();
    assertThat(answer).singleElement().matches(Result::hasReceipt);
  }

  @Test
  void aLateBidThatWaitedThroughTheOwnersSuspendDoesNotWinUnanswered() {
    suspendOwnerAt(-40);
    assertRefusedOrAnswerable(bidAt(180, 0));
  }

  @Test
  void anOwnersSuspendMovesNoEndForABidThatIsLateEitherWay() {
    suspendOwnerAt(-600);
    List<Result> answer = bidAt(300, 0);

    assertThat(closed().getView().getEndsAt()).isEqualTo(end);
    assertThat(answer).singleElement().matches(result -> !result.hasReceipt());
  }

  @Test
  void aLateBidThatAGatewayReadsBeforeItKnowsOfItsSuspendDoesNotWinUnanswered() {
    at(-250, () -> slowLedgersToGateway(1000));
    suspendGatewayAt(-220);
    at(700, () -> slowLedgersToGateway(0));
    assertRefusedOrAnswerable(bidAt(700, 0));
  }

  private void assertRefusedOrAnswerable(List<Result> late) {
    LotEntry lot = closed();
    assertThat(late)
        .singleElement()
        .matches(result -> !result.hasReceipt() || lot.getView().getEndsAt() >= end + 1500);
  }

  private void suspendOwnerAt(long fromEnd) {
    SimProcess owner = requireNonNull(owner().running()).process();
    at(fromEnd, () -> owner.suspend(250, () -> {}));
  }

  /** Its wall clock stands still too. */
  private void suspendGatewayAt(long fromEnd) {
    at(fromEnd, () -> gateway.process.suspend(900, () -> gateway.clockError = -900));
  }

  private void slowLedgersToGateway(int millis) {
    cluster.machines.forEach(
        ledger -> cluster.network.slow(ledger.name, gateway.process.name, millis));
  }
}
