package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.ports.Deadlines;
import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.Result;
import gavel.routing.Outcome;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise 7 for the bidders of gateway 1 as it loses its lease, and what others notice of that. */
class LostLeaseTest extends ClosingLot {
  private final Gateway sick = cluster.gateways.get(1);
  private long sentAwayAt = Long.MAX_VALUE;

  LostLeaseTest() {
    super(Scenario.calm(3));
  }

  @BeforeEach
  void openALot() {
    open(0);
    sick.tell(router -> router.onLeaseLost(() -> sentAwayAt = Math.min(sentAwayAt, world.time())));
  }

  /** The end falls before the revocation, in its notice, and after the release or the expiry. */
  static List<Arguments> lags() {
    List<Arguments> lags = new ArrayList<>();
    for (long before = 1000; before <= 12_000; before += 1100) {
      for (long lag : List.of(500L, 3000L, 20_000L)) {
        lags.add(Arguments.of(lag, before, true));
        lags.add(Arguments.of(lag, before, false));
      }
    }
    return lags;
  }

  @ParameterizedTest
  @MethodSource("lags")
  void theBiddersOfALaggingLaneLoseNothing(long lag, long before, boolean outbound) {
    cluster.gateways.remove(sick);
    lag(lag, -before, outbound);
    List<Result> answers = bidAndMove(-110);

    assertThat(lotAt(14_000).getView().getStatus()).matches(Messages::isClosed);
    assertThat(answers).singleElement().matches(Result::hasReceipt);
  }

  @Test
  void aLaneThatHasReleasedItsLeaseAndHasNoBiddersDelaysNoEnd() {
    cluster.gateways.remove(sick);
    lag(500, -12_000, true);
    assertClosesOnTime(10);
  }

  @Test
  void aLaneThatHasReleasedItsLeaseMovesNoEnd() {
    cluster.gateways.remove(sick);
    lag(500, -12_000, true);
    at(-900, () -> sick.tell(router -> router.turnedAway(LOT.sale())));
    assertClosesJustAfter(waitFor(500));
  }

  /** Until this bid arrives, the owner has heard the same as in the last case. */
  @Test
  void soThatCloseCannotComeSooner() {
    lag(500, -12_000, true);
    at(-900, () -> sick.tell(router -> router.turnedAway(LOT.sale())));
    retryAtGateway = 0;
    List<Result> answers = bidAt(-105, 1);
    at(0, () -> cluster.gateways.remove(sick));

    world.run(end + 390 - world.time());
    assertThat(answers).isEmpty();
    closed();
    assertThat(answers).singleElement().matches(Result::hasReceipt);
  }

  @Test
  void aSlowBidFromALaneWithNoLeaseMovesNoEnd() {
    lag(1600, -12_900, true);
    retryAtGateway = 0;
    List<Result> answers = bidAt(-1800, 1);
    at(0, () -> cluster.gateways.remove(sick));

    assertClosesJustAfter(waitFor(1600));
    assertThat(answers).singleElement().matches(Result::hasReceipt);
  }

  @Test
  void aBidThatIsRefusedForWantOfALeaseStillCountsIfItArrivesInTime() {
    at(-6000, sick.process::pause);
    at(-700, sick.process::resume);
    List<Result> answers = bidAndMove(-110);

    assertClosesOnTime(10);
    assertThat(sentAwayAt).isLessThan(end - 110);
    assertThat(answers).singleElement().matches(Result::hasReceipt);
  }

  @ParameterizedTest
  @ValueSource(longs = {300, 500, 1200, 1450})
  void anEndWaitsForALaneWithNoLeaseWhoseBiddersUseItsSale(long lag) {
    lag(lag, -12_900, true);
    at(-3000, () -> sick.visit(LOT.sale()));
    retryAtGateway = 0;
    List<Result> answers = bidAt(-110, 1);
    at(0, () -> cluster.gateways.remove(sick));

    // The watermark comes behind the bid, and both take one lag.
    assertClosesJustAfter(waitFor(lag));
    assertThat(sentAwayAt).isLessThan(end - Deadlines.REVOKE);
    assertThat(answers).singleElement().matches(Result::hasReceipt);
  }

  @Test
  void itAlsoWaitsForAFirstBidThatSuchALaneSaysItHolds() {
    lag(500, -12_000, true);
    bidAfterAHold(-1000, 200, sick);
    at(0, () -> cluster.gateways.remove(sick));

    assertThat(closed().getView().getPrice()).isEqualTo(100);
  }

  /** An open bug. One bout is borne for 10 s, since it may be a storm that will pass. */
  @Test
  @Tag("known-limit")
  void aLaneThatRefusesWithoutABreakIsKnownToMoveItsSaleFar() {
    cluster.gateways.remove(sick);
    for (long at = -1000; at < 40_000; at += 50) {
      at(at, () -> sick.tell(router -> router.turnedAway(LOT.sale())));
    }
    assertThat(closed().getView().getEndsAt() - end).isBetween(18_000L, 20_000L);
  }

  @Test
  void thatWaitIsBounded() {
    lag(3000, -12_900, true);
    at(-5000, () -> sick.visit(LOT.sale()));
    at(0, () -> cluster.gateways.remove(sick));
    assertClosesJustAfter(waitFor(3000));
  }

  @Test
  void itsBiddersInAnotherSaleOfTheShardDelayNothing() {
    String other = anotherSaleInTheShard();
    lag(500, -10_000, true);
    at(-3000, () -> sick.visit(other));
    at(0, () -> cluster.gateways.remove(sick));
    assertClosesOnTime(10);
  }

  @Test
  @Tag("known-limit")
  void aBidThatLagsByMoreThanThatWaitIsKnownToLose() {
    lag(3000, -12_900, true);
    at(-5000, () -> sick.visit(LOT.sale()));
    retryAtGateway = 0;
    List<Result> answers = bidAt(-110, 1);

    world.run(end + 8000 - world.time());
    assertThat(answers.getFirst().getRefusal().getCode()).isEqualTo("closed");
  }

  @Test
  @Tag("known-limit")
  void aBidThatALaneWithNoLeaseRefusesIsKnownToLose() {
    lag(500, -12_000, true);
    at(-3000, () -> sick.visit(LOT.sale()));
    at(-110, () -> sick.tell(router -> router.turnedAway(LOT.sale())));
    List<Result> retry = bidAt(1500, 0);

    world.run(end + 5000 - world.time());
    assertThat(retry.getFirst().getRefusal().getCode()).isEqualTo("closed");
  }

  /** A bidder with no stream, and no balancer, hears of the loss only by bidding. */
  @Test
  @Tag("known-limit")
  void aFirstBidAtALaggingLaneWithNoLeaseIsKnownToLoseInTheLastSecond() {
    lag(500, -10_000, true);
    retryAtGateway = 0;
    List<Result> answers = bidAt(-110, 1);

    world.run(end + 5000 - world.time());
    assertThat(answers.getFirst().getRefusal().getCode()).isEqualTo("closed");
  }

  @Test
  void aFlappingGatewayCostsOnlyItsFirstGap() {
    for (long at = -12_000; at < 30_000; at += 3000) {
      at(at, sick.process::pause);
      at(at + 2000, sick.process::resume);
    }
    assertClosesOnTime(10);
  }

  @Test
  void bidsThatAreTurnedAwayInAnotherSaleOfTheShardMoveNoEnd() {
    String other = anotherSaleInTheShard();
    for (long at = -3000; at < 3000; at += 50) {
      at(at, () -> sick.tell(router -> router.turnedAway(other)));
    }
    assertClosesOnTime(100);
  }

  @Test
  void anOutageOfTheShardSendsNoBidderAway() {
    cut(cluster.gateways.subList(0, 1), ledgers(), -12_000, -5000);
    cut(List.of(sick), ledgers(), -12_000, -1000);

    closed();
    assertThat(sentAwayAt).isEqualTo(Long.MAX_VALUE);
  }

  /** How long after an end a lane that has the sale's bidders vouches for it, or is given up. */
  private static long waitFor(long lag) {
    return Math.min(lag - Deadlines.SLACK, 1300);
  }

  private void assertClosesOnTime(long within) {
    assertThat(lateness()).isBetween(0L, within);
  }

  /** Any sooner could lose a bid. */
  private void assertClosesJustAfter(long wait) {
    assertThat(lateness()).isBetween(wait, wait + 10);
  }

  private long lateness() {
    LotEntry lot = closed();
    assertThat(lot.getView().getEndsAt()).isEqualTo(end);
    return lot.getSettlement().getSettlement().getClosedAt() - end;
  }

  /** The lag builds up, as a queue does. */
  private void lag(long lag, long from, boolean outbound) {
    String lane = sick.process.name;
    for (long step = 100; step <= lag; step += 100) {
      long delay = step;
      for (String node : ledgers()) {
        at(
            from + step,
            () -> cluster.network.slow(outbound ? lane : node, outbound ? node : lane, delay));
      }
    }
  }

  /** The bidder moves to gateway 0 a second after being sent away, or after a failure. */
  private List<Result> bidAndMove(long fromEnd) {
    List<Result> answers = new ArrayList<>();
    ByteString bid = command(LOT.id(), 100).toByteString();
    at(
        fromEnd,
        () -> {
          Gateway gateway = world.time() - 1000 >= sentAwayAt ? cluster.gateways.getFirst() : sick;
          gateway.<ByteString>request(
              (router, done) -> Clients.bid(router, bid, done),
              outcome ->
                  world.after(
                      outcome instanceof Outcome.Done ? 0 : 1000, () -> send(bid, 0, answers)));
        });
    return answers;
  }

  private List<String> ledgers() {
    return cluster.machines.stream().map(machine -> machine.name).toList();
  }
}
