package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DefaultLanesTest {
  @ParameterizedTest
  @CsvSource({"1, 1, 1", "2, 2, 1", "3, 2, 2", "8, 7, 7"})
  void aTunnelAlwaysGetsACoreIfThereAreTwo(int cores, int direct, int tunnelled) {
    assertThat(DefaultLanes.of(cores, false)).isEqualTo(direct);
    assertThat(DefaultLanes.of(cores, true)).isEqualTo(tunnelled);
  }
}
