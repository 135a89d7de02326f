package gavel.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TokenBucketTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void twoSecondsWorthIsFreeAndTheRestIsWaitedFor() {
    var bucket = new TokenBucket(1_000, 0);
    assertThat(bucket.spend(2_000, 0)).isZero();
    assertThat(bucket.spend(500, 0)).isEqualTo(SECOND / 2);
    assertThat(bucket.spend(0, SECOND / 2)).isZero();
  }

  @Test
  void aLongSilenceSavesUpNoMoreThanThat() {
    var bucket = new TokenBucket(1_000, 0);
    assertThat(bucket.spend(3_000, 3_600 * SECOND)).isEqualTo(SECOND);
  }
}
