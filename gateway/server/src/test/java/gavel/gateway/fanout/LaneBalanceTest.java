package gavel.gateway.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LaneBalanceTest {
  /** This lane makes 1,000 writes in a window, and has 6,000 sockets queued. */
  @ParameterizedTest
  @CsvSource({
    "300, 6000, true",
    "0, 6000, true",
    "900, 6000, false",
    "300, 1800, false",
    "0, 10, false"
  })
  void aLanePausesOnlyForOneThatGoesRoundACrowdMuchMoreSlowly(
      int othersWrites, int othersQueue, boolean pauses) {
    var balance = new LaneBalance(2);
    assertThat(balance.of(0).isAheadAfter(0, 6_000, 0)).isFalse();
    balance.of(1).isAheadAfter(othersWrites, othersQueue, 0);
    assertThat(balance.of(0).isAheadAfter(500, 6_000, LaneBalance.WINDOW_NANOS / 2)).isFalse();
    assertThat(balance.of(0).isAheadAfter(500, 6_000, LaneBalance.WINDOW_NANOS)).isEqualTo(pauses);
  }
}
