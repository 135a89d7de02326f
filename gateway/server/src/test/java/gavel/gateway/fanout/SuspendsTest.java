package gavel.gateway.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.Loop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SuspendsTest implements Loop {
  private final Suspends suspends = new Suspends(this, () -> Math.min(this.millis, this.cutOffAt));
  private final List<Long> waits = new ArrayList<>();
  private long millis;
  private long slept;
  private long cutOffAt = Long.MAX_VALUE;

  private void ping() {
    suspends.outlast(() -> waits.add(0L));
  }

  @Test
  void theTimeIsNotToldStraightAfterASuspend() {
    ping();
    slept += 9_400;
    ping();
    millis += 400;
    ping();
    millis += Suspends.DOUBT_MILLIS;
    ping();
    assertThat(waits).containsExactly(0L, Suspends.DOUBT_MILLIS, Suspends.DOUBT_MILLIS - 400, 0L);
  }

  @Test
  void aPauseOrAJumpLongPastHoldsNothingUp() {
    slept += 9_400;
    suspends.look();
    millis += 8_000;
    ping();
    assertThat(waits).containsExactly(0L);
  }

  @Test
  void theTimeIsNotToldUntilALedgerHasBeenHeardSinceTheSuspend() {
    cutOffAt = millis + 10;
    slept += 9_400;
    suspends.look();
    millis += 8_000;
    ping();
    assertThat(waits).isEmpty();
    cutOffAt = millis;
    millis += 8_000;
    ping();
    assertThat(waits).containsExactly(0L);
  }

  @Override
  public long nanos() {
    return millis * 1_000_000;
  }

  @Override
  public long wallMillis() {
    return millis + slept;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    waits.add(delayNanos / 1_000_000);
  }
}
