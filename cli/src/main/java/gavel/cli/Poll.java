package gavel.cli;

import java.time.Duration;

/** Waits for something that can only be asked about. */
public final class Poll {
  private static final Duration INTERVAL = Duration.ofMillis(50);

  /** What is waited for. */
  public interface Condition {
    boolean holds() throws InterruptedException;
  }

  private Poll() {}

  /** Whether the condition came to hold within the limit. */
  public static boolean until(Duration limit, Condition condition) throws InterruptedException {
    long deadline = System.nanoTime() + limit.toNanos();
    while (!condition.holds()) {
      if (System.nanoTime() - deadline > 0) {
        return false;
      }
      Thread.sleep(INTERVAL);
    }
    return true;
  }
}
