package gavel.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The real one, which the other tests replace. No machine can be too slow for a lower bound. */
@Timeout(60)
class StopwatchTest {
  private static final Duration WAIT = Duration.ofMillis(100);

  private final Stopwatch stopwatch = new Stopwatch();

  @Test
  void waitsEndAndTakeAsLongAsAsked() throws InterruptedException {
    long began = stopwatch.nanos();
    assertThat(stopwatch.poll(new LinkedBlockingQueue<String>(), WAIT)).isNull();
    long polled = stopwatch.nanos();
    stopwatch.sleep(WAIT);
    assertThat(polled - began).isGreaterThanOrEqualTo(WAIT.toNanos());
    assertThat(stopwatch.nanos() - polled).isGreaterThanOrEqualTo(WAIT.toNanos());
  }
}
