package gavel.ledger.health;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ledger.StillLoop;
import org.junit.jupiter.api.Test;

class ElectionTimeoutTest {
  private final StillLoop loop = new StillLoop();
  private final ElectionTimeout electionTimeout = new ElectionTimeout(loop, 350);

  @Test
  void faultsAndShortDelaysLeaveTheTimeoutAlone() {
    stalls(1500, 1500, 8000, 8000, 8000, 80, 80, 80);
    assertThat(electionTimeout.electionMillis()).isEqualTo(350);
  }

  @Test
  void oneStallNoticedThreeWaysCountsOnce() {
    electionTimeout.late(400);
    electionTimeout.late(410);
    electionTimeout.late(390);
    assertThat(electionTimeout.electionMillis()).isEqualTo(350);
  }

  @Test
  void repeatedStallsLengthenItUpToALimitAndOnlyForAWhile() {
    stalls(120, 200, 900);
    assertThat(electionTimeout.electionMillis()).isEqualTo(480);
    stalls(900, 900);
    assertThat(electionTimeout.electionMillis()).isEqualTo(525);
    loop.millis += 120_000;
    assertThat(electionTimeout.electionMillis()).isEqualTo(350);
  }

  private void stalls(long... lengths) {
    for (long length : lengths) {
      loop.millis += 3000;
      electionTimeout.late(length);
    }
  }
}
