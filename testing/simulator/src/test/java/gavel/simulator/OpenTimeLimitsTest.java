package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Result;
import gavel.routing.Outcome;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Open bugs at the end of a lot. Each asserts what should happen, and expects that to fail. */
@Tag("known-limit")
class OpenTimeLimitsTest extends ClosingLot {
  OpenTimeLimitsTest() {
    super(Scenario.calm(3));
    cluster.gateways.forEach(gateway -> gateway.clockError = 0);
  }

  @Test
  void clocksThatAreAllFastStillCloseALotEarly() {
    open(0);
    at(-12_000, () -> stepLedgers(4000));
    at(-12_000, () -> cluster.gateways.forEach(gateway -> gateway.clockError = 4000));

    assertThatThrownBy(this::closed)
        .isInstanceOf(Check.Violation.class)
        .hasMessageContaining("ends at " + end + " but was closed by");
  }

  @Test
  void ledgersThatStartWithFastClocksStillStopClosesForAsLongAsTheError() {
    open(0);
    at(-12_900, () -> cluster.machines.forEach(machine -> machine.stop(true)));
    cutGateways(ledgers(), -12_900, -9000);
    at(-12_800, () -> stepLedgers(60_000));
    at(-12_700, () -> cluster.machines.forEach(Machine::start));
    at(-8000, () -> stepLedgers(0));

    LotStatus status = lotAt(40_000).getView().getStatus();
    assertStillFails(() -> assertThat(status).matches(Messages::isClosed));
    assertThat(lotAt(120_000).getView().getStatus()).matches(Messages::isClosed);
  }

  @Test
  void aBidInTheLastTenthOfASecondCanStillBeLost() {
    open(0);
    at(-11, () -> cluster.network.slow("gateway-1", owner().name, 150));
    List<Result> inTime = bidAt(-10, 0);

    closed();
    assertIsStillLost(inTime);
  }

  @Test
  void aRetryThatComesThreeSecondsAfterAFailureIsStillLost() {
    open(0);
    List<Outcome<ByteString>> first = new ArrayList<>();
    at(-500, () -> cluster.gateways.getFirst().refusesBids = true);
    var once = new Clients(world, cluster.gateways.subList(0, 1));
    var bid = command(LOT.id(), 100);
    at(-500, () -> once.attempt(bid, first::add));
    List<Result> retried = new ArrayList<>();
    at(2500, () -> send(bid.toByteString(), 1, retried));

    closed();
    assertThat(first).singleElement().isInstanceOf(Outcome.Failed.class);
    assertIsStillLost(retried);
  }

  @Test
  void noLotClosesWhileMostClocksDisputeTheTime() {
    open(0);
    at(-12_000, () -> cluster.machines.subList(0, 2).forEach(it -> it.clockStep = 4000));

    LotStatus status = lotAt(60_000).getView().getStatus();
    assertStillFails(() -> assertThat(status).matches(Messages::isClosed));
  }

  @Test
  void noLotClosesWhileNoGatewayRuns() {
    open(0);
    at(-5000, () -> cluster.gateways.forEach(gateway -> gateway.process.kill(true)));
    world.run(end + 60_000 - world.time());

    int booked = cluster.receiver.bookings();
    assertStillFails(() -> assertThat(booked).isOne());
  }

  @Test
  void aGatewayThatLagsOnlyAtTheEndStillMakesTheCloseLate() {
    open(0);
    var lag = new SimNetwork.Impairment(() -> 1000, () -> 0);
    at(-500, () -> at(500, cluster.network.impair("gateway-2", lag)));

    LotEntry lot = closed();
    long late = lot.getSettlement().getSettlement().getClosedAt() - end;
    assertStillFails(() -> assertThat(late).isLessThan(Punctuality.MAX_WAIT_MILLIS));
  }

  private List<String> ledgers() {
    return cluster.machines.stream().map(machine -> machine.name).toList();
  }

  private void stepLedgers(long millis) {
    cluster.machines.forEach(machine -> machine.clockStep = millis);
  }

  private static void assertIsStillLost(List<Result> answers) {
    assertThat(answers).hasSize(1);
    assertStillFails(() -> assertThat(answers.getFirst()).matches(Result::hasReceipt));
    assertThat(answers.getFirst().getRefusal().getCode()).isEqualTo("closed");
  }

  private static void assertStillFails(Runnable rightBehaviour) {
    assertThatThrownBy(rightBehaviour::run).isInstanceOf(AssertionError.class);
  }
}
