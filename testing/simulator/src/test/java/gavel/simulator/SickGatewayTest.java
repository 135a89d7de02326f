package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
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
  @EnumSource
  void salesKeepTime(@Nullable Sickness sickness) {
    for (boolean withClients : new boolean[] {false, true}) {
      Punctuality seen = evening(sickness, withClients, MINUTE);
      assertThat(seen.misses())
          .as("with clients: %s%n%s%n%s", withClients, Punctuality.HEADINGS, seen)
          .isEmpty();
    }
  }

  /** Chance decides when these show, so each has several evenings. */
  @ParameterizedTest
  @CsvSource({"LOSES_5_PERCENT, false, 2", "REFUSES, true, 1"})
  void salesKeepTimeThoughTheSicknessSeldomShows(
      Sickness sickness, boolean withClients, int minutes) {
    assertThat(LongStream.range(0, 4).mapToObj(seed -> new World(seed, null)))
        .map(world -> SickEvening.run(world, sickness, withClients, minutes * MINUTE))
        .allMatch(seen -> seen.misses().isEmpty());
  }

  private static Punctuality evening(
      @Nullable Sickness sickness, boolean withClients, long millis) {
    return SickEvening.run(new World(0, null), sickness, withClients, millis);
  }
}
