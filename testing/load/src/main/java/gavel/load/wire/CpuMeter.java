package gavel.load.wire;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Measures how many cores some processes keep busy between two times. */
public final class CpuMeter {
  private record Reading(long at, List<Duration> used) {}

  private final CompletableFuture<Boolean> start;
  private final CompletableFuture<Boolean> end;
  private final CompletableFuture<Double> cores;

  public CpuMeter(List<ProcessHandle> processes, RunClock clock, long from, long to) {
    start = alarm(from - clock.now());
    end = alarm(to - clock.now());
    cores =
        start
            .thenApply(_ -> read(processes, clock))
            .thenCombine(end, (first, _) -> between(first, read(processes, clock)));
  }

  /** Ends the measurement, if it is still going on. A process that has died counts for nothing. */
  public double cores() {
    start.complete(true);
    end.complete(true);
    return cores.join();
  }

  private static CompletableFuture<Boolean> alarm(long micros) {
    return new CompletableFuture<Boolean>().completeOnTimeout(true, micros, MICROSECONDS);
  }

  private static Reading read(List<ProcessHandle> processes, RunClock clock) {
    List<Duration> used =
        processes.stream()
            .map(each -> each.info().totalCpuDuration().orElse(Duration.ZERO))
            .toList();
    return new Reading(clock.now(), used);
  }

  private static double between(Reading first, Reading last) {
    long nanos =
        IntStream.range(0, first.used().size())
            .mapToLong(i -> Math.max(0, last.used().get(i).minus(first.used().get(i)).toNanos()))
            .sum();
    return nanos / 1e3 / Math.max(1, last.at() - first.at());
  }
}
