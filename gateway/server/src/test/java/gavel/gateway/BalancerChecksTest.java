package gavel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BalancerChecksTest {
  private static final long HOUR = 3_600_000;

  private final BalancerChecks checks = new BalancerChecks();
  private long now;

  @ParameterizedTest
  @ValueSource(longs = {1000, 30_000})
  void oneMissedCheckIsBorneAndTwoAreNot(long interval) {
    check(20, interval);
    assertThat(checks.haveStopped(now + 2 * interval + 1000)).isFalse();
    assertThat(checks.haveStopped(now + 2 * interval + 1001)).isTrue();
    assertThat(checks.haveStopped(now + HOUR)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"50, 100", "4, 5000", "20, 60000"})
  void briefOrRareChecksAreNoBalancers(int count, long interval) {
    check(count, interval);
    assertThat(checks.haveStopped(now + HOUR)).isFalse();
  }

  @Test
  void aLongFailureDoesNotHideTheNext() {
    check(20, 1000);
    check(1, HOUR);
    assertThat(checks.haveStopped(now)).isFalse();
    assertThat(checks.haveStopped(now + 8000)).isTrue();
  }

  @Test
  void aClientBeforeTheFirstNewCheckDoesNotHideTheNextFailure() {
    check(20, 1000);
    checks.visited(now += 6000);
    assertThat(checks.haveStopped(now + 1000)).isFalse();
    assertThat(checks.haveStopped(now + 8000)).isTrue();
    check(8, 1000);
    assertThat(checks.haveStopped(now + 8000)).isTrue();
  }

  @Test
  void clientsThatKeepComingShowThatOnlyTheChecksHaveEnded() {
    check(20, 1000);
    for (long at = 6000; at <= 60_000; at += 6000) {
      checks.visited(now + at);
    }
    assertThat(checks.haveStopped(now + HOUR)).isFalse();
  }

  @Test
  void twoClientsFarApartDoNot() {
    check(20, 1000);
    checks.visited(now + 6000);
    checks.visited(now + 60_000);
    assertThat(checks.haveStopped(now + HOUR)).isTrue();
  }

  private void check(int count, long interval) {
    for (int i = 0; i < count; i++) {
      now += interval;
      checks.checked(now);
    }
  }
}
