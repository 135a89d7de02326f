package gavel.cli;

import static gavel.cli.Run.gavel;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A cluster that begins with ledger 0, whose command line says --found and names no other. */
class SoleFounderIT extends SingleLedgers {
  @Test
  void onAnEmptyDiskItWaitsForThoseWhoJoinedItAndThenJoinsThem() throws Exception {
    found("disk");
    join(1);
    join(2);
    awaitStatus("l0 l1 l2");
    awaitStatus("Healthy");
    Path note = temp.resolve("secrets.peers/l0@" + address(0));
    assertThat(Poll.until(PATIENCE, () -> !Files.exists(note) || note.toFile().length() > 20))
        .isTrue();
    stopAll();

    found("new disk");

    assertThat(awaitStatus("not founding", "Healthy")).contains(address(1), address(2));
    operate("vouch", "--no-old-disks").failedWithOneLine("waiting for that word");
    join(1);
    join(2);
    awaitStatus("l0 l1 l2");
    awaitStatus("Healthy");
  }

  @Test
  void oneThatNobodyJoinedMayBeginAgain() throws Exception {
    foundAlone("disk");
    awaitStatus("Healthy");
    stopAll();

    foundAlone("new disk");

    awaitStatus("Healthy");
  }

  @Test
  void itFoundsThoughItCannotKeepItsNote() throws Exception {
    Files.createFile(temp.resolve("secrets.peers"));

    foundAlone("disk");

    awaitStatus("Healthy");
    assertThat(temp.resolve("disk.log")).content().contains("cannot note which nodes join");
  }

  private void foundAlone(String disk) throws IOException {
    start(0, disk, "--found=l0=" + address(0), 1);
  }

  private void found(String disk) throws IOException {
    start(0, disk, "--found=l0=" + address(0), 3);
  }

  private void join(int node) throws IOException {
    start(node, "disk " + node, "--seed=" + address(0), 3);
  }

  private void start(int node, String disk, String place, int replicas) throws IOException {
    ProcessBuilder command =
        Run.command(
            Run.GAVEL,
            "ledger",
            "--name=l" + node,
            "--listen=" + address(node),
            place,
            "--replicas=" + replicas,
            "--shards-per-node=1",
            "--data=" + temp.resolve(disk),
            "--witness=" + temp.resolve("witness"),
            "--secrets=" + temp.resolve("secrets"),
            "--accounts=http://" + address(3));
    launch(command, disk);
  }
}
