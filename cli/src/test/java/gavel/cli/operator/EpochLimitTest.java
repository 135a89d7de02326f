package gavel.cli.operator;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.cli.CommandFailure;
import gavel.directory.Vouching;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EpochLimitTest {
  @Test
  void aVouchFromAClockBeyondTheLastEpochIsRefused() {
    assertThatNoException().isThrownBy(() -> EpochLimit.check(epochIn(2045)));
    assertThatThrownBy(() -> EpochLimit.check(epochIn(2046)))
        .isInstanceOf(CommandFailure.class)
        .hasMessageContaining("clock");
  }

  private static long epochIn(int year) {
    Instant now = Instant.parse(year + "-01-01T00:00:00Z");
    return new Vouching(List.of(), Map.of(), List.of(), 0, false, true, now).begin(Map.of());
  }
}
