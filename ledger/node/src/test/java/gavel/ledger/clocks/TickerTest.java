package gavel.ledger.clocks;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ledger.StillLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TickerTest {
  private final StillLoop loop = new StillLoop();
  private final List<Long> delays = new ArrayList<>();
  private int ticks;

  @ParameterizedTest
  @ValueSource(ints = {0, 7, 25, 40, 75})
  void aLoopThatIsAlwaysLateStillTicksFortyTimesASecond(int lateMillis) {
    start();
    while (loop.millis < 1000) {
      ring(lateMillis);
    }
    assertThat(ticks).isEqualTo(loop.millis / 25);
  }

  @Test
  void aPauseIsReportedButNotMadeUp() {
    start();
    ring(8000);
    ring(0);
    assertThat(ticks).isEqualTo(5);
    assertThat(delays).containsExactly(8000L, 0L);
    assertThat(loop.lastDelayMillis).isEqualTo(25);
  }

  private void start() {
    new Ticker(loop, delays::add, passed -> ticks += passed).start();
  }

  private void ring(long lateMillis) {
    loop.millis += loop.lastDelayMillis + lateMillis;
    loop.lastScheduled.run();
  }
}
