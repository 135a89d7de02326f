package gavel.gateway.broadcaster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RushTest {
  private static final long SLICE = 10_000_000;

  private final Rush rush = new Rush(0);

  @Test
  void aSmallCrowdGoesFirstUntilItsLastIsIn() {
    assertThat(rush.isOn(Rush.FEWEST - 1, 0)).isFalse();
    assertThat(rush.isOn(Rush.FEWEST, 0)).isTrue();
    assertThat(rush.isOn(0, 0)).isTrue();
    rush.end();
    assertThat(rush.isOn(1, 0)).isFalse();
  }

  @Test
  void aLargeCrowdSharesToItsEnd() {
    assertThat(rush.isOn(Rush.MOST + 1, 0)).isFalse();
    assertThat(rush.isOn(Rush.MOST / 2, Rush.LONGEST_NANOS)).isFalse();
  }

  @Test
  void aLastingFloodGetsOnlyItsPart() {
    long length = 100 * Rush.LONGEST_NANOS;
    long rushed = 0;
    for (long now = 0; now < length; now += SLICE) {
      if (rush.isOn(Rush.MOST, now)) {
        rush.spend(SLICE);
        rushed += SLICE;
      }
    }
    assertThat(rushed).isBetween(length / Rush.REST, length / Rush.REST + Rush.LONGEST_NANOS);
  }
}
