package gavel.cli.operator;

import static gavel.cli.operator.InitCommand.requireArchive;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.protocol.directory.NodeStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class InitCommandTest {
  @Test
  void beyondLoopbackEveryFounderNeedsAnArchive() {
    var founders = List.of(node("a", "192.0.2.1:1", true), node("b", "127.0.0.1:1", false));

    assertThatThrownBy(() -> requireArchive(founders))
        .hasMessageContainingAll("no --archive on b.", "--no-archive");
    assertThatCode(() -> requireArchive(founders.subList(0, 1))).doesNotThrowAnyException();
  }

  @Test
  void aClusterOnOneMachineNeedsNone() {
    var founders = List.of(node("a", "127.0.0.1:1", false), node("b", "[::1]:2", false));

    assertThatCode(() -> requireArchive(founders)).doesNotThrowAnyException();
  }

  private static NodeStatus node(String name, String address, boolean archive) {
    return NodeStatus.newBuilder()
        .setNode(FoundingOrder.founder(name, address))
        .setNoArchive(!archive)
        .build();
  }
}
