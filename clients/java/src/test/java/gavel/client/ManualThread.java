package gavel.client;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** A stream's thread whose timers fire only as the test advances them. */
final class ManualThread extends ScheduledThreadPoolExecutor {
  private record Timer(long due, Runnable task, ScheduledFuture<?> handle) {}

  // Both belong to the thread.
  private final Queue<Timer> timers = new PriorityQueue<>(Comparator.comparingLong(Timer::due));
  private long now;

  ManualThread() {
    super(1, new DiscardPolicy());
  }

  @Override
  public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
    if (delay == 0) {
      return super.schedule(task, 0, unit);
    }
    ScheduledFuture<?> handle = super.schedule(() -> {}, Long.MAX_VALUE, unit);
    execute(() -> timers.add(new Timer(now + unit.toNanos(delay), task, handle)));
    return handle;
  }

  @Override
  public ScheduledFuture<?> scheduleWithFixedDelay(
      Runnable task, long first, long delay, TimeUnit unit) {
    Runnable repeated =
        () -> {
          task.run();
          scheduleWithFixedDelay(task, delay, delay, unit);
        };
    return schedule(repeated, first, unit);
  }

  /** Moves on a millisecond at a time, each after the tasks that the one before has left. */
  void advance(Duration length) throws Exception {
    for (long millis = 0; millis < length.toMillis(); millis++) {
      submit(this::tick).get();
    }
  }

  private void tick() {
    now += 1_000_000;
    while (!timers.isEmpty() && timers.element().due() <= now) {
      Timer timer = timers.remove();
      if (!timer.handle().isCancelled()) {
        timer.task().run();
      }
    }
  }
}
