package gavel.notify;

import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs one kind of failure, though no more than once in ten seconds. */
final class Trouble {
  private static final Logger log = LoggerFactory.getLogger("Notify");
  private static final long QUIET_NANOS = Duration.ofSeconds(10).toNanos();

  private final String what;
  private long quietUntil = System.nanoTime();
  private int times;

  Trouble(String what) {
    this.what = what;
  }

  synchronized void report(String why) {
    times++;
    if (System.nanoTime() - quietUntil >= 0) {
      log.atWarn().addKeyValue("times", times).log("{}: {}", what, why);
      quietUntil = System.nanoTime() + QUIET_NANOS;
      times = 0;
    }
  }
}
