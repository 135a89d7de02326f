package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Ledger 0 comes back with a witness that matches its disk, beside ledger 1 alone. */
class RestoredMemoryIT extends SingleLedgers {
  private static final List<String> CLOCK_PUT_BACK =
      List.of("unshare", "--map-current-user", "--time", "--monotonic=-5");

  @Test
  void foldersThatArePutBackInPlaceAreNotTrusted() throws Exception {
    found();
    stopAll();
    Map<Path, byte[]> witness = new HashMap<>();
    try (var files = Files.walk(memory.resolve("witness 0"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        witness.put(file, Files.readAllBytes(file));
      }
    }
    Run.of(new ProcessBuilder("cp", "-a", "disk 0", "copy").directory(temp.toFile())).succeeded();
    start(0, 1, 2);
    awaitStatus("Healthy");
    stopAll();
    Files.move(temp.resolve("disk 0"), temp.resolve("lost"));
    Files.move(temp.resolve("copy"), temp.resolve("disk 0"));
    for (var file : witness.entrySet()) {
      Files.write(file.getKey(), file.getValue());
    }
    start(0, 1);

    assertThat(awaitLog("read the log")).contains("witnessed=\"false\"");
    assertWaitsForTheThird();
  }

  /** A time namespace gives the ledger the clock that a restored virtual machine would. */
  @Test
  void aClockThatHasGoneBackIsFoundOut() throws Exception {
    if (withClockPutBack(new ProcessBuilder("true")).start().waitFor() != 0) {
      Gate.skipOutside("this user cannot make a time namespace");
    }
    found();
    stopAll();
    start(1);
    launch(withClockPutBack(ledger(0)), "disk 0");

    assertThat(awaitLog("or a later state of this one")).contains("witnessed=\"true\"");
    assertWaitsForTheThird();
  }

  private void assertWaitsForTheThird() throws Exception {
    // A slow machine can only hide an election, and not cause one.
    Thread.sleep(4000);
    for (String log : List.of("disk 0.log", "disk 1.log")) {
      assertThat(temp.resolve(log)).content().doesNotContain("owning");
    }
    start(2);
    awaitStatus("Healthy");
  }

  private static ProcessBuilder withClockPutBack(ProcessBuilder process) {
    process.command().addAll(0, CLOCK_PUT_BACK);
    return process;
  }

  private void found() throws Exception {
    start(0, 1, 2);
    operate("init").succeeded();
    awaitStatus("l0 l1 l2");
    awaitStatus("Healthy");
  }

  private String awaitLog(String phrase) throws Exception {
    Path log = temp.resolve("disk 0.log");
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!Files.readString(log).contains(phrase) && System.nanoTime() < deadline) {
      Thread.sleep(100);
    }
    assertThat(log).content().contains(phrase);
    return Files.readString(log);
  }

  private void start(int... nodes) throws IOException {
    for (int node : nodes) {
      launch(ledger(node), "disk " + node);
    }
  }

  private ProcessBuilder ledger(int node) {
    return Run.command(
        Run.GAVEL,
        "ledger",
        "--name=l" + node,
        "--listen=" + address(node),
        "--seed=" + address(0),
        "--shards-per-node=1",
        "--data=" + temp.resolve("disk " + node),
        "--witness=" + memory.resolve("witness " + node),
        "--secrets=" + temp.resolve("secrets"),
        "--accounts=http://" + address(3));
  }
}
