package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.directory.Shards;
import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.Result;
import gavel.protocol.directory.ReplicaStatus;
import gavel.routing.Router;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise 7, with faults that are timed against one lot's end. */
class InTimeTest extends ClosingLot {
  InTimeTest() {
    super(Scenario.calm(3));
  }

  @Test
  void aHealthyCloseWaitsForNothingAndMovesNoEnd() {
    open(0);
    List<Result> inTime = bidAt(-100, 0);
    List<Result> late = bidAt(50, 1);

    LotEntry lot = closed();
    assertThat(inTime).singleElement().matches(Result::hasReceipt);
    assertThat(late.getFirst().getRefusal().getCode()).isEqualTo("closed");
    assertThat(lot.getView().getEndsAt()).isEqualTo(end);
    assertThat(closedAt(lot) - end).isBetween(0L, 10L);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1000})
  void aBidIsInTimeThoughTheOwnerFreezesAcrossTheEnd(long softClose) {
    open(softClose);
    // Any longer, and the followers may elect another owner.
    freeze(List.of(process(owner())), -240, 20);
    List<Result> inTime = bidAt(-150, 0);

    LotEntry lot = closed();
    assertThat(inTime.getFirst().getReceipt().getAt()).isBetween(end - 150, end - 1);
    assertThat(lot.getView().getPrice()).isEqualTo(amount);
    assertThat(lot.getView().getEndsAt())
        .isEqualTo(Math.max(end, inTime.getFirst().getReceipt().getAt() + softClose));
  }

  /** The followers may elect another owner in these. Only that may move the end. */
  @ParameterizedTest
  @CsvSource({"270, 0", "270, 1000", "300, 0", "400, 0"})
  void aBidCountsThoughTheOwnerFreezesForLongerAcrossTheEnd(long before, long softClose) {
    open(softClose);
    Machine owner = owner();
    List<Long> tokens = tokensOn(owner);
    freeze(List.of(process(owner)), -before, 20);
    List<Result> inTime = bidAt(-150, 0);

    LotEntry lot = closed();
    assertThat(lot.getView().getPrice()).isEqualTo(amount);
    assertThat(inTime).singleElement().matches(Result::hasReceipt);
    if (tokensOn(owner).equals(tokens)) {
      long at = inTime.getFirst().getReceipt().getAt();
      assertThat(at).isBetween(end - 150, end - 1);
      assertThat(lot.getView().getEndsAt()).isEqualTo(Math.max(end, at + softClose));
    }
  }

  private static List<Long> tokensOn(Machine machine) {
    return Cluster.replicasOn(machine).stream()
        .filter(replica -> replica.getShard() != Shards.DIRECTORY)
        .map(ReplicaStatus::getFencingToken)
        .toList();
  }

  @Test
  void aBidIsInTimeThoughTheFollowersFreezeWithTheLogFull() {
    open(0);
    Machine owner = owner();
    var followers = cluster.machines.stream().filter(machine -> !machine.equals(owner));
    freeze(followers.map(InTimeTest::process).toList(), -270, 20);
    for (int at = -260; at < -200; at += 10) {
      bidAt(at, 1);
    }
    List<Result> inTime = bidAt(-150, 0);
    long price = amount;
    List<Result> late = bidAt(10, 0);

    LotEntry lot = closed();
    assertThat(lot.getView().getPrice()).isEqualTo(price);
    assertThat(lot.getView().getEndsAt()).isEqualTo(end);
    assertThat(inTime).singleElement().matches(Result::hasReceipt);
    assertThat(late.getFirst().getRefusal().getCode()).isEqualTo("closed");
  }

  @Test
  void aLateBidGainsNothingFromAWaitForAnotherGateway() {
    open(0);
    freeze(List.of(cluster.gateways.get(1).process), -300, 600);
    List<Result> late = bidAt(50, 0);

    LotEntry lot = closed();
    assertThat(late.getFirst().getRefusal().getCode()).isEqualTo("closed");
    assertThat(late.getFirst().getRefusal().getReceivedAt()).isBetween(end, end + 100);
    assertThat(lot.getView().getEndsAt()).isEqualTo(end);
    assertThat(closedAt(lot) - end).isBetween(600L - Evidence.SKEW_MILLIS, 900L);
  }

  @Test
  void theTimeInWhichNoGatewayCanReachTheOwnerIsGivenBack() {
    open(0);
    cutGateways(cluster.machines.stream().map(machine -> machine.name).toList(), -12_000, 3000);
    List<Result> retried = bidAt(-1000, 0);

    LotEntry lot = closed();
    assertThat(retried).singleElement().matches(Result::hasReceipt);
    assertThat(lot.getView().getEndsAt() - end).isBetween(18_000L, 21_000L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theTimeWithoutGatewaysIsGivenBack(boolean ledgersRestart) {
    open(0);
    at(-2000, () -> cluster.gateways.forEach(gateway -> gateway.process.kill(true)));
    if (ledgersRestart) {
      at(-1500, () -> cluster.machines.forEach(machine -> machine.stop(true)));
      at(-1000, () -> cluster.machines.forEach(Machine::start));
    }
    at(20_000, () -> cluster.gateways.replaceAll(old -> cluster.newGateway(old.process.name)));
    List<Result> retried = bidAt(22_000, 0);

    assertThat(closed().getView().getPrice()).isEqualTo(amount);
    assertThat(retried).singleElement().matches(Result::hasReceipt);
  }

  @Test
  void aLostGatewayCostsOneShortGap() {
    open(0);
    at(-200, () -> cluster.gateways.remove(1).process.kill(false));

    assertThat(closed().getView().getEndsAt() - end).isBetween(2500L, 3500L);
  }

  @Test
  void aLinkThatIsLostAndReplacedMovesNoEnd() {
    open(0);
    at(-300, () -> List.copyOf(cluster.gateways.get(1).process.links).forEach(SimLink::sever));
    List<Result> inTime = bidAt(-200, 1);

    assertThat(closed().getView().getEndsAt()).isEqualTo(end);
    assertThat(inTime).singleElement().matches(Result::hasReceipt);
  }

  @Test
  void aGatewayThatStopsInGoodOrderCostsNothing() {
    open(0);
    Gateway leaving = cluster.gateways.remove(1);
    at(-300, () -> leaving.tell(Router::stopping));
    at(-200, () -> leaving.process.kill(true));

    LotEntry lot = closed();
    assertThat(lot.getView().getEndsAt()).isEqualTo(end);
    assertThat(closedAt(lot) - end).isBetween(0L, 10L);
  }

  @Test
  void aBidThatAFullOwnerTurnsAwayIsInTimeWhenItIsRetried() {
    open(0);
    ByteString noise = command("no such lot", 100).toByteString();
    freeze(List.of(process(owner())), -300, -120);
    // It takes many lanes to fill an owner, since each keeps to its credit.
    for (int lane = 0; lane < 14; lane++) {
      Gateway crowded = gateway("crowded" + lane, List.of(owner().name));
      crowded.watch(LOT);
      at(
          -290,
          () ->
              crowded.tell(
                  router -> {
                    for (int i = 0; i < 4000; i++) {
                      Clients.bid(router, noise, _ -> {});
                    }
                  }));
    }
    List<Result> retried = bidAt(-150, 0);

    LotEntry lot = closed();
    assertThat(retried.getFirst().getReceipt().getAt()).isGreaterThan(end);
    assertThat(lot.getView().getPrice()).isEqualTo(amount);
  }

  @Test
  void aLaneThatAlwaysTurnsBidsAwayLosesItsLeaseAndTheLotThenCloses() {
    open(0);
    at(
        -500,
        () ->
            addLane(
                watermark -> {
                  watermark
                      .getShardsBuilderList()
                      .forEach(s -> s.setTurnedAwayAt(watermark.getHeartbeat()));
                  return watermark;
                }));

    assertThat(closed().getView().getEndsAt() - end).isBetween(10_000L, 25_000L);
  }

  @ParameterizedTest
  @ValueSource(longs = {3000, 60_000})
  void aLaneThatIsAlwaysBehindDelaysACloseByNoMoreThanThat(long lag) {
    open(0);
    at(-500, () -> addLane(watermark -> watermark.setHeartbeat(watermark.getHeartbeat() - lag)));

    var lot = lotAt(Math.max(60_000, lag + 5000));
    assertThat(lot.getView().getStatus()).matches(Messages::isClosed);
    assertThat(closedAt(lot) - end).isBetween(0L, lag + 500);
  }

  @Test
  void noWaitForGatewaysIsTooLongWhileNoneIsRunning() {
    open(0);
    at(-2000, () -> cluster.gateways.forEach(gateway -> gateway.process.kill(true)));
    at(900_000, () -> cluster.gateways.replaceAll(old -> cluster.newGateway(old.process.name)));
    List<Result> retried = bidAt(902_000, 0);

    assertThat(lotAt(905_000).getView().getPrice()).isEqualTo(amount);
    assertThat(retried).singleElement().matches(Result::hasReceipt);
  }

  private void freeze(List<SimProcess> processes, long from, long until) {
    at(from, () -> processes.forEach(SimProcess::pause));
    at(until, () -> processes.forEach(SimProcess::resume));
  }

  private static long closedAt(LotEntry lot) {
    return lot.getSettlement().getSettlement().getClosedAt();
  }

  private static SimProcess process(Machine machine) {
    return Objects.requireNonNull(machine.running()).process();
  }
}
