package gavel.directory;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.directory.NodeStatus;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.directory.ShardRecord;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class VouchingTest {
  private final ReplicaStatus.Builder replica =
      ReplicaStatus.newBuilder()
          .setShard(1)
          .setFencingToken(Recoveries.vouchedToken(7, Instant.EPOCH));

  @Test
  void aVouchedShardMayBeHeldUntilAnOwnerSaysOtherwise() {
    assertThat(held(replica)).as("between owners").containsExactly(1);
    assertThat(held(replica.setOwner(true).setStarting(true))).containsExactly(1);
    assertThat(held(replica.setStarting(false).setAwaitsBooks(true))).containsExactly(1);
    assertThat(held(replica.setAwaitsBooks(false))).isEmpty();
  }

  @Test
  void emptiedNodesAloneAreNoGroundForAVouch() {
    var statuses = Map.of("a", holding(ReplicaStatus.newBuilder().setFencingToken(3)));
    var vouching = new Vouching(List.of("a"), statuses, List.of(), 0, false, true, Instant.EPOCH);

    assertThat(vouching.absentees(statuses)).get().asString().contains("--ledger");
  }

  @Test
  void aDirectoryThatLostItsQuorumWaitsForEveryNodeWhoseCopyMayBeNewer() {
    var directory = ShardRecord.newBuilder().addAllVoters(List.of("a", "b", "c")).build();
    var other = ShardRecord.newBuilder().setShard(1).addAllVoters(List.of("d", "e", "f")).build();
    NodeStatus stuck = holding(ReplicaStatus.newBuilder().setFencingToken(3));
    var statuses = Map.of("b", stuck, "c", stuck);
    List<ShardRecord> records = List.of(directory, other);

    var outvoted =
        new Vouching(List.of("a", "b", "f"), statuses, records, 0, false, true, Instant.EPOCH);
    assertThat(outvoted.absentees(statuses)).get().asString().startsWith("no answer from d, e;");
    var minority = new Vouching(List.of("a"), statuses, records, 0, false, true, Instant.EPOCH);
    assertThat(minority.absentees(statuses)).isEmpty();
  }

  private static NodeStatus holding(ReplicaStatus.Builder replica) {
    return NodeStatus.newBuilder().addReplicas(replica).build();
  }

  private static Set<Integer> held(ReplicaStatus.Builder replica) {
    return Vouching.awaitingBooks(Map.of("a", holding(replica)));
  }
}
