package gavel.cli;

import static gavel.cli.Run.gavel;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Ledgers whose arguments never change, and name only ledger 0 as a seed. */
class InitIT extends SingleLedgers {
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

  /**
   * Their first start looks just like one on new machines, in place of a cluster that has grown.
   */
  @Test
  void severalFoundersBeyondLoopbackFoundOnlyAtAnOperatorsCommand() throws Exception {
    String founders = "--found=l0=%s,l1=%s".formatted(address(0), address(1));
    for (int node = 0; node < 2; node++) {
      ProcessBuilder command = ledger(node, "disk " + node);
      command.command().replaceAll(it -> it.replace("--listen=127.0.0.1", "--listen=0.0.0.0"));
      command.command().addAll(List.of(founders, "--advertise=" + address(node)));
      launch(command, "disk " + node);
    }
    assertThat(awaitStatus("run gavel init", "Cluster ")).contains("run gavel init");

    operate("init").succeeded();
  }

  @Test
  void beyondLoopbackAClusterNeedsAnArchiveUnlessThatIsDeclined() throws Exception {
    startBeyondLoopback("bare");
    operate("init").failedWithOneLine("no --archive on l0");
    operate("init", "--no-archive").succeeded();
    stopAll();

    startBeyondLoopback("archived", "--archive=" + temp.resolve("archive"));
    operate("init").succeeded();
  }

  private void startBeyondLoopback(String disk, String... more) throws IOException {
    String everywhere = address(0).replace("127.0.0.1", "0.0.0.0");
    ProcessBuilder command = ledger(0, disk);
    command.command().replaceAll(it -> it.startsWith("--listen") ? "--listen=" + everywhere : it);
    command.command().addAll(List.of("--advertise=" + everywhere, "--replicas=1"));
    command.command().addAll(List.of(more));
    launch(command, disk);
  }

  @Test
  void aWitnessOnADiskIsRefused() throws Exception {
    ProcessBuilder command = ledger(0, "disk");
    command.command().replaceAll(it -> it.startsWith("--witness") ? "--witness=/proc/none" : it);

    Run.of(command).failedWithOneLine("--witness must be in memory");
  }

  private void start(int node, String disk) throws IOException {
    launch(ledger(node, disk), disk);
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
        "--witness=" + memory.resolve("witness"),
        "--secrets=" + temp.resolve("secrets"),
        "--accounts=http://" + address(3));
  }
}
