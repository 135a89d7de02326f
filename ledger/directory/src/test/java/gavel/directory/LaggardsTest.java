package gavel.directory;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.directory.ShardRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

class LaggardsTest {
  private static final ShardRecord SHARD = ShardRecord.newBuilder().addVoters("slow").build();
  private static final ReplicaStatus NO_OWNER = ReplicaStatus.getDefaultInstance();
  private static final ReplicaStatus OWNER =
      ReplicaStatus.newBuilder()
          .setOwner(true)
          .setCommit(100)
          .addPeers(ReplicaStatus.Peer.newBuilder().setName("slow").setLag(50))
          .build();

  private long now;
  private final Laggards laggards = new Laggards(() -> now);

  @Test
  void timeWithoutAnOwnerNeitherCountsNorWipesTheSlate() {
    observeFor(Stalls.TIMEOUT_MILLIS / 2, OWNER);
    observeFor(Stalls.TIMEOUT_MILLIS, NO_OWNER);

    assertThat(observeFor(Stalls.TIMEOUT_MILLIS / 4, OWNER)).isEmpty();
    assertThat(observeFor(Stalls.TIMEOUT_MILLIS / 2, OWNER)).containsExactly("slow");
  }

  private List<String> observeFor(long millis, ReplicaStatus owner) {
    List<String> found = List.of();
    for (long end = now + millis; now < end; now += 1000) {
      found = laggards.observe(SHARD, owner, _ -> true);
    }
    return found;
  }
}
