package gavel.load.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SilenceTest {
  private static final long SECOND = 1_000_000;

  private final Silence silence = new Silence();

  @Test
  void aWorkerThatKeepsUpGivesUpAfterFiveSeconds() {
    for (long now = 0; now < 20 * SECOND; now += SECOND / 2) {
      long sentBefore = silence.afterSweep(now, now + SECOND / 3);
      if (now >= 5 * SECOND) {
        assertThat(sentBefore).isEqualTo(now - 5 * SECOND);
      }
    }
  }

  @Test
  void aRequestThatLeftLateStillGivesItsGatewayThreeSeconds() {
    long sent = SECOND;
    silence.afterSweep(0, 0);
    assertThat(silence.afterSweep(7 * SECOND, 8 * SECOND)).isLessThan(sent);
    assertThat(silence.afterSweep(11 * SECOND - 1, 11 * SECOND)).isLessThan(sent);
    assertThat(silence.afterSweep(11 * SECOND, 11 * SECOND)).isGreaterThan(sent);
  }
}
