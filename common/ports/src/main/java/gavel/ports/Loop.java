package gavel.ports;

/**
 * The one thread, and the clocks, of a piece of deterministic code. Production runs it on a Netty
 * event loop; the simulator runs every node's loop on one seeded queue.
 */
public interface Loop {
  /** Monotonic nanoseconds since an arbitrary origin. It keeps counting through a pause. */
  long nanos();

  /** This machine's wall clock in Unix milliseconds. It may be wrong, and may jump. */
  long wallMillis();

  /** Runs a task after the input now being read. The only method that other threads may call. */
  void execute(Runnable task);

  /** Runs a task once after a delay. Even with no delay, waiting input is read first. */
  void schedule(long delayNanos, Runnable task);

  /** Monotonic milliseconds. */
  default long millis() {
    return Math.floorDiv(nanos(), 1_000_000);
  }

  /** The value of {@link #nanos} from which all periods are counted. */
  default long phase() {
    return 0;
  }

  /** The nanoseconds until the next whole period. */
  default long untilNext(long periodMillis) {
    long period = periodMillis * 1_000_000;
    return period - Math.floorMod(nanos() - phase(), period);
  }

  /**
   * Runs a task for as long as the loop lives. Runs missed in a pause are not made up. A run comes
   * up to a quarter early until it falls on whole periods, so that tasks share their wake-ups.
   */
  default void every(long periodMillis, Runnable task) {
    schedule(
        Math.max(untilNext(periodMillis), periodMillis * 750_000),
        () -> {
          every(periodMillis, task);
          task.run();
        });
  }

  /** As {@link #every}, but a busy loop makes up for its lateness, by up to 100 runs at a time. */
  default void steadily(long periodMillis, Runnable task) {
    steadilyFrom(millis() + periodMillis, periodMillis, task);
  }

  private void steadilyFrom(long due, long periodMillis, Runnable task) {
    schedule(
        Math.max(0, due - millis()) * 1_000_000,
        () -> {
          long runs = 1 + Math.max(0, millis() - due) / periodMillis;
          steadilyFrom(due + runs * periodMillis, periodMillis, task);
          for (int run = 0; run < Math.min(runs, 100); run++) {
            task.run();
          }
        });
  }
}
