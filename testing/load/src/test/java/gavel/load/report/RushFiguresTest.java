package gavel.load.report;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Json;
import gavel.load.plan.Rush;
import gavel.load.trace.Rushed;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class RushFiguresTest {
  private static final Rush RUSH = new Rush(20_000_000, 25_000_000);
  private static final Rushed PROMPT = new Rushed(List.of(row(0, 10, 50, 999)), -24_950_000);

  @Test
  void eachWorkersShareComesEvenlyAndEndsBeforeTheCalm() {
    var bySecond =
        IntStream.range(0, 6_250)
            .mapToObj(i -> Math.floorDiv(RUSH.due(7 + 160 * i), 1_000_000))
            .collect(groupingBy(second -> second, counting()));
    assertThat(bySecond).hasSize(20).containsKeys(-45L, -26L);
    assertThat(bySecond.values()).allMatch(count -> count > 300 && count < 325);
  }

  @Test
  void theLastPageOfAnyWorkerEndsTheRush() {
    JsonNode figures = figures(new Rushed(List.of(row(3, 2_000, 2_040, 1)), -23_000_000));
    assertThat(figures.path("rush_all_current_ms").asInt()).isEqualTo(2_000);
    assertThat(figures.path("rush_current_p99_ms").asInt()).isEqualTo(50);
    assertThat(figures.path("rush_slowest_gateway").asInt()).isEqualTo(3);
  }

  @Test
  void onePageThatNeverGetsInLeavesTheRushUnended() {
    JsonNode figures = figures(new Rushed(List.of(row(0, 10, Rushed.NEVER, 1)), Long.MIN_VALUE));
    assertThat(figures.path("rush_all_current_ms").isNull()).isTrue();
    assertThat(figures.path("rush_never_current").asInt()).isEqualTo(1);
  }

  private static Rushed.Row row(int gateway, long listMillis, long currentMillis, int watchers) {
    return new Rushed.Row(new Rushed.Times(gateway, listMillis, currentMillis), watchers);
  }

  private static JsonNode figures(Rushed other) {
    var figures = new Figures();
    RushFigures.add(figures, RUSH, List.of(PROMPT, other));
    return Json.MAPPER.readTree(figures.json());
  }
}
