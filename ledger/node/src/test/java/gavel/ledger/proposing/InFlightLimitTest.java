package gavel.ledger.proposing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class InFlightLimitTest {
  private final InFlightLimit inFlightLimit = new InFlightLimit();

  @Test
  void coversFortyMillisecondsOfApplyingOnAnyMachine() {
    apply(500, 5_000);
    assertThat(room()).isBetween(7_600, 8_400);
    apply(500, 100_000);
    assertThat(room()).isBetween(380, 420);
  }

  @Test
  void isNotMisledByOneLongCommand() {
    apply(500, 5_000);
    apply(1, 300_000_000);
    assertThat(room()).isBetween(7_600, 8_400);
  }

  @Test
  void coversASlowSyncUpToATenthOfASecond() {
    apply(500, 5_000);
    inFlightLimit.syncTakes(700);
    assertThat(room()).isBetween(19_000, 21_000);
    inFlightLimit.syncTakes(0);
    assertThat(room()).isBetween(7_600, 8_400);
  }

  private void apply(int commands, long nanosEach) {
    for (int entry = 0; entry < 50; entry++) {
      inFlightLimit.measured(commands, commands * nanosEach);
    }
  }

  private int room() {
    int taken = 0;
    for (; !inFlightLimit.isSpent(); taken++) {
      inFlightLimit.take(1);
    }
    inFlightLimit.giveBack(taken);
    return taken;
  }
}
