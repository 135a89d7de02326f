package gavel.client;

import static java.time.Instant.ofEpochMilli;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class ServerClockTest {
  private Instant origin = Instant.EPOCH;
  private final ManualStopwatch stopwatch = new ManualStopwatch();
  private final ServerClock clock = new ServerClock(() -> origin, stopwatch);

  @Test
  void claimsNoPrecisionBeforeAPongOrAfterTheLocalClockJumps() {
    assertThat(clock.uncertainty()).isGreaterThan(Duration.ofDays(365));
    clock.observe(ofEpochMilli(0), ofEpochMilli(10_001), ofEpochMilli(3));
    origin = origin.plusSeconds(600);
    assertThat(clock.uncertainty()).isGreaterThan(Duration.ofMinutes(10));
    clock.observe(ofEpochMilli(600_000), ofEpochMilli(10_001), ofEpochMilli(600_003));
    assertThat(clock.uncertainty()).isEqualTo(Duration.ofMillis(2));
  }

  @Test
  void twoLopsidedRoundTripsPinTheOffsetDown() {
    clock.observe(ofEpochMilli(0), ofEpochMilli(10_001), ofEpochMilli(200));
    clock.observe(ofEpochMilli(1_000), ofEpochMilli(11_198), ofEpochMilli(1_200));
    assertThat(clock.offset()).isEqualTo(Duration.ofSeconds(10));
    assertThat(clock.uncertainty()).isEqualTo(Duration.ofMillis(2));
  }

  @Test
  void anOldRoundTripAllowsForDrift() {
    clock.observe(ofEpochMilli(0), ofEpochMilli(10_001), ofEpochMilli(3));
    stopwatch.pass(Duration.ofHours(1));
    assertThat(clock.uncertainty()).isEqualTo(Duration.ofMillis(362));
    clock.observe(ofEpochMilli(3_600_000), ofEpochMilli(3_610_600), ofEpochMilli(3_601_800));
    assertThat(clock.offset()).isEqualTo(Duration.ofSeconds(10));
    assertThat(clock.uncertainty()).isEqualTo(Duration.ofMillis(362));
  }

  @Test
  void startsAfreshWhenAClockIsStepped() {
    clock.observe(ofEpochMilli(0), ofEpochMilli(10_001), ofEpochMilli(3));
    clock.observe(ofEpochMilli(20_000), ofEpochMilli(10_001), ofEpochMilli(20_003));
    assertThat(clock.offset()).isEqualTo(Duration.ofSeconds(-10));
  }
}
