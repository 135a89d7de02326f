package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.LowerReserve;
import gavel.protocol.auction.Pause;
import gavel.protocol.auction.Result;
import gavel.routing.Outcome;
import gavel.routing.Router;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An end becomes final only on evidence, and a bid is judged by when it really came. */
class FinalEndTest extends ClosingLot {
  FinalEndTest() {
    super(Scenario.calm(3));
  }

  @Test
  void everyLostGatewayCostsAGapHoweverManyCameBefore() {
    open(0);
    for (int loss = 0; loss < 5; loss++) {
      at(-300, () -> cluster.gateways.remove(1).process.kill(false));
      long moved = lotAt(1300).getView().getEndsAt();
      assertThat(moved - end).isBetween(2500L, 3500L);
      end = moved;
      cluster.gateways.add(gateway("spare-" + loss, ledgers()));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noLotClosesOnceTheLastGatewayHasStoppedTakingClients(boolean hasExited) {
    open(0);
    for (Gateway gateway : cluster.gateways) {
      at(-700, () -> gateway.tell(Router::leaving));
      at(hasExited ? -600 : 5000, () -> gateway.tell(Router::stopping));
      at(hasExited ? -500 : 5100, () -> gateway.process.kill(true));
    }
    at(8000, () -> cluster.gateways.replaceAll(old -> cluster.newGateway(old.process.name)));
    List<Result> retried = bidAt(10_000, 0);

    closed();
    assertThat(retried).singleElement().matches(Result::hasReceipt);
  }

  @Test
  void aGatewayThatStopsInGoodOrderDuringAHandOverMovesNoEnd() {
    open(0);
    Machine owner = owner();
    Gateway leaving = cluster.gateways.get(1);
    at(-1000, () -> leaving.tell(Router::stopping));
    at(-999, () -> Objects.requireNonNull(owner.running()).node().agent().handOver(() -> {}));
    at(-998, () -> cluster.gateways.remove(1).process.kill(true));

    assertThat(closed().getView().getEndsAt()).isEqualTo(end);
  }

  @Test
  void aHandOverDoesNotExcuseAGatewayThatHasJustDied() {
    open(0);
    Machine owner = owner();
    at(-300, () -> cluster.gateways.remove(1).process.kill(false));
    at(850, () -> Objects.requireNonNull(owner.running()).node().agent().handOver(() -> {}));
    List<Result> copy = bidAt(400, 0);

    closed();
    assertThat(copy).singleElement().matches(Result::hasReceipt);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void gatewaysThatCannotReachTheOwnerBidByWayOfAnotherNode(int cutOff) {
    open(0);
    cut(cluster.gateways.subList(0, cutOff), List.of(owner().name), -12_000, 600_000);
    List<Outcome<ByteString>> outcomes = attemptAt(-300, 0);

    LotEntry lot = closed();
    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Done.class);
    assertThat(lot.getView().getPrice()).isEqualTo(amount);
    assertThat(lot.getView().getEndsAt()).isEqualTo(end);
    assertThat(cluster.gateways).allMatch(Gateway::isCurrent);
  }

  @Test
  void aBidGetsNoErrorThoughItsLinkDiesAndEveryDialFails() {
    open(0);
    cut(cluster.gateways.subList(0, 1), List.of(owner().name), -8000, -3000);
    List<Outcome<ByteString>> first = attemptAt(-7990, 0);
    List<Outcome<ByteString>> afterwards = attemptAt(-2500, 0);

    closed();
    assertThat(first).singleElement().isInstanceOf(Outcome.Done.class);
    assertThat(afterwards).singleElement().isInstanceOf(Outcome.Done.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"evening", "no-such-sale"})
  void aBidThatFailedBeforeItsSaleWasLocatedHasItsTimeGivenBack(String sale) {
    open(0);
    at(
        -3000,
        () ->
            addLane(
                watermark -> {
                  if (world.time() > end - 500 && world.time() < end) {
                    watermark
                        .addSalesBuilder()
                        .setSale(sale)
                        .setTurnedAwayAt(watermark.getHeartbeat());
                  }
                  return watermark;
                }));

    assertThat(closed().getView().getEndsAt() > end).isEqualTo(sale.equals(LOT.sale()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLinkThatBecomesSlowMakesNoBidEarlierOrLater(boolean toTheOwner) {
    open(0);
    String owner = owner().name;
    String gateway = cluster.gateways.get(1).process.name;
    relyOn(1);
    at(
        -10_000,
        () ->
            cluster.network.slow(toTheOwner ? gateway : owner, toTheOwner ? owner : gateway, 500));
    List<Result> inTime = bidAt(-110, 1);
    List<Result> late = bidAt(30, 1);

    assertThat(closed().getView().getEndsAt()).isEqualTo(end);
    assertThat(inTime).singleElement().matches(Result::hasReceipt);
    assertThat(late.getFirst().getRefusal().getCode()).isEqualTo("closed");
  }

  @Test
  void aBidThatALinkWhichWasNeverQuickCannotDateMovesTheEnd() {
    open(0);
    cluster.network.slow(owner().name, "gateway-3", 400);
    cluster.gateways.add(gateway("gateway-3", ledgers()));
    relyOn(2);
    List<Result> vague = bidAt(200, 2);

    LotEntry lot = closed();
    assertThat(vague.getFirst().getReceipt().getAt()).isGreaterThan(end + 150);
    assertThat(lot.getView().getEndsAt() - end).isBetween(2000L, 3000L);
  }

  @Test
  void aBidThatLayUnreadInAStalledGatewayMovesTheEnd() {
    open(0);
    SimProcess stalled = cluster.gateways.get(1).process;
    at(-1000, stalled::pause);
    at(150, stalled::resume);
    List<Result> unread = bidAt(-600, 1);

    assertThat(closed().getView().getEndsAt() - end).isBetween(2000L, 2500L);
    assertThat(unread).singleElement().matches(Result::hasReceipt);
  }

  @Test
  void lanesThatAreFarBehindAreStillWaitedForIfTheyAreTheMajority() {
    open(0);
    for (long lane = 1; lane <= 3; lane++) {
      long id = lane;
      at(
          -500,
          () ->
              addLane(
                  watermark ->
                      watermark.setLane(id).setHeartbeat(watermark.getHeartbeat() - 20_000)));
    }

    LotEntry lot = closed();
    assertThat(lot.getSettlement().getSettlement().getClosedAt() - end).isGreaterThan(19_000);
    assertThat(lot.getView().getEndsAt()).isEqualTo(end);
  }

  @Test
  void aHeldBidIsNotToldToRetryWhileAGapIsCommitting() {
    open(0);
    at(-300, () -> cluster.gateways.remove(1).process.kill(false));
    // The gap is stamped about 1.2 s after the end. The owner's commits then come to take 1.3 s,
    // so gradually that nobody calls an election.
    String owner = owner().name;
    for (int step = 0; step <= 26; step++) {
      long delay = step * 50L;
      at(
          -4200 + step * 200L,
          () -> ledgers().forEach(node -> cluster.network.slow(node, owner, delay)));
    }
    at(2600, () -> ledgers().forEach(node -> cluster.network.slow(node, owner, 0)));
    List<Result> held = bidAt(500, 0);

    closed();
    assertThat(held).singleElement().matches(Result::hasReceipt);
  }

  @Test
  void aRivalCanAnswerABidThatWasSlowToCommit() {
    open(500);
    at(-250, () -> cluster.machines.forEach(machine -> machine.disk.stall()));
    at(500, () -> cluster.machines.forEach(machine -> machine.disk.unstall()));
    bidAt(-200, 0);
    List<Result> answer = bidAt(600, 1);

    closed();
    assertThat(answer).singleElement().matches(Result::hasReceipt);
  }

  @Test
  void staffAreNotToldThatALotHasClosedWhileItsEndMayMove() {
    open(0);
    at(-500, () -> cluster.gateways.remove(1).process.kill(false));
    var lower = Command.newBuilder().setLowerReserve(LowerReserve.newBuilder().setLot(LOT.id()));
    List<Result> answers = new ArrayList<>();
    at(300, () -> clients.staff(LOT.sale(), lower, answers::add));

    assertThat(closed().getView().getEndsAt()).isGreaterThan(end);
    assertThat(answers).singleElement().matches(Result::hasLot);
  }

  @Test
  void aPauseAfterTheEndDoesNotReviveTheLot() {
    open(0);
    SimProcess stalled = cluster.gateways.remove(1).process;
    at(-200, stalled::pause);
    at(700, stalled::resume);
    var pause = Command.newBuilder().setPause(Pause.getDefaultInstance());
    at(300, () -> clients.staff(LOT.sale(), pause, _ -> {}));
    List<Result> late = bidAt(3000, 0);

    lotAt(5000);
    assertThat(late.getFirst().getRefusal().getCode()).isEqualTo("closed");
  }

  /** The pause waits for the first end, and is then logged in one entry with a late bid. */
  @Test
  void aPauseDoesNotStrandTheBidsThatWaitedForAnEnd() {
    open(0);
    var second = Command.newBuilder();
    second.getPutLotBuilder().setLot("2").setTitle("Urn").setOpening(100).setEndsAt(end + 150);
    clients.staff(LOT.sale(), second, _ -> {});
    String lagging = cluster.gateways.remove(1).process.name;
    at(-1000, () -> cluster.network.slow(lagging, owner().name, 400));
    var pause = Command.newBuilder().setPause(Pause.getDefaultInstance());
    at(50, () -> clients.staff(LOT.sale(), pause, _ -> {}));
    List<Result> late = new ArrayList<>();
    // Other bids fill the pipeline behind the entry that makes the first end final.
    at(300, () -> cluster.machines.forEach(machine -> machine.disk.stall()));
    for (long time = 360; time < 400; time += 5) {
      bidAt(time, 0);
    }
    at(399, () -> send(command("2", 100).toByteString(), 0, late));
    at(400, () -> cluster.machines.forEach(machine -> machine.disk.unstall()));

    lotAt(0);
    assertThat(late).extracting(bid -> bid.getRefusal().getCode()).containsExactly("paused");
  }

  /**
   * Expected to fail: to an owner, such a gateway is a dead one. This pins what happens instead.
   */
  @Test
  @Tag("known-limit")
  void aGatewayThatReachesNoLedgerForLongIsKnownToLoseItsBidders() {
    open(0);
    cut(cluster.gateways.subList(1, 2), ledgers(), -6000, 3000);
    List<Outcome<ByteString>> first = attemptAt(-500, 1);
    List<Result> retried = bidAt(800, 0);

    closed();
    assertThat(first).singleElement().isInstanceOf(Outcome.Failed.class);
    assertThat(retried.getFirst().getRefusal().getCode()).isEqualTo("closed");
  }

  /** Expected to fail likewise: a zone is cut off, with its gateway and a follower in it. */
  @Test
  @Tag("known-limit")
  void aGatewayThatReachesOnlyACutOffLedgerIsKnownToLoseItsBidders() {
    open(0);
    String owner = owner().name;
    String near = ledgers().stream().filter(name -> !name.equals(owner)).findFirst().orElseThrow();
    List<String> zone = List.of(near, cluster.gateways.get(1).process.name);
    List<String> far = ledgers().stream().filter(name -> !name.equals(near)).toList();
    var cuts = List.of(new SimNetwork.Cut(zone, far), new SimNetwork.Cut(far, zone));
    at(-6000, () -> cuts.forEach(cluster.network::cut));
    at(3000, () -> cuts.forEach(cluster.network::mend));
    List<Outcome<ByteString>> first = attemptAt(-500, 1);
    List<Result> retried = bidAt(800, 0);

    closed();
    assertThat(first).singleElement().isInstanceOf(Outcome.Failed.class);
    assertThat(retried.getFirst().getRefusal().getCode()).isEqualTo("closed");
  }

  @Test
  void aGatewayThatWakesAndIsSlowToLinkIsWaitedForIfItHadTheSalesBidders() {
    open(0);
    SimProcess stalled = cluster.gateways.get(1).process;
    at(-7000, () -> cluster.gateways.get(1).visit(LOT.sale()));
    at(-6000, stalled::pause);
    at(-300, stalled::resume);
    cut(cluster.gateways.subList(1, 2), List.of(owner().name), -400, 100);
    List<Result> inTime = bidAt(-200, 1);

    assertThat(closed().getView().getEndsAt()).isEqualTo(end);
    assertThat(inTime).singleElement().matches(Result::hasReceipt);
  }

  @ParameterizedTest
  @ValueSource(longs = {-450, -100, 300})
  void aBidThatACutOffGatewayRefusedEarnsTimeIfTheCutEndsSoon(long back) {
    open(0);
    at(-7000, () -> cluster.gateways.get(1).visit(LOT.sale()));
    cut(cluster.gateways.subList(1, 2), ledgers(), -6000, back);
    retryAtGateway = 0;
    List<Result> inTime = bidAt(-800, 1);

    assertThat(closed().getView().getEndsAt()).isLessThan(end + 3500);
    assertThat(inTime).singleElement().matches(Result::hasReceipt);
  }

  @Test
  void soDoesOneAtAGatewayThatHasRecoveredFromACrashAndWhoseLinksAreReset() {
    open(0);
    at(-9000, () -> cluster.restartGateway(1, true));
    world.run(end - 8000 - world.time());
    Gateway restarted = cluster.gateways.get(1);
    bidAt(-5000, 1);
    cut(List.of(restarted), ledgers(), -4000, 300);
    at(-3999, () -> closeLinksTo(restarted));
    retryAtGateway = 0;
    List<Result> inTime = bidAt(-600, 1);

    closed();
    assertThat(inTime).singleElement().matches(Result::hasReceipt);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theCheckCountsABidAsPassedOnOnlyIfItsGatewayEverHadALink(boolean reachesItsSeed) {
    open(0);
    List<String> seed = ledgers().subList(0, 1);
    if (!reachesItsSeed) {
      cluster.network.cut(new SimNetwork.Cut(List.of("new"), seed));
    }
    Gateway started = gateway("new", seed);
    started.replicasOf = _ -> ledgers();
    world.run(end + 2000 - world.time());

    assertThat(started.wasAwaited(LOT.sale(), LongStream.of(end - 3000), end - 110, end))
        .isEqualTo(reachesItsSeed);
  }

  /** Expected to fail likewise: it had none of the sale's bidders when it was given up. */
  @Test
  @Tag("known-limit")
  void aGatewayThatWakesAndIsSlowToLinkIsKnownToLoseItsBidders() {
    // Saving the lot there would count as a use of the sale.
    Gateway unused = cluster.gateways.removeLast();
    open(0);
    cluster.gateways.add(unused);
    unused.watch(LOT);
    SimProcess stalled = unused.process;
    at(-6000, stalled::pause);
    at(-300, stalled::resume);
    cut(cluster.gateways.subList(1, 2), List.of(owner().name), -400, 100);
    List<Result> inTime = bidAt(-200, 1);

    closed();
    assertThat(inTime.getFirst().getRefusal().getCode()).isEqualTo("closed");
  }

  private void closeLinksTo(Gateway gateway) {
    cluster.machines.stream()
        .flatMap(machine -> Objects.requireNonNull(machine.running()).process().links.stream())
        .filter(link -> link.peer().equals(gateway.process.name))
        .toList()
        .forEach(SimLink::close);
  }

  private List<String> ledgers() {
    return cluster.machines.stream().map(machine -> machine.name).toList();
  }

  /** Bids once, with no retry. */
  private List<Outcome<ByteString>> attemptAt(long fromEnd, int gateway) {
    List<Outcome<ByteString>> outcomes = new ArrayList<>();
    amount += 100;
    ByteString bid = command(LOT.id(), amount).toByteString();
    Gateway through = cluster.gateways.get(gateway);
    at(
        fromEnd,
        () -> through.<ByteString>request((r, done) -> Clients.bid(r, bid, done), outcomes::add));
    return outcomes;
  }
}
