package gavel.ledger.health;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ledger.clocks.Ticker;
import org.junit.jupiter.api.Test;

class SyncRaceTest {
  private final SyncRace race = new SyncRace();
  private long syncs;
  private int losses;

  private void tick(boolean syncing, int rival) {
    losses += race.tick(syncing, syncs, () -> rival) ? 1 : 0;
  }

  private void sync(int ticks, int rival) {
    for (int tick = 0; tick < ticks; tick++) {
      tick(true, rival);
    }
    syncs++;
    tick(false, rival);
  }

  private void idle(int ticks) {
    for (int tick = 0; tick < ticks; tick++) {
      tick(false, 0);
    }
  }

  @Test
  void aSecondOfSlowSyncsLosesTheRace() {
    sync(16, 1);
    sync(21, 0);
    assertThat(losses).isZero();
    sync(4, 0);
    assertThat(losses).isOne();
  }

  @Test
  void aQuickSyncDoesNotWipeOutASlowSpell() {
    sync(32, 0);
    sync(0, 0);
    sync(18, 0);
    assertThat(losses).isOne();
  }

  @Test
  void aSlowSpellIsForgivenInThreeTimesItsLength() {
    sync(SyncRace.SLOW_TICKS + 10, 0);
    sync(0, 0);
    idle(27);
    assertThat(race.isBehind()).isTrue();
    idle(6);
    assertThat(race.isBehind()).isFalse();
  }

  @Test
  void aShortSyncIsNotSlowHoweverFastTheOthers() {
    for (int i = 0; i < 100; i++) {
      sync(SyncRace.SLOW_TICKS - 1, 0);
      assertThat(race.isBehind()).isFalse();
    }
  }

  @Test
  void aLongSyncIsNotSlowBesideSlowOthersOrNone() {
    sync(39, 10);
    sync(39, 39);
    sync(200, SyncRace.NO_RIVAL);
    assertThat(race.isBehind()).isFalse();
    assertThat(losses).isZero();
  }

  @Test
  void aSyncIsSlowFromFourTimesTheOthersAndNoSooner() {
    for (int tick = 0; tick < 399; tick++) {
      tick(true, 100);
    }
    assertThat(race.isBehind()).isFalse();
    assertThat(race.isOutrunBy(100)).isFalse();

    tick(true, 100);
    assertThat(race.isBehind()).isTrue();
    assertThat(race.isOutrunBy(100)).isTrue();
  }

  @Test
  void aSyncIsSlowFromAFifthOfASecond() {
    sync(200 / Ticker.TICK_MILLIS - 1, 0);
    assertThat(race.isBehind()).isFalse();

    for (int tick = 0; tick < 200 / Ticker.TICK_MILLIS; tick++) {
      tick(true, 0);
    }
    assertThat(race.isBehind()).isTrue();
  }

  @Test
  void theLastSlowSyncIsNoLossWhenTheOthersRecoverFirst() {
    sync(38, 38);
    sync(38, 0);
    sync(0, 0);
    assertThat(losses).isZero();
  }

  @Test
  void anIdleDiskIsTestedSoonerIfItLostAndLaterIfAllAreSlow() {
    idle(9);
    assertThat(race.wantsSync()).isFalse();
    idle(1);
    assertThat(race.wantsSync()).isTrue();

    sync(20, 20);
    idle(79);
    assertThat(race.wantsSync()).isFalse();
    idle(1);
    assertThat(race.wantsSync()).isTrue();

    sync(20, 0);
    assertThat(race.wantsSync()).isTrue();
  }
}
