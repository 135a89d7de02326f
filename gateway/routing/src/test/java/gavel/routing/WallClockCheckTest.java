package gavel.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WallClockCheckTest {
  private final FakeCluster cluster = new FakeCluster();
  private final WallClockCheck check = new WallClockCheck(cluster);

  @Test
  void aClockThatMostOthersContradictIsCorrectedUntilItIsMended() {
    hear(1000, -600_000, -600_000, -600_000);
    assertThat(check.correction()).isEqualTo(-600_000);
    hear(1000, 0, 0, 0);
    assertThat(check.correction()).isZero();
  }

  @Test
  void aMinorityATieOrASmallDifferenceCorrectsNothing() {
    hear(1000, 600_000);
    assertThat(check.correction()).isZero();
    hear(1000, 600_000, 0, 0);
    assertThat(check.correction()).isZero();
    hear(1000, -2000, -2000, -2000);
    assertThat(check.correction()).isZero();
  }

  @Test
  void heartbeatsThatWaitedThroughAPauseCorrectNothing() {
    hear(1000, 0, 0, 0);
    hear(200, -60_000, -60_000, -60_000);
    assertThat(check.correction()).isZero();
  }

  @Test
  void aStartingClockIsNotMeasuredUntilTwoNodesHaveBeenHeardForLongEnough() {
    hear(50, -600_000);
    assertThat(check.firstDisagreement()).isEqualTo(600_000);
    hear(5000, -600_000);
    assertThat(check.isMeasured()).isFalse();
    hear(200, -600_000, -600_000);
    assertThat(check.isMeasured()).isFalse();
    hear(500, -600_000, -600_000);
    assertThat(check.isMeasured()).isTrue();
    assertThat(check.correction()).isEqualTo(-600_000);
  }

  @Test
  void aStartingClockThatAgreesIsNeverInDoubt() {
    hear(50, 2000);
    assertThat(check.firstDisagreement()).isZero();
  }

  private void hear(long millis, long... ahead) {
    for (long passed = 0; passed < millis; passed += 50) {
      for (int node = 0; node < ahead.length; node++) {
        check.heard("node" + node, cluster.wallMillis() + ahead[node]);
      }
      cluster.pass(50);
      check.tick(3);
    }
  }
}
