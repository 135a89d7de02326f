package gavel.storage;

import gavel.ports.Loop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs each time that a loop is held up for long, and where its thread's time went. */
final class StallLog {
  private static final Logger LOG = LoggerFactory.getLogger(StallLog.class);
  private static final Path SCHEDULER = Path.of("/proc/thread-self/schedstat");
  private static final long PERIOD_MILLIS = 100;
  private static final long STALL_MILLIS = 200;

  /** How long a thread has run, and how long it has been ready to run with no core free. */
  record Usage(long runningMillis, long queuedMillis) {}

  /** The usage covers the stall and up to one period before it. */
  record Stall(long millis, @Nullable Usage usage) {}

  private final Consumer<Stall> report;
  private long checkedAt;
  private @Nullable Usage before;

  StallLog(long millis, @Nullable Usage usage, Consumer<Stall> report) {
    this.report = report;
    checkedAt = millis;
    before = usage;
  }

  /** Call on the loop's thread. */
  static void watch(Loop loop) {
    var stalls = new StallLog(loop.millis(), usage(), StallLog::log);
    loop.every(PERIOD_MILLIS, () -> stalls.check(loop.millis(), usage()));
  }

  void check(long millis, @Nullable Usage now) {
    long late = millis - checkedAt - PERIOD_MILLIS;
    checkedAt = millis;
    if (late >= STALL_MILLIS) {
      report.accept(new Stall(late, now == null || before == null ? null : since(before, now)));
    }
    before = now;
  }

  private static Usage since(Usage before, Usage now) {
    return new Usage(
        now.runningMillis() - before.runningMillis(), now.queuedMillis() - before.queuedMillis());
  }

  /** The calling thread's, or null on a system that does not say. */
  private static @Nullable Usage usage() {
    try {
      String[] nanos = Files.readString(SCHEDULER).split(" ", -1);
      return new Usage(Long.parseLong(nanos[0]) / 1_000_000, Long.parseLong(nanos[1]) / 1_000_000);
    } catch (IOException e) {
      return null;
    }
  }

  private static void log(Stall stall) {
    var line = LOG.atWarn().addKeyValue("late_ms", stall.millis());
    if (stall.usage() instanceof Usage(long running, long queued)) {
      line = line.addKeyValue("running_ms", running).addKeyValue("waiting_for_cpu_ms", queued);
    }
    line.log("the node's thread was held up");
  }
}
