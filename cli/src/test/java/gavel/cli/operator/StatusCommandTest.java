package gavel.cli.operator;

import static gavel.cli.ClusterFile.Role.LEDGER;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.cli.operator.StatusCommand.Node;
import gavel.cli.operator.StatusCommand.Status;
import gavel.ports.Release;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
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

  private static List<String> lines(List<String> overShare) {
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
            null,
            null,
            null);
    var out = new StringWriter();
    StatusCommand.print(status, new PrintWriter(out));
    return out.toString().lines().toList();
  }
}
