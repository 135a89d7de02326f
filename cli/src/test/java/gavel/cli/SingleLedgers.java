package gavel.cli;

import static gavel.cli.Run.gavel;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** For tests that start each ledger from its own command line. */
abstract class SingleLedgers {
  static final Duration PATIENCE = Duration.ofMinutes(2);

  private final List<Process> nodes = new ArrayList<>();
  @TempDir Path temp;

  @TempDir(factory = InMemory.class)
  Path memory;

  private int first;

  @BeforeEach
  void prepare() throws IOException {
    first = FreePorts.range();
    Secrets.generate(temp.resolve("secrets"));
  }

  @AfterEach
  void stopAll() throws InterruptedException {
    for (Process node : nodes) {
      node.destroyForcibly().waitFor();
    }
  }

  void launch(ProcessBuilder ledger, String disk) throws IOException {
    Path log = temp.resolve(disk + ".log");
    nodes.add(ledger.redirectErrorStream(true).redirectOutput(log.toFile()).start());
  }

  String address(int node) {
    return "127.0.0.1:" + (first + node);
  }

  /** Returns the first status that says one of these. */
  String awaitStatus(String... phrases) throws InterruptedException {
    List<String> seen = new ArrayList<>();
    boolean said =
        Poll.until(
            PATIENCE,
            () -> {
              seen.add(operate("status").out());
              return List.of(phrases).stream().anyMatch(seen.getLast()::contains);
            });
    assertThat(said).as(seen.getLast()).isTrue();
    return seen.getLast();
  }

  Run operate(String... words) throws InterruptedException {
    var all = new ArrayList<>(List.of(words));
    all.addAll(List.of("--ledger=" + address(0), "--secrets=" + temp.resolve("secrets")));
    try {
      return gavel(all.toArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
