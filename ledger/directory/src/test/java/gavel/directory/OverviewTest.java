package gavel.directory;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.directory.NodeStatus;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.directory.ShardRecord;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OverviewTest {
  private static final long COMMIT = 100_000;

  @Test
  void aFollowerThatHasLoggedAllIsBehindUntilItHasAppliedIt() {
    assertThat(behindIfBHasApplied(COMMIT / 2)).containsExactly("b");
    assertThat(behindIfBHasApplied(COMMIT - 10)).isEmpty();
  }

  private static List<String> behindIfBHasApplied(long index) {
    List<String> voters = List.of("a", "b");
    var shard = ShardRecord.newBuilder().setState(ShardRecord.State.FORMED);
    shard.addAllVoters(voters).addAllWanted(voters);
    var follower = ReplicaStatus.newBuilder().setLeader("a").setProven(true).setCommit(COMMIT);
    var owner = follower.clone().setOwner(true).setApplied(COMMIT);
    owner.addPeersBuilder().setName("b").setActive(true).setProven(true);
    Map<String, NodeStatus> statuses =
        Map.of(
            "a", NodeStatus.newBuilder().addReplicas(owner).build(),
            "b", NodeStatus.newBuilder().addReplicas(follower.setApplied(index)).build());
    return Overview.of(List.of(), List.of(shard.build()), statuses).getShards(0).getBehindList();
  }
}
