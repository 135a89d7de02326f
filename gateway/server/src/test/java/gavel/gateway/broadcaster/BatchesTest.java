package gavel.gateway.broadcaster;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.Loop;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class BatchesTest implements Loop {
  private final Queue<Runnable> timers = new ArrayDeque<>();
  private boolean sweepIsBehind = true;
  private int calls;
  private final Batches batches = new Batches(this, () -> sweepIsBehind, () -> calls++);

  @Test
  void nothingWaitsWhileTheSweepKeepsUp() {
    sweepIsBehind = false;
    batches.allRead();
    assertThat(batches.isDue(1)).isTrue();
    assertThat(timers).isEmpty();
  }

  @Test
  void aFewWaitForOneGapThoughTheSweepStaysBehind() {
    batches.allRead();
    assertThat(batches.isDue(Batches.FULL - 1)).isFalse();
    timers.remove().run();
    assertThat(calls).isOne();
    assertThat(batches.isDue(1)).isTrue();
  }

  @Test
  void aFullBatchIsReadAtOnceAndToItsEnd() {
    batches.allRead();
    assertThat(batches.isDue(Batches.FULL)).isTrue();
    assertThat(batches.isDue(1)).isTrue();
    batches.allRead();
    assertThat(batches.isDue(1)).isFalse();
    assertThat(timers).hasSize(1);
  }

  @Override
  public long nanos() {
    return 0;
  }

  @Override
  public long wallMillis() {
    return 0;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    timers.add(task);
  }
}
