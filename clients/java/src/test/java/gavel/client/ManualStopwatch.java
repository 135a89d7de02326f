package gavel.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Stands still until the test advances it. */
final class ManualStopwatch extends Stopwatch {
  // When each thread's wait ends.
  private final List<Long> sleeps = new CopyOnWriteArrayList<>();
  private final List<Long> polls = new CopyOnWriteArrayList<>();

  private volatile long now;

  @Override
  long nanos() {
    return now;
  }

  @Override
  void sleep(Duration length) throws InterruptedException {
    Long end = now + length.toNanos();
    sleeps.add(end);
    try {
      while (now < end) {
        Thread.sleep(1);
      }
    } finally {
      sleeps.remove(end);
    }
  }

  @Override
  <T> @Nullable T poll(BlockingQueue<T> queue, Duration longest) throws InterruptedException {
    if (!queue.isEmpty()) {
      return queue.remove();
    }
    Long end = now + longest.toNanos();
    polls.add(end);
    try {
      T head = null;
      while (head == null && now < end) {
        head = queue.poll(1, MILLISECONDS);
      }
      return head;
    } finally {
      polls.remove(end);
    }
  }

  void pass(Duration length) {
    long later = now + length.toNanos();
    now = later;
  }

  void awaitSleeps(int threads) throws InterruptedException {
    awaitLatest(sleeps, threads);
  }

  /** Waits until so many threads are asleep, and moves on to when the last of them wakes. */
  void passSleeps(int threads) throws InterruptedException {
    now = awaitLatest(sleeps, threads);
  }

  /** Waits until a thread awaits an answer, and moves on to when it stops. */
  void passPoll() throws InterruptedException {
    now = awaitLatest(polls, 1);
  }

  private long awaitLatest(List<Long> ends, int threads) throws InterruptedException {
    while (true) {
      List<Long> ahead = ends.stream().filter(end -> end > now).sorted().toList();
      if (ahead.size() >= threads) {
        return ahead.get(ahead.size() - 1);
      }
      Thread.sleep(1);
    }
  }
}
