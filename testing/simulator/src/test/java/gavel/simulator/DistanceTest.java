package gavel.simulator;

import static gavel.simulator.Geography.HONG_KONG;
import static gavel.simulator.Geography.LONDON;
import static gavel.simulator.Geography.NEW_YORK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.ports.Deadlines;
import gavel.ports.Link;
import gavel.protocol.auction.Result;
import gavel.simulator.WorldSale.Attempt;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Regions that are 80, 200 and 280 ms apart. */
class DistanceTest {
  private static final List<String> AT_HOME = List.of(LONDON, LONDON, LONDON);

  /** Each seed but the first has once moved an end. See journal/distance.md. */
  @ParameterizedTest
  @CsvSource({
    "lon lon lon, 0, 1",
    "lon lon lon, 0.01, 1",
    "lon lon lon, 0.01, 8",
    "lon lon lon, 0.01, 26",
    "lon nyc hkg, 0, 1",
    "lon nyc hkg, 0.01, 1",
    "lon nyc hkg, 0.01, 9",
    "lon nyc hkg, 0.01, 20",
    "lon nyc hkg, 0.01, 32"
  })
  void distanceCostsNoErrorLeaseOwnerOrEnd(String replicas, double loss, long seed) {
    var sale = new WorldSale(seed, List.of(replicas.split(" ", -1)), 30);
    sale.cluster.network.geography.loss = loss;
    List<String> lost = new ArrayList<>();
    for (String region : Geography.REGIONS) {
      sale.in(region).tell(router -> router.onLeaseLost(() -> lost.add(region)));
    }
    List<Result> inTime = new ArrayList<>();
    sale.ends.forEach(
        (lot, end) -> {
          sale.at(end - 120, () -> sale.bid(HONG_KONG, lot, inTime::add));
          sale.at(end + sale.world.between(-100, 300), () -> sale.bid(HONG_KONG, lot, _ -> {}));
        });
    long tokens = sale.tokens();
    sale.keepBidding();
    sale.runToTheEnd();
    assertThat(sale.attempts).noneMatch(Attempt::failed);
    assertThat(lost).isEmpty();
    assertThat(sale.tokens()).isEqualTo(tokens);
    assertThat(sale.moved()).isEmpty();
    assertThat(inTime).hasSize(30).allMatch(Result::hasReceipt);
  }

  /** A commit takes 200 ms to Hong Kong and back, and its busy disk adds 350. */
  @Test
  void withARegionDownLateBidsMoveNoEndThoughCommitsTakeHalfASecond() {
    var sale = new WorldSale(1, Geography.REGIONS, 20);
    var _ = new RegionFaults(sale.cluster).lose(NEW_YORK);
    sale.world.run(10_000);
    sale.planAsMoved();
    sale.cluster.machines.getLast().disk.delay(350);
    sale.ends.forEach(
        (lot, end) -> {
          if (end > sale.world.time() + 1000) {
            sale.at(end - 300, () -> sale.bid(LONDON, lot, _ -> {}));
          }
        });
    sale.runToTheEnd();
    assertThat(sale.moved()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void oneSlowClockMakesNoCloseLate(int ledger) {
    var sale = new WorldSale(1, Geography.REGIONS, 8);
    sale.cluster.machines.get(ledger).clockStep = -60_000;
    sale.runToTheEnd();
    assertThat(sale.lateness()).allMatch(late -> late <= 350);
  }

  @Test
  void aFarLinkThatIsReplacedGoesOnDatingItsBids() {
    var sale = new WorldSale(1, AT_HOME, 1);
    List<Result> inTime = new ArrayList<>();
    SimProcess far = sale.in(HONG_KONG).process;
    sale.ends.forEach(
        (lot, end) -> {
          sale.at(end - 2000, () -> sale.bid(HONG_KONG, WorldSale.HOT, _ -> {}));
          sale.at(end - 1150, () -> far.execute(() -> List.copyOf(far.links).forEach(Link::close)));
          sale.at(end - 120, () -> sale.bid(HONG_KONG, lot, inTime::add));
        });
    sale.runToTheEnd();
    assertThat(inTime).singleElement().matches(Result::hasReceipt);
    assertThat(sale.moved()).isEmpty();
  }

  @Test
  void closesWaitForOneRoundTripThoughFarBidsAreUnanswered() {
    var sale = new WorldSale(1, AT_HOME, 15);
    sale.keepBidding();
    sale.runToTheEnd();
    assertThat(sale.lateness()).allMatch(late -> late <= Geography.LONGEST_MILLIS + 100);
  }

  @Test
  void aQuorumAcrossRegionsCostsAReceiptOneCommitAndACloseTwo() {
    long commit = 100;
    var sale = new WorldSale(1, Geography.REGIONS, 3);
    sale.keepStorming();
    sale.runToTheEnd();
    assertThat(sale.attempts)
        .filteredOn(it -> it.region().equals(LONDON))
        .allMatch(it -> it.answeredAt() - it.sentAt() <= commit + 10);
    long watermark = Geography.LONGEST_MILLIS - Deadlines.SLACK + 30;
    assertThat(sale.lateness()).allMatch(late -> late <= watermark + 2 * commit);
  }

  @Test
  void aFarBidFromWellAfterTheEndIsRefused() {
    var sale = new WorldSale(1, AT_HOME, 5);
    List<Result> late = new ArrayList<>();
    sale.ends.forEach((lot, end) -> sale.at(end + 170, () -> sale.bid(HONG_KONG, lot, late::add)));
    sale.runToTheEnd();
    assertThat(late).hasSize(5).noneMatch(Result::hasReceipt);
    assertThat(sale.moved()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20_000})
  void aNodeThatStartsEmptyInAnotherRegionIsSentNoShard(int downMillis) {
    var sale = new WorldSale(1, AT_HOME, 30);
    sale.keepBidding();
    sale.world.run(3000);
    Machine stray = sale.cluster.machines.getLast();
    stray.stop(false);
    stray.disk.wipe();
    stray.stopFounding();
    sale.world.run(downMillis);
    sale.cluster.network.geography.put(stray.name, Geography.NEW_YORK);
    stray.start();

    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 1000; i++) {
                sale.world.run(20);
                assertThat(Cluster.replicasOn(stray)).noneMatch(it -> it.getApplied() > 0);
              }
            })
        .hasStackTraceContaining("is in region lon for good");
  }

  @Test
  void aLinkThatIsUsuallyOverTheCeilingLosesItsLease() {
    var sale = new WorldSale(1, AT_HOME, 1);
    String name = sale.in(HONG_KONG).process.name;
    sale.cluster.network.impair(name, new SimNetwork.Impairment(() -> 50, () -> 50));
    List<String> lost = new ArrayList<>();
    sale.in(HONG_KONG).tell(router -> router.onLeaseLost(() -> lost.add(name)));
    sale.world.run(70_000);
    assertThat(lost).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({"lon nyc hkg", "lon lon nyc nyc hkg"})
  void bidsAreDecidedSoonAfterTheHomeRegionIsLost(String replicas) {
    var sale = new WorldSale(1, List.of(replicas.split(" ", -1)), 5);
    sale.keepBidding();
    sale.world.run(3000);
    assertThat(sale.ownersRegion()).isEqualTo(LONDON);
    long lostAt = sale.world.time();
    var _ = new RegionFaults(sale.cluster).lose(LONDON);
    sale.world.run(5000);
    assertThat(sale.attempts)
        .filteredOn(it -> it.region().equals(NEW_YORK) && it.sentAt() > lostAt && !it.failed())
        .anyMatch(it -> it.answeredAt() < lostAt + 2000);
  }

  @Test
  void anOwnerWhoseLastFollowerIsFarOutlastsLostPackets() {
    var sale = new WorldSale(1, Geography.REGIONS, 20);
    var _ = new RegionFaults(sale.cluster).lose(NEW_YORK);
    sale.world.run(5000);
    long tokens = sale.tokens();
    sale.cluster.network.geography.loss = 0.01;
    sale.keepBidding();
    sale.runToTheEnd();
    assertThat(sale.tokens()).isEqualTo(tokens);
  }

  @Test
  void faultsOfRegionsKeepThePromises() {
    assertThat(Seeds.run(0, 10, Faults.REGIONAL)).filteredOn(it -> it.broken() != null).isEmpty();
  }
}
