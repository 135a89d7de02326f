package gavel.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import org.jspecify.annotations.Nullable;

/** The time by which requests are copied and retried. Tests put their own in its place. */
class Stopwatch {
  long nanos() {
    return System.nanoTime();
  }

  void sleep(Duration length) throws InterruptedException {
    NANOSECONDS.sleep(length.toNanos());
  }

  /** The head of the queue, or null if it stays empty for this long. */
  <T> @Nullable T poll(BlockingQueue<T> queue, Duration longest) throws InterruptedException {
    return queue.poll(longest.toNanos(), NANOSECONDS);
  }
}
