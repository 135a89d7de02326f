package gavel.auction.twin;

import org.junit.jupiter.api.Test;

/** Random evenings of every command, in every kind of sale, must go exactly as the twin's do. */
class TwinTest {
  private static final int EVENINGS = Integer.getInteger("gavel.auction.evenings", 550);
  private static final long FIRST_SEED = Long.getLong("gavel.seed", 1);

  @Test
  void theMachineAgreesWithItsTwin() {
    play(EVENINGS, false).assertAllDrawn();
  }

  /** An error that a later command hides shows only so, which costs several times as much. */
  @Test
  void itDoesAfterEveryEntryAndEveryRetry() {
    play(EVENINGS / 8, true);
  }

  private static Tally play(int evenings, boolean checksEveryStep) {
    var tally = new Tally();
    for (long seed = FIRST_SEED; seed < FIRST_SEED + evenings; seed++) {
      var evening = new Evening(seed, tally, checksEveryStep);
      try {
        evening.run();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("gavel.seed=" + seed + "\n" + evening.story(), e);
      }
    }
    return tally;
  }
}
