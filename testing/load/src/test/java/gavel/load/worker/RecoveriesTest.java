package gavel.load.worker;

import static gavel.load.plan.Cohort.SLOW;
import static gavel.load.plan.Cohort.STEADY;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.load.trace.Trace.Recovery;
import org.junit.jupiter.api.Test;

class RecoveriesTest {
  @Test
  void thoseOfOneCohortThatBeginTogetherBecomeOneThatCoversThem() {
    Recoveries recoveries = new Recoveries();
    recoveries.add(STEADY, 150_000, 900_000);
    recoveries.add(STEADY, 100_000, 300_000);
    recoveries.add(STEADY, 199_999, 400_000);
    recoveries.add(STEADY, 200_000, 250_000);
    recoveries.add(SLOW, 150_000, Recovery.UNFINISHED);
    assertThat(recoveries.all())
        .containsExactly(
            new Recovery(STEADY, 100_000, 900_000, 3),
            new Recovery(STEADY, 200_000, 250_000, 1),
            new Recovery(SLOW, 150_000, Recovery.UNFINISHED, 1));
  }
}
