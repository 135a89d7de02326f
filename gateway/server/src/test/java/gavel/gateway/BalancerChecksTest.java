package gavel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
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

  @Test
  void withNoCheckThereIsNoneToMiss() {
    assertThat(checks.haveStopped(HOUR)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1, 1000, 3000", "2, 1000, 3000", "6, 1000, 3000", "50, 100, 3000", "4, 5000, 11000"})
  void aBalancerThatDiesSoonAfterItsFirstCheckIsMissed(int count, long interval, long patience) {
    check(count, interval);
    assertThat(checks.haveStopped(now + 2 * interval)).isFalse();
    assertThat(checks.haveStopped(now + patience + 1)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"5, 1", "5, 2", "20, 1", "20, 3"})
  void outagesInARowAreEachNoticedAsSoonAsTheFirst(int checksBefore, int checksBetween) {
    check(checksBefore, 1000);
    for (long outage : new long[] {2500, 5000, 9000, 20_000, 9000, 9000, 60_000}) {
      check(1, outage);
      check(checksBetween - 1, 1000);
      assertThat(checks.haveStopped(now + 3001)).isTrue();
    }
  }

  @Test
  void soAreThoseOfTwoBalancersThatCheckInTurn() {
    for (long outage : new long[] {700, 700, 700, 700, 700, 700, 5000, 9000}) {
      check(1, outage);
      check(1, 300);
    }
    assertThat(checks.haveStopped(now + 3001)).isTrue();
  }

  /** Each is a balancer's gaps, which repeat. Several machines make them uneven. */
  @ParameterizedTest
  @ValueSource(strings = {"10000", "60000", "20 20 29960", "2000 28000", "1000 1000 1000 7000"})
  void aSlowOrUnevenBalancerIsLearntInOneRound(String gaps) {
    checks.checked(now);
    falseAlarms(gaps, 1);
    assertThat(falseAlarms(gaps, 100)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"10000, 4", "120000, 4", "2000 28000, 20", "1000 1000 1000 7000, 10"})
  void aBalancerThatIsSlowedIsLearntAgain(String gaps, int rounds) {
    check(20, 1000);
    falseAlarms(gaps, rounds);
    assertThat(falseAlarms(gaps, 100)).isZero();
  }

  @Test
  void aPersonsChecksAmongABalancersRaiseNoAlarm() {
    check(20, 10_000);
    assertThat(falseAlarms("1000 2000 7000 10000 10000", 20)).isZero();
  }

  /** An open bug: they are all that a balancer which has been slowed would send. */
  @ParameterizedTest
  @CsvSource({"9000, 4", "9000 1000, 20"})
  @Tag("known-limit")
  void aLongCrashLoopPassesForSlowChecks(String gaps, int crashes) {
    check(20, 1000);
    falseAlarms(gaps, crashes);
    assertThat(checks.haveStopped(now + 9000)).isFalse();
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

  private int falseAlarms(String gaps, int rounds) {
    int alarms = 0;
    for (int round = 0; round < rounds; round++) {
      for (String gap : gaps.split(" ", -1)) {
        now += Long.parseLong(gap);
        alarms += checks.haveStopped(now) ? 1 : 0;
        checks.checked(now);
      }
    }
    return alarms;
  }

  private void check(int count, long interval) {
    for (int i = 0; i < count; i++) {
      now += interval;
      checks.checked(now);
    }
  }
}
