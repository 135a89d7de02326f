package gavel.gateway.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LapRateTest {
  private final LapRate rate = new LapRate();
  private long now;

  @Test
  void onlyAStormMeasuresItAndTheTimeBetweenSlicesCounts() {
    sweep(150, 0, 50);
    assertThat(rate.watchersInGoodTime()).isZero();
    sweep(100, 6_000, 4);
    assertThat(rate.watchersInGoodTime()).isEqualTo(5_000);
    sweep(100, 0, 4);
    sweep(150, 0, 50);
    assertThat(rate.watchersInGoodTime()).isEqualTo(5_000);
  }

  private void sweep(int writesASlice, int stillQueued, long millisApart) {
    for (int slice = 0; slice < 1_000; slice++) {
      now += millisApart * 1_000_000;
      rate.swept(writesASlice, stillQueued, now);
    }
  }
}
