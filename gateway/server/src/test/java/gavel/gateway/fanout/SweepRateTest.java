package gavel.gateway.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SweepRateTest {
  private final SweepRate rate = new SweepRate();

  @ParameterizedTest
  @CsvSource({"10000, 20000", "100000, 2000"})
  void settlesOnTheWatchersThatAFifthOfASecondReaches(long nanosAWrite, int watchers) {
    for (int slice = 0; slice < 10_000; slice++) {
      rate.swept(40, 40 * nanosAWrite);
    }
    assertThat(rate.median()).isBetween(watchers * 98 / 100, watchers * 102 / 100);
  }

  @Test
  void aFreezeOfAnyLengthCostsNothing() {
    for (int sample = 0; sample < 4; sample++) {
      rate.swept(25_000, 250_000_000);
    }
    assertThat(rate.median()).as("too few samples").isZero();
    rate.swept(20_000, 60_000_000_000L);
    assertThat(rate.median()).isEqualTo(20_000);
  }
}
