package gavel.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.directory.Answer;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.NodeStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class SurveyTest {
  private final NodeStatus real = at("host:1");
  private final NodeStatus twin = at("host:2");
  private final Answer.Inspection copy =
      Answer.Inspection.newBuilder().addNodes(real.getNode()).build();

  @Test
  void ofTwoProcessesUnderOneNameTheOneAtTheDirectorysAddressCounts() {
    assertThat(new Survey(List.of(real, twin), copy).statuses().values()).containsExactly(real);
    assertThat(new Survey(List.of(twin, real), copy).statuses().values()).containsExactly(real);
  }

  @Test
  void aNodeThatHasMovedCountsBeforeTheDirectoryKnows() {
    assertThat(new Survey(List.of(twin), copy).statuses().values()).containsExactly(twin);
  }

  private static NodeStatus at(String address) {
    return NodeStatus.newBuilder()
        .setNode(NodeRecord.newBuilder().setName("a").setAddress(address))
        .build();
  }
}
