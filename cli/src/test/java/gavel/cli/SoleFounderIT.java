package gavel.cli;

import static gavel.cli.Run.gavel;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cluster that begins with ledger 0, whose command line says --found and names no other. */
class SoleFounderIT extends SingleLedgers {
  private String listensOn = "127.0.0.1";

  @Test
  void onAnEmptyDiskItWaitsForThoseWhoJoinedItAndThenJoinsThem() throws Exception {
    found("disk");
    operate("init").succeeded();
    join(1);
    join(2);
    awaitStatus("l0 l1 l2");
    awaitStatus("Healthy");
    Path note = temp.resolve("secrets.peers/l0@" + address(0));
    assertThat(Poll.until(PATIENCE, () -> note.toFile().length() > 20)).isTrue();
    stopAll();

    found("new disk");

    assertThat(operate("init").err()).contains("not founding", address(1), address(2));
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
  void theStatusSaysSoUntilItCanKeepItsNote() throws Exception {
    Files.createFile(temp.resolve("secrets.peers"));

    foundAlone("disk");

    awaitStatus("Healthy");
    assertThat(awaitStatus("l0 is UNGUARDED")).contains("secrets.peers", "--notes");
    assertThat(temp.resolve("disk.log")).content().contains("cannot note which nodes join");

    Files.delete(temp.resolve("secrets.peers"));
    assertThat(Poll.until(PATIENCE, () -> !awaitStatus("Healthy").contains("UNGUARDED"))).isTrue();
    assertThat(temp.resolve("secrets.peers/l0@" + address(0) + ".clusters")).isNotEmptyFile();
  }

  @Test
  void itsNotesMayLieApartFromItsSecrets() throws Exception {
    Files.createFile(temp.resolve("secrets.peers"));

    start(0, "disk", "--found=l0=" + address(0), 1, "--notes=" + temp.resolve("notes"));

    Path note = temp.resolve("notes/l0@" + address(0) + ".clusters");
    assertThat(Poll.until(PATIENCE, () -> Files.exists(note))).isTrue();
    assertThat(awaitStatus("Healthy")).doesNotContain("UNGUARDED");
  }

  /** Its first start looks just like one on a new machine, in place of a cluster that has grown. */
  @Test
  void oneThatExpectsOthersFoundsOnlyAtAnOperatorsCommand() throws Exception {
    found("disk");

    assertThat(awaitStatus("run gavel init", "Cluster ")).contains("run gavel init");
  }

  @Test
  void beyondLoopbackItFoundsOnlyAtAnOperatorsCommand() throws Exception {
    listensOn = "0.0.0.0";
    foundAlone("disk");
    assertThat(awaitStatus("run gavel init", "Healthy")).doesNotContain("Healthy");

    operate("init");

    awaitStatus("Healthy");
  }

  @Test
  void theFolderOfItsEarlierClusterIsHeldUnlessThatIsPinned() throws Exception {
    Path note = temp.resolve("secrets.peers/l0@" + address(0) + ".clusters");
    for (int clusters : List.of(1, 2)) {
      foundAlone("disk " + clusters);
      // Each has a line with its id of 16 digits.
      assertThat(Poll.until(PATIENCE, () -> note.toFile().length() == 17L * clusters)).isTrue();
      stopAll();
    }
    String pin = "cluster_id=" + Files.readAllLines(note).getFirst();

    foundAlone("disk 1");
    assertThat(awaitStatus("another cluster", "Healthy")).contains(pin);

    stopAll();
    Files.writeString(temp.resolve("secrets"), "\n" + pin, StandardOpenOption.APPEND);
    foundAlone("disk 1");
    awaitStatus("Healthy");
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

  private void start(int node, String disk, String place, int replicas, String... more)
      throws IOException {
    ProcessBuilder command =
        Run.command(
            Run.GAVEL,
            "ledger",
            "--name=l" + node,
            "--listen=" + address(node).replace("127.0.0.1", listensOn),
            "--advertise=" + address(node),
            place,
            "--replicas=" + replicas,
            "--shards-per-node=1",
            "--data=" + temp.resolve(disk),
            "--witness=" + memory.resolve("witness"),
            "--secrets=" + temp.resolve("secrets"),
            "--accounts=http://" + address(3));
    command.command().addAll(List.of(more));
    launch(command, disk);
  }
}
