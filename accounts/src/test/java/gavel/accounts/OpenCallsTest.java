package gavel.accounts;

import static gavel.accounts.OpenCalls.SPARED;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Calls 0 to 34 all began at time 0. */
class OpenCallsTest {
  private final OpenCalls<Integer> calls = new OpenCalls<>();

  @BeforeEach
  void start() {
    for (int call = 0; call <= SPARED + 2; call++) {
      calls.started(call, 0);
    }
  }

  @Test
  void aReceiverThatAnswersNothingLosesNothing() {
    assertThat(calls.lost(9000)).isEmpty();
  }

  @Test
  void onlyOvertakenCallsBehindTheOldestAreLostAndOnlyAfterASecond() {
    calls.answered(SPARED + 1, 10);
    assertThat(calls.lost(999)).isEmpty();
    assertThat(calls.lost(1000)).containsExactly(SPARED);
  }

  @Test
  void aFailureOvertakesNothing() {
    calls.failed(SPARED + 1);
    assertThat(calls.lost(9000)).isEmpty();
  }

  @Test
  void aSlowAnswerBuysPatienceUntilManyQuickOnesHaveFollowed() {
    calls.answered(SPARED + 1, 2500);
    assertThat(calls.lost(4999)).isEmpty();
    assertThat(calls.lost(5000)).containsExactly(SPARED);
    for (int call = 100; call < 1200; call++) {
      calls.started(call, 2500);
      calls.answered(call, 2510);
    }
    assertThat(calls.lost(2510)).containsExactly(SPARED, SPARED + 2);
  }
}
