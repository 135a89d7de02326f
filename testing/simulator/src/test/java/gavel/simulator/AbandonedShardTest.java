package gavel.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.directory.ReplicaStatus;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AbandonedShardTest {
  /** Any message about a shard gives an empty node a replica of it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void theReplicasOfAShardThatLostAFounderBeforeItFormedFallSilent(int seed) {
    var world = new World(seed, null);
    var cluster = new Cluster(world, Scenario.calm(3, 4), new Evidence(world, true));
    Machine founder = cluster.machines.getLast();
    for (int millis = 0; millis < 10_000 && !isFoundingAShard(founder); millis++) {
      world.run(1);
    }
    founder.stop(false);
    founder.disk.wipe();
    world.run(70_000);
    var agent = requireNonNull(cluster.machines.getFirst().running()).node().agent();
    List<Integer> abandoned =
        cluster.machines.stream()
            .flatMap(machine -> Cluster.replicasOn(machine).stream())
            .map(ReplicaStatus::getShard)
            .filter(agent::isAbandoned)
            .toList();
    assertThat(abandoned).isNotEmpty();

    founder.start();
    world.run(5000);

    assertThat(Cluster.replicasOn(founder)).noneMatch(it -> abandoned.contains(it.getShard()));
  }

  /** Its first replica may instead be one that is moved to it, to make room for a new shard. */
  private static boolean isFoundingAShard(Machine machine) {
    return Cluster.replicasOn(machine).stream()
        .anyMatch(replica -> replica.getFencingToken() == 0 && replica.getVotersCount() > 0);
  }
}
