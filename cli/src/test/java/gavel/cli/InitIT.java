package gavel.cli;

import static gavel.cli.Run.gavel;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ledgers whose arguments never change, and name only ledger 0 as a seed. */
class InitIT {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final List<Process> nodes = new ArrayList<>();
  @TempDir private Path temp;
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

  @Test
  void aClusterIsFoundedOnceAndItsWipedFounderRejoinsIt() throws Exception {
    start(0, "disk");
    start(1, "disk 1");
    start(2, "disk 2");
    String id = operate("init").succeeded().replaceAll("(?s).*cluster_id=", "").strip();
    awaitStatus("l0 l1 l2");
    assertThat(awaitStatus("Healthy")).contains(id);
    operate("init").failedWithOneLine("a cluster already exists");
    stopAll();

    start(0, "new disk");
    assertThat(awaitStatus("run gavel init", "Healthy")).doesNotContain("Healthy");
    operate("vouch", "--no-old-disks").failedWithOneLine("waiting for that word");
    start(1, "disk 1");
    start(2, "disk 2");
    assertThat(awaitStatus("Healthy")).contains(id, "l0 l1 l2");

    Files.writeString(
        temp.resolve("secrets"), "cluster_id=0123456789abcdef\n", StandardOpenOption.APPEND);
    assertThat(operate("status").err()).contains("it is in cluster " + id);
    operate("init").failedWithOneLine("pins cluster");
    stopAll();
    Run mismatched = Run.of(ledger(1, "disk 1"));
    assertThat(mismatched.err().lines().toList().getLast())
        .startsWith("gavel: the data folder belongs to cluster " + id);
  }

  private void start(int node, String disk) throws IOException {
    Path log = temp.resolve(disk + ".log");
    nodes.add(ledger(node, disk).redirectErrorStream(true).redirectOutput(log.toFile()).start());
  }

  private ProcessBuilder ledger(int node, String disk) {
    return Run.command(
        Run.GAVEL,
        "ledger",
        "--name=l" + node,
        "--listen=" + address(node),
        "--seed=" + address(0),
        "--shards-per-node=1",
        "--data=" + temp.resolve(disk),
        "--witness=" + temp.resolve("witness"),
        "--secrets=" + temp.resolve("secrets"),
        "--accounts=http://" + address(3));
  }

  private String address(int node) {
    return "127.0.0.1:" + (first + node);
  }

  /** Returns the first status that says one of these. */
  private String awaitStatus(String... phrases) throws InterruptedException {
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

  private Run operate(String... words) throws InterruptedException {
    var all = new ArrayList<>(List.of(words));
    all.addAll(List.of("--ledger=" + address(0), "--secrets=" + temp.resolve("secrets")));
    try {
      return gavel(all.toArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
