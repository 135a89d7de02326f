package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.Deadlines;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A lot in one of two cells. Both gateways watch it, and the other cell's is its guest. */
class GuestTest extends ClosingLot {
  private static final long VISIT_MILLIS = 8000;

  private final int home;
  private final int guest;

  GuestTest() {
    super(Scenario.calm(3, 6, new CellPlan(2, VISIT_MILLIS, false)));
    open(0);
    home = owner().cell.equals(cluster.gateways.getFirst().cell.name()) ? 0 : 1;
    guest = 1 - home;
  }

  @ParameterizedTest
  @EnumSource(Sickness.class)
  void aSickGatewayWithNoBiddersInTheSaleNeitherDelaysNorMovesItsEnd(Sickness sickness) {
    at(-1500, () -> at(4000, new SickGateway(cluster, guest, sickness)::cure));
    assertClosesOnTime();
  }

  @Test
  void aBidderWhoHasOnlyLookedLosesNothingWhenTheLinkSlows() {
    visitAt(-3000);
    at(-120, () -> slowGuest(900));
    List<Result> answers = bidAt(-110, guest);
    assertThat(closed().getView().getEndsAt()).isEqualTo(end);
    assertThat(answers).singleElement().matches(Result::hasReceipt);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theNextOwnerWaitsForAGuestToo(boolean planned) {
    visitAt(-6000);
    Machine first = owner();
    Machine.Running running = Objects.requireNonNull(first.running());
    at(
        -4000,
        planned
            ? () -> running.process().execute(() -> running.node().agent().handOver(() -> {}))
            : () -> first.stop(true));
    at(-120, () -> slowGuest(900));
    List<Result> answers = bidAt(-110, guest);
    assertThat(closed().getView().getEndsAt()).isEqualTo(end);
    assertThat(answers).singleElement().matches(Result::hasReceipt);
  }

  /** A lane forgets where all sales are when any shard is recovered, while their watches go on. */
  @Test
  void aVisitAsksForTheLeaseThoughNoRequestLooksTheSaleUp() {
    at(-8000, () -> cluster.restartGateway(guest, true));
    visitAt(-3000);
    at(-120, () -> slowGuest(900));
    List<Result> answers = bidAt(-110, guest);
    closed();
    assertThat(answers).singleElement().matches(Result::hasReceipt);
  }

  @Test
  void aGuestsFirstBidCountsIfItsLinkIsSound() {
    List<Result> answers = bidAt(-110, guest);
    assertClosesOnTime();
    assertThat(answers).singleElement().matches(Result::hasReceipt);
  }

  @Test
  void soDoesOneThatItSaysItHolds() {
    bidAfterAHold(-500, 500, guest());
    assertThat(closed().getView().getPrice()).isEqualTo(100);
  }

  @Test
  void aBidMakesItsLaneAGuest() {
    List<Result> first = bidAt(-3000, guest);
    at(-120, () -> slowGuest(900));
    List<Result> second = bidAt(-110, guest);
    closed();
    assertThat(List.of(first, second)).allMatch(answers -> answers.getFirst().hasReceipt());
  }

  /** The owner has heard nothing of this lane's bidders, so it cannot know to wait. */
  @Test
  @Tag("known-limit")
  void aFirstContactOverASlowLinkIsKnownToLoseInTheLastSecond() {
    at(-120, () -> slowGuest(900));
    List<Result> answers = bidAt(-110, guest);
    closed();
    assertThat(answers.getFirst().getRefusal().getCode()).isEqualTo("closed");
  }

  /** An open bug: the lease is the shard's. */
  @Test
  @Tag("known-limit")
  void aSlowGuestWithBiddersInAnotherSaleOfTheShardIsKnownToDelayThisOne() {
    slowTheGuestOfAnotherSale();
    assertThat(closed().getSettlement().getSettlement().getClosedAt() - end).isBetween(800L, 900L);
  }

  /** Until this bid arrives, the owner has heard the same as in the last case. */
  @Test
  void thatDelaySavesAFirstBidThere() {
    slowTheGuestOfAnotherSale();
    List<Result> answers = bidAt(-110, guest);
    closed();
    assertThat(answers).singleElement().matches(Result::hasReceipt);
  }

  private void slowTheGuestOfAnotherSale() {
    String other = anotherSaleInTheShard();
    at(-3000, () -> guest().visit(other));
    at(-120, () -> slowGuest(900));
  }

  /** The end falls before the lease expires, in the gap that this costs, and long after. */
  @ParameterizedTest
  @ValueSource(longs = {300, 1400, 2400, 3000, 3600, 4500, 9000})
  void aGuestThatIsCutOffFromTheCellSendsItsBiddersAwayInTime(long before) {
    List<Long> sentAwayAt = new ArrayList<>();
    guest().tell(router -> router.onLeaseLost(() -> sentAwayAt.add(world.time())));
    visitAt(-11_000);
    visitAt(-5000);
    cutTheCellsApart(-before, 20_000);
    List<Result> answers = new ArrayList<>();
    retryAtGateway = home;
    at(
        -110,
        () -> {
          boolean hasMoved = sentAwayAt.stream().anyMatch(at -> at + 1000 <= world.time());
          send(command(LOT.id(), 100).toByteString(), hasMoved ? home : guest, answers);
        });

    closed();
    assertThat(answers).singleElement().matches(Result::hasReceipt);
    assertThat(sentAwayAt.getFirst()).isLessThan(end - before + Deadlines.SILENCE + 100);
  }

  @Test
  void biddersWhoComeDuringACutAreSentAwayUntilItEnds() {
    cutTheCellsApart(-11_000, -3000);
    visitAt(-6000);
    List<Boolean> lost = new ArrayList<>();
    for (long time : List.of(-3500L, 0L)) {
      at(time, () -> guest().tell(router -> lost.add(router.hasLostLease(LOT.sale()))));
    }

    assertClosesOnTime();
    assertThat(lost).containsExactly(true, false);
  }

  @Test
  void aFailoverSendsNoGuestsBiddersAway() {
    List<Long> sentAwayAt = new ArrayList<>();
    guest().tell(router -> router.onLeaseLost(() -> sentAwayAt.add(world.time())));
    visitAt(-11_000);
    Machine first = owner();
    at(-8000, () -> first.stop(true));

    closed();
    assertThat(sentAwayAt).isEmpty();
  }

  @Test
  void aGatewayThatIsCutOffFromItsOwnCellAdvisesBiddersToMove() {
    cut(cluster.gateways, ledgersOf(home), -9000, -5000);
    cutTheCellsApart(-9000, -5000);
    List<Boolean> unfit = new ArrayList<>();
    Gateway own = cluster.gateways.get(home);
    for (long time : List.of(-8000L, -7400L, -3000L)) {
      at(time, () -> own.tell(router -> unfit.add(router.isUnfitFor(LOT.sale()))));
    }

    closed();
    assertThat(unfit).containsExactly(false, true, false);
  }

  /** The end falls before the gateway's lease could expire, in that gap, and long after. */
  @ParameterizedTest
  @ValueSource(longs = {300, 1400, 2400, 3600, 4500, 9000})
  void aGatewayThatReachesOnlyAnotherCellIsRelayedByThat(long before) {
    for (long time = -12_000; time < 20_000; time += 3000) {
      visitAt(time);
    }
    cut(List.of(cluster.gateways.get(home)), ledgersOf(home), -before, 30_000);
    retryAtGateway = guest;
    List<Result> answers = bidAt(-110, home);

    closed();
    assertThat(answers).singleElement().matches(Result::hasReceipt);
  }

  @Test
  void aGuestThatDiesCostsAGap() {
    visitAt(-3000);
    at(-200, () -> cluster.restartGateway(guest, false));
    assertThat(closed().getView().getEndsAt()).isGreaterThan(end + Deadlines.GAP);
  }

  @Test
  void aGuestThatHasLeftMayDieAtNoCost() {
    visitAt(-12_000);
    List<Boolean> holds = new ArrayList<>();
    for (long time : List.of(-11_000L, -1000L)) {
      at(time, () -> guest().tell(router -> holds.add(router.holdsLease(LOT.sale()))));
    }
    at(-200, () -> cluster.restartGateway(guest, false));
    assertClosesOnTime();
    assertThat(holds).containsExactly(true, false);
  }

  @Test
  void aLaneThatNoLongerNeedsAnotherCellDropsItsLinksThere() {
    visitAt(-12_000);
    at(1000, () -> guest().unwatch(LOT));
    world.allow(10);
    world.run(400_000);
    assertThat(guest().process.links)
        .extracting(SimLink::peer)
        .containsExactlyInAnyOrderElementsOf(ledgersOf(guest));
  }

  @Test
  void withItsOwnGatewayDeadTheLotWaitsForBiddersToBeSteeredToAGuest() {
    at(-9000, () -> cluster.gateways.get(home).process.kill(true));
    List<String> steered = new ArrayList<>();
    at(5000, () -> guest().steer(LOT.sale(), steered::addAll));
    List<Result> answers = bidAt(6000, guest);
    for (long time = 10_000; time < 60_000; time += 5000) {
      visitAt(time);
    }
    world.run(end + 60_000 - world.time());
    assertThat(steered).containsExactly(guest().process.name);
    assertThat(answers).singleElement().matches(Result::hasReceipt);
    assertThat(evidence.firstSeenClosed(LOT)).isBetween(end + 6000 + Deadlines.GAP, world.time());
  }

  @Test
  void aGuestWithBiddersInAnotherSaleIsNoWayInToThisOne() {
    String other = anotherSaleInTheShard();
    for (long time = -6000; time < 20_000; time += 3000) {
      at(time, () -> guest().visit(other));
    }
    at(-5000, () -> cluster.gateways.get(home).process.kill(true));
    List<Result> answers = bidAt(15_000, guest);

    world.run(end + 18_000 - world.time());
    assertThat(answers).singleElement().matches(Result::hasReceipt);
  }

  @Test
  void aGatewayThatHearsOnlyAnotherCellIsNotReady() {
    Gateway own = cluster.gateways.get(home);
    List<String> sales = IntStream.range(0, 12).mapToObj(i -> "other" + i).toList();
    sales.forEach(sale -> clients.staff(sale, Command.newBuilder().setPutSale(terms()), _ -> {}));
    at(-10_000, () -> sales.forEach(own::visit));
    var cuts =
        List.of(
            new SimNetwork.Cut(ledgersOf(guest), ledgersOf(home)),
            new SimNetwork.Cut(ledgersOf(home), ledgersOf(guest)));
    at(-8000, () -> cuts.forEach(cluster.network::cut));
    cut(List.of(own), ledgersOf(home), -8000, -2000);
    List<List<Boolean>> seen = new ArrayList<>();
    for (long time : List.of(-9000L, -4000L, 3000L)) {
      at(time, () -> own.tell(it -> seen.add(List.of(it.isConnected(), it.reachesItsCell()))));
    }

    world.run(end + 4000 - world.time());
    assertThat(seen)
        .containsExactly(List.of(true, true), List.of(true, false), List.of(true, true));
  }

  @Test
  void eitherGatewaySteersToTheSalesOwn() {
    List<String> steered = new ArrayList<>();
    cluster.gateways.forEach(gateway -> gateway.steer(LOT.sale(), steered::addAll));
    world.run(1000);
    assertThat(steered).hasSize(2).containsOnly(cluster.gateways.get(home).process.name);
  }

  /** One of the two cells has the directory, whose owner hears no gateway of the other. */
  @Test
  void cellsThatAreCutApartKeepTheirOwnGatewaysOnTheirLists() {
    List<String> sales = IntStream.range(0, 12).mapToObj(i -> "other" + i).toList();
    sales.forEach(sale -> clients.staff(sale, Command.newBuilder().setPutSale(terms()), _ -> {}));
    world.run(3000);
    List<List<String>> before = listsOf(sales);
    assertThat(Set.copyOf(before)).hasSize(2);

    cutTheCellsApart(-5000, 60_000);
    cut(List.of(cluster.gateways.get(home)), ledgersOf(guest), -5000, 60_000);
    world.run(end + 10_000 - world.time());
    assertThat(listsOf(sales)).isEqualTo(before);
  }

  private List<List<String>> listsOf(List<String> sales) {
    List<List<String>> lists = new ArrayList<>();
    for (Gateway gateway : cluster.gateways) {
      for (String sale : sales) {
        lists.add(new ArrayList<>());
        gateway.steer(sale, lists.getLast()::addAll);
      }
    }
    world.run(Deadlines.ANSWER);
    return lists;
  }

  private Gateway guest() {
    return cluster.gateways.get(guest);
  }

  private List<String> ledgersOf(int gateway) {
    String cell = cluster.gateways.get(gateway).cell.name();
    return cluster.machines.stream().filter(it -> it.cell.equals(cell)).map(it -> it.name).toList();
  }

  private void cutTheCellsApart(long from, long until) {
    List<String> far = new ArrayList<>(ledgersOf(guest));
    far.add(guest().process.name);
    List<String> near = ledgersOf(home);
    var cuts = List.of(new SimNetwork.Cut(near, far), new SimNetwork.Cut(far, near));
    at(from, () -> cuts.forEach(cluster.network::cut));
    at(until, () -> cuts.forEach(cluster.network::mend));
  }

  private void visitAt(long fromEnd) {
    at(fromEnd, () -> guest().visit(LOT.sale()));
  }

  private void slowGuest(long millis) {
    cluster.machines.forEach(node -> cluster.network.slow(guest().process.name, node.name, millis));
  }

  private void assertClosesOnTime() {
    LotEntry lot = closed();
    assertThat(lot.getView().getEndsAt()).isEqualTo(end);
    assertThat(lot.getSettlement().getSettlement().getClosedAt() - end).isBetween(0L, 10L);
  }
}
