package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Result;
import gavel.protocol.directory.ReplicaStatus;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clocks that are wrong, or not yet compared, cost time and never decide who buys a lot. */
class WrongClocksTest extends ClosingLot {
  private static final long HOUR = 3_600_000;

  WrongClocksTest() {
    super(Scenario.calm(3));
    cluster.gateways.forEach(gateway -> gateway.clockError = 0);
  }

  @Test
  void twoFastLedgersOfThreeCloseNoLotEarly() {
    open(0);
    at(-12_000, () -> stepLedgers(2, 4000));
    List<Result> inTime = bidAt(-500, 0);

    assertThat(lotAt(3000).getView().getStatus()).isEqualTo(LotStatus.OPEN);
    assertThat(inTime).singleElement().matches(Result::hasReceipt);
    assertThat(trouble()).contains("4 s later");

    at(5000, () -> stepLedgers(2, 0));
    assertThat(closed().getView().getEndsAt()).isGreaterThan(end + 7000);
  }

  @Test
  void aSlowLedgerWithAnotherDownLetsNoLateBidWinUnanswered() {
    open(0);
    List<Machine> ledgers = cluster.machines;
    at(-12_900, () -> ledgers.forEach(machine -> machine.stop(true)));
    at(-12_000, () -> stepLedgers(1, -8000));
    at(-4000, () -> ledgers.subList(0, 2).forEach(Machine::start));
    bidAt(4000, 0);

    assertThat(lotAt(14_000).getView().getStatus()).isEqualTo(LotStatus.OPEN);
    assertThat(trouble()).contains("8 s earlier");

    ledgers.getLast().start();
    List<Result> answer = bidAt(20_000, 1);
    closed();
    assertThat(answer).singleElement().matches(Result::hasReceipt);
  }

  @Test
  void aShardThatEveryClockLedAheadClosesOnTimeOnceTheyAreRight() {
    open(0);
    at(-12_000, () -> stepAll(4000));
    at(-10_000, () -> stepAll(0));
    List<Result> whileStanding = bidAt(-8000, 0);
    List<Result> inTime = bidAt(-500, 1);

    closed();
    assertThat(whileStanding).singleElement().matches(Result::hasReceipt);
    assertThat(inTime).singleElement().matches(Result::hasReceipt);
  }

  /** The ledgers hear each other before the gateways have dialled them again. */
  @Test
  void ledgersThatRebootWithFastClocksHoldClosesUpOnlyUntilTheyAreCorrected() {
    rebootAnHourFastAndHearGatewaysAfter(500);

    assertThat(lotAt(30_000).getView().getStatus()).isEqualTo(LotStatus.PASSED);
  }

  /** They find just what they would after an hour's outage of the whole site. */
  @Test
  @Tag("known-limit")
  void fastLedgersThatBeginWithNoGatewayTakeTheStep() {
    rebootAnHourFastAndHearGatewaysAfter(5000);

    assertThat(lotAt(30_000).getView().getEndsAt()).isGreaterThan(end + HOUR);
  }

  private void rebootAnHourFastAndHearGatewaysAfter(long millis) {
    open(0);
    List<Machine> ledgers = cluster.machines;
    at(-12_900, () -> ledgers.forEach(machine -> machine.stop(false)));
    at(-12_500, () -> stepLedgers(2, HOUR));
    cutGateways(ledgers.stream().map(it -> it.name).toList(), -12_100, -12_000 + millis);
    at(-12_000, () -> ledgers.forEach(Machine::start));
    at(-4000, () -> stepLedgers(2, 0));
  }

  @ParameterizedTest
  @ValueSource(longs = {-HOUR, HOUR})
  void aMinorityOfWrongClocksHoldsNoCloseUp(long error) {
    open(0);
    cluster.gateways.forEach(gateway -> gateway.clockError = error);

    assertThat(closed().getSettlement().getSettlement().getClosedAt() - end).isBetween(0L, 100L);
  }

  /** The bid leaves before the link's first echo, or just after it. */
  @ParameterizedTest
  @ValueSource(ints = {-200, -700})
  void aLateBidOnASlowLinkThatHasJustOpenedMovesTheEnd(int gatewayStart) {
    open(0);
    List<String> seeds = cluster.machines.stream().map(machine -> machine.name).toList();
    cluster.network.slow(owner().name, "gateway-3", 200);
    // This lane keeps the end from becoming final at once.
    at(-3000, () -> addLane(watermark -> watermark.setHeartbeat(watermark.getHeartbeat() - 500)));
    at(gatewayStart, () -> cluster.gateways.add(gateway("gateway-3", seeds)));
    List<Result> late = bidAt(120, 2);

    LotEntry lot = closed();
    assertThat(late.getFirst().getReceipt().getAt()).isGreaterThan(end + 100);
    assertThat(lot.getView().getEndsAt() - end).isBetween(2000L, 3000L);
  }

  private void stepLedgers(int count, long millis) {
    cluster.machines.subList(0, count).forEach(machine -> machine.clockStep = millis);
  }

  private void stepAll(long millis) {
    stepLedgers(3, millis);
    cluster.gateways.forEach(gateway -> gateway.clockError = millis);
  }

  private String trouble() {
    return Cluster.replicasOn(owner()).stream()
        .filter(replica -> replica.getOpenLots() > 0)
        .map(ReplicaStatus::getClockTrouble)
        .findFirst()
        .orElseThrow();
  }
}
