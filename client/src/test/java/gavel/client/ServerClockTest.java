package gavel.client;

import static java.time.Instant.ofEpochMilli;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ServerClockTest {
  private final ServerClock clock = new ServerClock();

  @Test
  void twoLopsidedRoundTripsPinTheOffsetDown() {
    clock.observe(ofEpochMilli(0), ofEpochMilli(10_001), ofEpochMilli(200));
    clock.observe(ofEpochMilli(1_000), ofEpochMilli(11_198), ofEpochMilli(1_200));
    assertThat(clock.offset()).isEqualTo(Duration.ofSeconds(10));
    assertThat(clock.uncertainty()).isEqualTo(Duration.ofMillis(2));
  }

  @Test
  void startsAfreshWhenAClockIsStepped() {
    clock.observe(ofEpochMilli(0), ofEpochMilli(10_001), ofEpochMilli(3));
    clock.observe(ofEpochMilli(20_000), ofEpochMilli(10_001), ofEpochMilli(20_003));
    assertThat(clock.offset()).isEqualTo(Duration.ofSeconds(-10));
  }
}
