package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.simulator.Punctuality.Aim;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.NullSource;

/** Sales keep time while one gateway of four stays sick. */
class SickGatewayTest {
  private static final long MINUTE = 60_000;

  @ParameterizedTest
  @NullSource
  @EnumSource(names = {"BUSY", "CUT_FROM_MINORITY"})
  void salesKeepTime(@Nullable Sickness sickness) {
    for (boolean withClients : new boolean[] {false, true}) {
      Punctuality seen = evening(sickness, withClients, MINUTE);
      assertThat(seen.misses())
          .as("with clients: %s%n%s%n%s", withClients, Punctuality.HEADINGS, seen)
          .isEmpty();
    }
  }

  /** This pins an open bug: every close and hammer waits for every lane, however sick it is. */
  @ParameterizedTest
  @CsvSource({
    "FREEZES_2000_MS, false, CLOSES",
    "LINK_FLAPS,      false, CLOSES",
    "CANNOT_START,    false, CLOSES",
    "LAGS_3000_MS,    false, HAMMERS",
    "CRASH_LOOP,      false, HAMMERS",
    "REFUSES,         true,  ENDS",
    "FROZEN,          false, SPACING"
  })
  void aSickGatewayIsKnownToHoldUpEverySale(Sickness sickness, boolean withClients, Aim missed) {
    assertThat(evening(sickness, withClients, 2 * MINUTE).misses()).contains(missed);
  }

  private static Punctuality evening(
      @Nullable Sickness sickness, boolean withClients, long millis) {
    return SickEvening.run(new World(0, null), sickness, withClients, millis);
  }
}
