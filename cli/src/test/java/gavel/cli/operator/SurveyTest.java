package gavel.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.directory.Answer;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.NodeStatus;
import gavel.protocol.directory.ShardRecord;
import java.util.ArrayList;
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

  @ParameterizedTest
  @CsvSource({"a b b c, false", "a b b a, true", "a b c b, true"})
  void aShardIsNotHealthyWhileItCouldSurviveAZoneAndDoesNot(String zones, boolean healthy) {
    List<String> voters = List.of("n0", "n1", "n2");
    Answer.Inspection.Builder directory = Answer.Inspection.newBuilder();
    List<NodeStatus.Builder> nodes = new ArrayList<>();
    for (String zone : zones.split(" ", 0)) {
      var node = directory.addNodesBuilder().setName("n" + nodes.size()).setZone(zone);
      nodes.add(NodeStatus.newBuilder().setNode(node));
    }
    for (int shard = 0; shard < 2; shard++) {
      var record = directory.addShardsBuilder().setShard(shard).setIndex(1);
      record.setState(ShardRecord.State.FORMED).addAllVoters(voters).addAllWanted(voters);
      for (int node = 0; node < voters.size(); node++) {
        var replica = nodes.get(node).addReplicasBuilder().setShard(shard).setOwner(node == 0);
        replica.setProven(true).setLeader("n0").addAllVoters(voters);
        voters.forEach(it -> replica.addPeersBuilder().setName(it).setProven(true).setActive(true));
      }
    }

    var survey =
        new Survey(nodes.stream().map(NodeStatus.Builder::build).toList(), directory.build());

    assertThat(survey.healthy()).isEqualTo(healthy);
  }

  @Test
  void aLostCellIncludesADrainedMemberThatOnlyItsArchiveStillNames() {
    Answer.Inspection.Builder directory = copy.toBuilder();
    directory.addNodesBuilder().setName("listed").setCell("west");
    directory.addShardsBuilder().setShard(0).setCell("west");
    directory.addShardsBuilder().setShard(1).setCell("east");
    NodeStatus.Builder node = real.toBuilder();
    node.addReplicasBuilder().setShard(0).addVoters("of another cell");
    node.addReplicasBuilder().setShard(1).addAllVoters(List.of("a", "drained", "listed"));

    assertThat(new Survey(List.of(node.build()), directory.build()).formerMembersIn("east"))
        .containsExactly("drained");
  }

  private static NodeStatus at(String address) {
    return NodeStatus.newBuilder()
        .setNode(NodeRecord.newBuilder().setName("a").setAddress(address))
        .build();
  }
}
