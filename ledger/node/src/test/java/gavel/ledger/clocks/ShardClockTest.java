package gavel.ledger.clocks;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ledger.StillLoop;
import java.util.Arrays;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** Offsets are wall clock minus monotonic clock, so a right clock's is always {@link #RIGHT}. */
class ShardClockTest {
  private static final long RIGHT = 1_800_000_000_000L;
  private static final long HOUR = 3_600_000;

  private final StillLoop loop = new StillLoop();
  private final ShardClock clock = new ShardClock(loop);
  private OptionalLong majority = OptionalLong.empty();

  @Test
  void oneWrongClockOfThreeChangesNothing() {
    run(1000, RIGHT, RIGHT, RIGHT + HOUR);
    run(1000, RIGHT - HOUR, RIGHT, RIGHT);
    assertThat(clock.now()).isEqualTo(RIGHT + 2000);
  }

  @Test
  void withOneReplicaDownAWrongClockNeitherHurriesNorFreezesIt() {
    run(1000, RIGHT, RIGHT, RIGHT);
    run(1000, RIGHT, RIGHT + HOUR);
    run(1000, RIGHT - HOUR, RIGHT);
    assertThat(clock.now()).isEqualTo(RIGHT + 3000);
  }

  @Test
  void aMonotonicClockThatRunsATenthFastDoesNotTakeItAhead() {
    for (long gained = 0; gained < 2000; gained += 10) {
      run(100, RIGHT - gained, RIGHT - gained, RIGHT - gained);
      assertThat(clock.now() - loop.millis() - (RIGHT - gained)).isBetween(0L, 20L);
    }
  }

  @Test
  void itIsNotSetByOneClockAlone() {
    run(1000, RIGHT + HOUR);
    assertThat(clock.isSet()).isFalse();
    run(100, RIGHT, RIGHT + HOUR);
    assertThat(clock.now()).isEqualTo(RIGHT + 1100);
  }

  @Test
  void aClockThatIsAheadRunsSlowUntilItIsRightAndNeverGoesBack() {
    run(100, RIGHT, RIGHT, RIGHT);
    clock.continueFrom(RIGHT + 600);
    run(2000, RIGHT, RIGHT, RIGHT);
    assertThat(clock.now()).isEqualTo(RIGHT + 2100 + 260);
    run(13_000, RIGHT, RIGHT, RIGHT);
    assertThat(clock.now()).isBetween(RIGHT + 15_100, RIGHT + 15_105);
  }

  @Test
  void aClockThatIsBehindTheLogDoesNotSetTheTimeWhileOneReplicaIsDown() {
    run(100, RIGHT - HOUR, RIGHT);
    clock.continueFrom(RIGHT - 30_000);
    assertThat(clock.now()).isEqualTo(RIGHT + 100);
  }

  @Test
  void aFastClockDoesNotSetItEither() {
    run(100, RIGHT, RIGHT + HOUR);
    clock.continueFrom(RIGHT + 600);
    assertThat(clock.now()).isEqualTo(RIGHT + 600);
  }

  @Test
  void aSlowClockThatTheLogCannotExposeIsDisputedUntilTheThirdReplicaReturns() {
    majority = OptionalLong.of(RIGHT);
    run(100, RIGHT - HOUR, RIGHT);
    clock.continueFrom(RIGHT - 2 * HOUR);
    assertThat(clock.isDisputed()).isTrue();
    assertThat(clock.trouble()).contains("3600 s earlier");

    run(100, RIGHT - HOUR, RIGHT, RIGHT);
    assertThat(clock.now()).isEqualTo(RIGHT + 200);
    assertThat(clock.isDisputed()).isFalse();
  }

  @Test
  void twoFastClocksOfThreeDoNotSetTheTimeAgainstTheMajority() {
    majority = OptionalLong.of(RIGHT);
    run(1000, RIGHT, RIGHT + HOUR, RIGHT + HOUR);
    assertThat(clock.now()).isEqualTo(RIGHT + 1000);
    assertThat(clock.isDisputed()).isTrue();
    assertThat(clock.trouble()).contains("3600 s later");
  }

  @Test
  void theMajorityNeverAdvancesTheTime() {
    majority = OptionalLong.of(RIGHT + HOUR);
    run(1000, RIGHT, RIGHT + HOUR);
    assertThat(clock.now()).isEqualTo(RIGHT + 1000);
  }

  @Test
  void aClockThatIsSecondsAheadOfEveryoneStandsStillUntilItIsRight() {
    majority = OptionalLong.of(RIGHT);
    run(100, RIGHT, RIGHT, RIGHT);
    clock.continueFrom(RIGHT + 60_000);
    while (loop.millis < 60_000) {
      peerHeartbeat(RIGHT, RIGHT, RIGHT);
      assertThat(clock.now()).isEqualTo(RIGHT + 60_000);
      assertThat(clock.isDisputed()).isTrue();
    }
    run(100, RIGHT, RIGHT, RIGHT);
    assertThat(clock.now()).isEqualTo(RIGHT + 60_100);
    assertThat(clock.trouble()).isEmpty();
  }

  private void peerHeartbeat(long... offsets) {
    loop.millis += 100;
    clock.adjust(offsets, 3, majority);
  }

  private void run(long millis, long... offsets) {
    Arrays.sort(offsets);
    for (long passed = 0; passed < millis; passed += 100) {
      long before = clock.now();
      peerHeartbeat(offsets);
      assertThat(clock.now()).isGreaterThan(before);
    }
  }
}
