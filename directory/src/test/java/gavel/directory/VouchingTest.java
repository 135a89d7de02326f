package gavel.directory;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.directory.NodeStatus;
import gavel.protocol.directory.ReplicaStatus;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class VouchingTest {
  private final ReplicaStatus.Builder replica =
      ReplicaStatus.newBuilder().setShard(1).setToken(Epochs.vouchedToken(7, Instant.EPOCH));

  @Test
  void aVouchedShardMayBeHeldUntilAnOwnerSaysOtherwise() {
    assertThat(held(replica)).as("between owners").containsExactly(1);
    assertThat(held(replica.setOwner(true).setStarting(true))).containsExactly(1);
    assertThat(held(replica.setStarting(false).setAwaitsBooks(true))).containsExactly(1);
    assertThat(held(replica.setAwaitsBooks(false))).isEmpty();
  }

  private static Set<Integer> held(ReplicaStatus.Builder replica) {
    return Vouching.awaitingBooks(
        Map.of("a", NodeStatus.newBuilder().addReplicas(replica).build()));
  }
}
