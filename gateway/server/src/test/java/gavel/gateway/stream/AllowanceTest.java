package gavel.gateway.stream;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AllowanceTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void twoSecondsWorthIsFreeAndTheRestIsWaitedFor() {
    var allowance = new Allowance(1_000, 0);
    assertThat(allowance.spend(2_000, 0)).isZero();
    assertThat(allowance.spend(500, 0)).isEqualTo(SECOND / 2);
    assertThat(allowance.spend(0, SECOND / 2)).isZero();
  }

  @Test
  void aLongSilenceSavesUpNoMoreThanThat() {
    var allowance = new Allowance(1_000, 0);
    assertThat(allowance.spend(3_000, 3_600 * SECOND)).isEqualTo(SECOND);
  }
}
