package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Rostrum;
import gavel.protocol.auction.SaleTerms;
import gavel.routing.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise 7 in a live sale, where the lot's end is when the clerk, on gateway 0, hammers it. */
class LiveHammerTest extends ClosingLot {
  private final List<Result> answers = new ArrayList<>();
  private long answeredAt;

  LiveHammerTest() {
    super(Scenario.calm(3));
  }

  @BeforeEach
  void putALotWithOneBidOnTheBlock() {
    world.run(5000);
    var terms = terms().setKind(SaleTerms.Kind.LIVE);
    var lot = Command.newBuilder();
    lot.getPutLotBuilder().setLot(LOT.id()).setTitle("Vase").setOpening(100);
    clients.staff(
        LOT.sale(),
        Command.newBuilder().setPutSale(terms),
        _ -> clients.staff(LOT.sale(), lot, _ -> cluster.gateways.forEach(g -> g.watch(LOT))));
    world.run(2000);
    end = world.time() + 15_000;
    act(command(Rostrum.Action.OPEN));
    bidAt(-14_000, 1);
    world.run(3000);
    answers.clear();
  }

  @Test
  void aHealthyHammerWaitsOnlyForARoundTrip() {
    hammerAtTheEnd();
    assertThat(answers).singleElement().matches(Result::hasLot);
    assertThat(answeredAt - end).isLessThan(50);
  }

  @Test
  void aHammerDoesNotOvertakeABidOnALinkThatBlinks() {
    cut(cluster.gateways.subList(1, 2), List.of(owner().name), -600, 300);
    assertTheBidComesFirst(bidAt(-550, 1));
  }

  @Test
  void aHammerWaitsForJammedDoorsThoughTheyWereJammedLongBefore() {
    end += 60_000;
    jamDoors(-55_000, 5000);
    assertTheBidComesFirst(bidAt(5000, 1));
  }

  @Test
  void aHammerWaitsForALaneWithNoLeaseWhoseBiddersUseTheSale() {
    Gateway sick = cluster.gateways.get(1);
    sick.tell(router -> router.onLeaseLost(() -> leaseLostAt = world.time()));
    at(
        -11_500,
        () ->
            cluster.machines.forEach(it -> cluster.network.slow(sick.process.name, it.name, 500)));
    at(-3000, () -> sick.visit(LOT.sale()));
    retryAtGateway = 0;
    assertTheBidComesFirst(bidAt(-110, 1));
    assertThat(leaseLostAt).isLessThan(end - 4000);
  }

  @Test
  void aHammerDoesNotWaitForAnotherSalesBid() {
    String other = anotherSaleInTheShard();
    var bid = command(LOT.id(), 100).toBuilder().setSale(other).build().toByteString();
    at(-200, () -> cluster.network.requestsLostFrom = cluster.gateways.get(1).process.name);
    at(-110, () -> send(bid, 1, new ArrayList<>()));
    at(1500, () -> cluster.network.requestsLostFrom = "");
    hammerAtTheEnd();
    assertThat(answeredAt - end).isBetween(0L, 50L);
  }

  @Test
  void aHammerDoesNotWaitForAnotherSalesHeldBid() {
    String other = anotherSaleInTheShard();
    at(-200, () -> cluster.gateways.get(1).tell(router -> router.intake().hold(other)));
    hammerAtTheEnd();
    assertThat(answeredAt - end).isBetween(0L, 50L);
  }

  @Test
  void aHammerWaitsForItsOwnHousesBacklogAlone() {
    putOff(cluster.gateways.get(1), "another", -300, 1500, _ -> {});
    putOff(cluster.gateways.get(1), Messages.HOUSE, -200, 700, _ -> {});
    hammerAtTheEnd();
    assertThat(answeredAt - end).isBetween(700L, 800L);
  }

  @Test
  void aHammerWaitsForALostGatewaysBidderToMove() {
    at(-300, () -> cluster.gateways.remove(1).process.kill(false));
    assertTheBidComesFirst(bidAt(2000, 0));
  }

  @Test
  void aHammerWaitsForAnUnansweredBidThoughALaterOneIsTurnedAway() {
    Gateway full = cluster.gateways.get(1);
    at(-200, () -> cluster.network.requestsLostFrom = full.process.name);
    at(100, () -> full.tell(router -> router.turnedAway(LOT.sale())));
    at(1500, () -> cluster.network.requestsLostFrom = "");
    assertTheBidComesFirst(bidAt(-110, 1));
  }

  @Test
  void aHammerWaitsForTheRetryOfABidThatWasTurnedAway() {
    at(
        -3000,
        () ->
            addLane(
                watermark -> {
                  long since = world.time() - (end - 500);
                  if (since >= 0) {
                    watermark
                        .getShardsBuilderList()
                        .forEach(shard -> shard.setTurnedAwayAt(watermark.getHeartbeat() - since));
                  }
                  return watermark;
                }));
    assertTheBidComesFirst(bidAt(500, 1));
  }

  @Test
  void neitherALostGatewayNorOneThatKeepsRefusingStopsTheSale() {
    at(-300, () -> cluster.gateways.remove(1).process.kill(false));
    cluster.gateways.add(cluster.newGateway("gateway-3"));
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
    hammerAtTheEnd();
    assertThat(answers).singleElement().matches(Result::hasLot);
    assertThat(answeredAt - end).isBetween(10_000L, 15_000L);
  }

  @ParameterizedTest
  @ValueSource(longs = {5000, 30_000})
  void theFirstGatewayBackFromAnOutageDoesNotCarryTheHammerPastTheOthers(long outage) {
    end += outage;
    List<String> ledgers = cluster.machines.stream().map(machine -> machine.name).toList();
    cut(cluster.gateways.subList(0, 1), ledgers, -outage, 0);
    cut(cluster.gateways.subList(1, 2), ledgers, -outage, 700);
    assertTheBidComesFirst(bidAt(-900, 1));
  }

  @Test
  void aHammerWaitsForRetriesWhenGatewaysComeBackToLedgersThatRestarted() {
    at(-9000, () -> cluster.machines.forEach(machine -> machine.stop(true)));
    at(-8000, () -> cluster.gateways.forEach(gateway -> gateway.process.kill(false)));
    at(-7000, () -> cluster.machines.forEach(Machine::start));
    at(-1, () -> cluster.gateways.replaceAll(old -> cluster.newGateway(old.process.name + "b")));
    assertTheBidComesFirst(bidAt(1700, 1));
  }

  @Test
  void aRetriedHammerWaitsForBidsThatWereReadSinceItsFirstAttempt() {
    relyOn(1);
    assertARetriedHammerWaitsFor(bidAt(2200, 1));
  }

  @Test
  void soItDoesWhenTheLaggingLaneHasLostItsLeaseAndItsBidderMoves() {
    retryAtGateway = 0;
    assertARetriedHammerWaitsFor(bidAt(2200, 1));
  }

  private void assertARetriedHammerWaitsFor(List<Result> bid) {
    lagBehind(2100);
    ByteString hammer = command(Rostrum.Action.HAMMER);
    at(0, () -> cluster.gateways.getFirst().tell(r -> r.command(LOT.sale(), hammer, _ -> {})));
    at(3200, () -> act(hammer));
    world.run(end + 30_000 - world.time());

    assertThat(bid).singleElement().matches(Result::hasReceipt);
    assertThat(answers.getFirst().getRefusal().getCode()).isEqualTo("stale_version");
  }

  @ParameterizedTest
  @ValueSource(longs = {2500, 8000})
  void aLaneThatLagsLongerThanAnAttemptWaitsDoesNotStopTheSale(long lag) {
    at(-500, () -> addLane(watermark -> watermark.setHeartbeat(watermark.getHeartbeat() - lag)));
    hammerAtTheEnd();
    assertThat(answers).singleElement().matches(Result::hasLot);
    assertThat(answeredAt - end).isBetween(lag, lag + 2500);
  }

  /** Slows gateway 1's messages so gradually that it is never taken for lost. */
  private void lagBehind(long lag) {
    String gateway = cluster.gateways.get(1).process.name;
    for (int step = 0; step <= 20; step++) {
      long delay = lag * step / 20;
      at(
          -10_000 + step * 200L,
          () -> cluster.machines.forEach(node -> cluster.network.slow(gateway, node.name, delay)));
    }
  }

  private void assertTheBidComesFirst(List<Result> bid) {
    hammerAtTheEnd();
    assertThat(bid).singleElement().matches(Result::hasReceipt);
    assertThat(answers.getFirst().getRefusal().getCode()).isEqualTo("stale_version");
  }

  private void hammerAtTheEnd() {
    ByteString hammer = command(Rostrum.Action.HAMMER);
    at(0, () -> act(hammer));
    world.run(end + 30_000 - world.time());
  }

  private ByteString command(Rostrum.Action action) {
    LotView seen = Objects.requireNonNull(evidence.newestView(LOT));
    return Command.newBuilder()
        .setActor(Messages.STAFF)
        .setSale(LOT.sale())
        .setKey(clients.newKey())
        .setRostrum(
            Rostrum.newBuilder().setLot(LOT.id()).setAction(action).setVersion(seen.getVersion()))
        .build()
        .toByteString();
  }

  private void act(ByteString command) {
    cluster
        .gateways
        .getFirst()
        .<ByteString>request(
            (router, done) -> router.command(LOT.sale(), command, done),
            outcome -> {
              if (outcome instanceof Outcome.Done<ByteString>(ByteString bytes)) {
                answers.add(Messages.parse(Result.parser(), bytes));
                answeredAt = world.time();
              } else {
                world.after(100, () -> act(command));
              }
            });
  }
}
