package gavel.ports;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.lang.invoke.MethodHandles;
import org.junit.jupiter.api.Test;

class DeadlinesTest {
  /** The compiler copies constants into their users, so reading one would check nothing. */
  @Test
  void everyLadderRises() {
    assertThatNoException()
        .isThrownBy(() -> MethodHandles.lookup().ensureInitialized(Deadlines.class));
  }

  @Test
  void aLadderThatFallsOrStaysLevelIsRefused() {
    assertThatIllegalStateException()
        .isThrownBy(() -> Deadlines.requireRising(100, 300, 200))
        .withMessage("300 ms must be less than 200");
    assertThatIllegalStateException().isThrownBy(() -> Deadlines.requireRising(100, 100, 200));
  }

  @Test
  void theGapIsTheOneThatStoredLogsWereAppliedWith() {
    assertThat(Deadlines.GAP).as("another value needs a new format").isEqualTo(2000);
  }

  @Test
  void anOwnerRefusesAQueuedCommandBeforeItsLaneGivesUp() {
    for (long wait = 1; wait <= 2 * Deadlines.ANSWER; wait++) {
      assertThat(Deadlines.queueing(wait)).isLessThan(wait).isLessThanOrEqualTo(Deadlines.QUEUE);
    }
  }
}
