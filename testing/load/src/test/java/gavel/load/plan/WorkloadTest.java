package gavel.load.plan;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WorkloadTest {
  private static List<PlannedBid> bids(Scenario scenario, long seed) {
    Plan plan =
        new Plan(
            scenario,
            Clients.SILENT,
            seed,
            "t",
            100,
            scenario == Scenario.FIRST_BIDS ? 20_000 : 2_000,
            20_000,
            3,
            0.333,
            50_000,
            scenario.sales,
            0,
            0,
            false,
            false,
            false,
            Arrivals.NONE);
    List<PlannedBid> bids = new ArrayList<>();
    new Workload(plan).forEachBid(bids::add);
    return bids;
  }

  @ParameterizedTest
  @EnumSource
  void sendsTheBidsAskedForWithAThirdOfThemRetries(Scenario scenario) {
    List<PlannedBid> bids = bids(scenario, 7);
    assertThat(bids.stream().mapToInt(PlannedBid::requests).sum()).isEqualTo(20_000);
    assertThat(20_000 - bids.size()).isBetween(6_400, 6_900);
  }

  @Test
  void nobodyMakesTwoFirstBids() {
    List<PlannedBid> bids = bids(Scenario.FIRST_BIDS, 7);
    assertThat(bids.stream().map(PlannedBid::bidder).distinct().count()).isEqualTo(bids.size());
  }

  @Test
  void burstsLeaveMostOfEachPeriodQuiet() {
    Map<Long, Long> byEighth =
        bids(Scenario.BURSTS, 7).stream()
            .filter(bid -> bid.due() < 3_000_000)
            .collect(groupingBy(bid -> (bid.due() - 1) / (3_000_000 / 32), counting()));
    byEighth.values().removeIf(count -> count < 10);
    assertThat(byEighth).containsOnlyKeys(7L, 15L, 23L, 31L);
  }

  @Test
  void aCrowdLeavesOneLotForTheNext() {
    assertThat(bids(Scenario.LOT_TO_LOT, 7))
        .allMatch(bid -> bid.due() >= bid.lot() * 600_000L)
        .filteredOn(bid -> bid.due() >= (bid.lot() + 1) * 600_000L)
        .as("the snipers")
        .hasSize(5 * 6);
  }

  @ParameterizedTest
  @EnumSource
  void followsFromTheSeedAlone(Scenario scenario) {
    assertThat(bids(scenario, 7)).isEqualTo(bids(scenario, 7)).isNotEqualTo(bids(scenario, 8));
  }
}
