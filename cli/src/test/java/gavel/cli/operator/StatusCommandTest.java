package gavel.cli.operator;

import static gavel.cli.ClusterFile.Role.LEDGER;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.cli.operator.StatusCommand.Node;
import gavel.cli.operator.StatusCommand.Status;
import gavel.ports.Release;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.NodeStatus;
import gavel.protocol.directory.ReplicaWait;
import gavel.protocol.directory.ReplicaWait.Stage;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StatusCommandTest {
  @Test
  void theVerdictIsNotHealthyWhileAHouseIsRefusedForRoom() {
    assertThat(lines(List.of()).getLast()).startsWith("Healthy");
    assertThat(lines(List.of("big")))
        .endsWith(
            "These houses have had their share of the disk on a: big.",
            "A DISK IS FILLING: some houses' saves are refused, and their sales may pause.");
  }

  @Test
  void itNamesANodeWhoseDiskHangs() {
    var wait = ReplicaWait.newBuilder().setStage(Stage.DISK).setWaitedMs(9000).setStalledMs(8000);
    var node = NodeStatus.newBuilder().setNode(NodeRecord.newBuilder().setName("a"));
    node.addReplicasBuilder().setShard(0).setWait(wait);
    node.addReplicasBuilder().setShard(1).setWait(wait);
    node.addReplicasBuilder().setShard(2).setWait(wait.setStage(Stage.ELECTION).setWaitedMs(300));

    assertThat(lines(List.of(), WaitView.of(List.of(node.build()), Set.of(0, 1, 2))))
        .filteredOn(line -> line.contains("waited"))
        .containsExactly(
            "a has waited 9 s for its own disk to finish a sync, in shards [0, 1]. It last got further 8 s ago.");
  }

  private static List<String> lines(List<String> overShare) {
    return lines(overShare, List.of());
  }

  private static List<String> lines(List<String> overShare, List<WaitView> waits) {
    var nodes =
        List.of(
            new Node(
                "a", LEDGER, "host:1", "", "", "", true, true, false, 2, 2, null, overShare, null));
    var status =
        new Status(
            null,
            true,
            true,
            1,
            "",
            Release.FORMAT,
            List.of(),
            List.of(),
            nodes,
            List.of(),
            waits,
            null,
            null,
            null);
    var out = new StringWriter();
    StatusCommand.print(status, new PrintWriter(out));
    return out.toString().lines().toList();
  }
}
