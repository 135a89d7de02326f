package gavel.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** The threads of the JVM's two compilers, as Linux shows them. Elsewhere none is found. */
final class Compilers {
  /** On a full core it still gets a tenth, or a node that is always busy would stay slow. */
  private static final String NICENESS = "10";

  private static final long POLL_NANOS = 1_000_000;

  private final List<Path> quick = new ArrayList<>();

  /** Leaves the optimising compiler only the CPU that serving leaves over. */
  Compilers() {
    // The JVM's own flag would lower the quick compiler too, on which a cold node depends.
    var renice = new ArrayList<>(List.of("renice", NICENESS));
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      for (Path thread : threads.toList()) {
        String name = Files.readString(thread.resolve("comm"));
        if (name.startsWith("C1 Compiler")) {
          quick.add(thread);
        } else if (name.startsWith("C2 Compiler")) {
          renice.add(thread.getFileName().toString());
        }
      }
      new ProcessBuilder(renice).start();
    } catch (IOException e) {
      LoggerFactory.getLogger(Compilers.class).debug("cannot lower the compiler's priority", e);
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
}
