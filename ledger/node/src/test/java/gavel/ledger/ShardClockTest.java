package gavel.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** Offsets are wall clock minus monotonic clock, so a right clock's is always {@link #RIGHT}. */
class ShardClockTest {
  private static final long RIGHT = 1_800_000_000_000L;
  private static final long HOUR = 3_600_000;

  private final StillLoop loop = new StillLoop();
  private final ShardClock clock = new ShardClock(loop);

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
    run(5000, RIGHT, RIGHT, RIGHT);
    assertThat(clock.now()).isEqualTo(RIGHT + 5100 + 250);
    run(10_000, RIGHT, RIGHT, RIGHT);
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

  /** Expected to fail: two clocks and an older log do not show which clock is right. */
  @Test
  void aSlowClockStillSetsTheTimeAfterALongerIdleWithOneReplicaDown() {
    run(100, RIGHT - HOUR, RIGHT);
    clock.continueFrom(RIGHT - 2 * HOUR);
    assertThatThrownBy(() -> assertThat(clock.now()).isEqualTo(RIGHT + 100))
        .isInstanceOf(AssertionError.class);
  }

  /** Expected to fail: nothing shows that the majority is wrong, so lots close an hour early. */
  @Test
  void twoFastClocksOfThreeStillSetTheTime() {
    run(1000, RIGHT, RIGHT + HOUR, RIGHT + HOUR);
    assertThatThrownBy(() -> assertThat(clock.now()).isEqualTo(RIGHT + 1000))
        .isInstanceOf(AssertionError.class);
  }

  private void run(long millis, long... offsets) {
    Arrays.sort(offsets);
    for (long passed = 0; passed < millis; passed += 100) {
      long before = clock.now();
      loop.millis += 100;
      clock.adjust(offsets, 3);
      assertThat(clock.now()).isGreaterThan(before);
    }
  }
}
