package gavel.cli;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads of the JVM's two compilers, as Linux shows them. Elsewhere none is found. */
final class Compilers {
  private static final Logger LOG = LoggerFactory.getLogger(Compilers.class);

  /** On a full core it still gets a tenth, or a node that is always busy would stay slow. */
  private static final String NICENESS = "10";

  /** It succeeds for root, and under a {@code LimitNICE} that allows the niceness. */
  static final String LEAVES_IDLE_CLASS = "nice -n " + NICENESS + " chrt -i 0 chrt -o 0 true";

  private static final long POLL_NANOS = 1_000_000;

  private final List<Path> quick = new ArrayList<>();
  private final List<Path> optimising = new ArrayList<>();
  private @Nullable Boolean mayLeaveIdleClass;
  private boolean isInIdleClass;

  Compilers() {
    this("C2 Compiler");
  }

  Compilers(String optimisingName) {
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      for (Path thread : threads.toList()) {
        String name = nameOf(thread);
        if (name.startsWith("C1 Compiler")) {
          quick.add(thread);
        } else if (name.startsWith(optimisingName)) {
          optimising.add(thread);
        }
      }
    } catch (IOException e) {
      LOG.debug("cannot list the compilers", e);
    }
  }

  private static String nameOf(Path thread) {
    try {
      return Files.readString(thread.resolve("comm"));
    } catch (IOException hasEnded) {
      return "";
    }
  }

  /** The JVM's own flag would lower the quick compiler too, on which a cold node depends. */
  void lowerOptimising() {
    optimising.forEach(thread -> run("renice " + NICENESS + " " + thread.getFileName()));
  }

  /**
   * While the cores have time to spare, the optimising compiler is in Linux's idle class, so that a
   * thread that wakes takes its core at once. On full cores it would starve there, perhaps with a
   * lock in hand, so it enters only if it may leave. See journal/ledger-in-a-storm.md.
   */
  void setCoresFull(boolean full) {
    if (optimising.isEmpty() || isInIdleClass == !full) {
      return;
    }
    if (mayLeaveIdleClass == null) {
      mayLeaveIdleClass = run(LEAVES_IDLE_CLASS);
    }
    if (mayLeaveIdleClass) {
      isInIdleClass = !full;
      String command = isInIdleClass ? "chrt -i -p 0 " : "chrt -o -p 0 ";
      optimising.forEach(thread -> run(command + thread.getFileName()));
    }
  }

  /** Returns once the quick compiler neither runs nor waits for a core. */
  void awaitQuick() throws IOException {
    for (Path thread : quick) {
      while (Files.readString(thread.resolve("stat")).contains(") R ")) {
        LockSupport.parkNanos(POLL_NANOS);
      }
    }
  }

  /** Returns whether it succeeded. */
  static boolean run(String words) {
    var command = new ProcessBuilder(words.split(" ")).redirectErrorStream(true);
    try {
      return command.redirectOutput(Redirect.DISCARD).start().onExit().join().exitValue() == 0;
    } catch (IOException e) {
      LOG.debug("cannot run {}", words, e);
      return false;
    }
  }
}
