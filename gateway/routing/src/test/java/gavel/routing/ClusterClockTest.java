package gavel.routing;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.Loop;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Three ledger nodes that send heartbeats five times a second, and a gateway whose wall clock is
 * wrong.
 */
class ClusterClockTest implements Loop {
  private static final List<String> NODES = List.of("a", "b", "c");
  private static final long HEARTBEAT = 200;

  private final ClusterClock clock = new ClusterClock(this);
  private long millis;
  private long ledgersTime = 1_900_000_000_000L;

  @ParameterizedTest
  @ValueSource(longs = {8000, 120_000})
  void heartbeatsThatWaitedOutAPauseDoNotPutItBack(long pause) {
    heartbeat(5, HEARTBEAT);
    long pausedAt = ledgersTime;
    millis += pause;
    ledgersTime += pause;
    for (String node : NODES) {
      for (long sent = pausedAt + HEARTBEAT;
          sent <= Math.min(ledgersTime, pausedAt + 5000);
          sent += HEARTBEAT) {
        clock.heard(node, sent, 0);
        assertThat(clock.now()).isEqualTo(ledgersTime);
      }
    }
  }

  @Test
  void itKeepsStepWithLedgersThatRunSlowToLoseALead() {
    for (int heartbeat = 0; heartbeat < 50; heartbeat++) {
      heartbeat(1, HEARTBEAT * 95 / 100);
      assertThat(clock.now()).isEqualTo(ledgersTime);
    }
  }

  @Test
  void itStepsForwardAtOnceAndBackWhenTheLedgersInsist() {
    heartbeat(5, HEARTBEAT);
    heartbeat(1, 3_600_000);
    assertThat(clock.now()).isEqualTo(ledgersTime);
    ledgersTime -= 3_600_000;
    heartbeat(11, HEARTBEAT);
    assertThat(clock.now()).isEqualTo(ledgersTime);
  }

  @Test
  void itFallsAtOnceWhenLessNeedBeAllowedForTheJourney() {
    NODES.forEach(node -> clock.heard(node, ledgersTime, 400));
    assertThat(clock.now()).isEqualTo(ledgersTime + 400);
    heartbeat(1, HEARTBEAT);
    assertThat(clock.now()).isEqualTo(ledgersTime);
  }

  private void heartbeat(int times, long ledgersStep) {
    for (int i = 0; i < times; i++) {
      millis += HEARTBEAT;
      ledgersTime += ledgersStep;
      NODES.forEach(node -> clock.heard(node, ledgersTime, 0));
    }
  }

  @Override
  public long nanos() {
    return millis * 1_000_000;
  }

  @Override
  public long wallMillis() {
    return millis;
  }

  @Override
  public void execute(Runnable task) {
    throw new AssertionError("the clock runs no tasks");
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    execute(task);
  }
}
