package gavel.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.directory.Answer;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.NodeStatus;
import gavel.protocol.directory.ShardRecord;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({"1, true", "3, false"})
  void oneNodeIsHealthyOnlyIfOneReplicaIsWanted(int wanted, boolean healthy) {
    NodeStatus.Builder node = real.toBuilder();
    Answer.Inspection.Builder directory = copy.toBuilder();
    directory.getPolicyBuilder().setReplicas(wanted);
    for (int shard = 0; shard < 2; shard++) {
      node.addReplicasBuilder().setShard(shard).setOwner(true).setProven(true).setLeader("a");
      directory
          .addShardsBuilder()
          .setShard(shard)
          .setState(ShardRecord.State.FORMED)
          .setIndex(1)
          .addVoters("a")
          .addWanted("a");
    }

    var survey = new Survey(List.of(node.build()), directory.build());

    assertThat(survey.serving()).isTrue();
    assertThat(survey.healthy()).isEqualTo(healthy);
  }

  private static NodeStatus at(String address) {
    return NodeStatus.newBuilder()
        .setNode(NodeRecord.newBuilder().setName("a").setAddress(address))
        .build();
  }
}
