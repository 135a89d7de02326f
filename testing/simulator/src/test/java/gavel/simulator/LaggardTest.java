package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.directory.ReplicaStatus;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Voters that are up, but behind. */
class LaggardTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aVoterThatReportsButNeverCatchesUpIsReplaced(int seed) {
    var sale = new CalmSale(seed, Scenario.calm(3, 4), true, 100_000_000);
    sale.bidding = false;
    sale.world.run(10_000);
    Machine stuck = follower(sale);

    stuck.disk.stall();

    sale.world.run(100_000);
    assertThat(saleOn(sale.owner()).getVotersList()).contains(stuck.name);
    sale.world.run(60_000);
    assertThat(saleOn(sale.owner()).getVotersList()).hasSize(3).doesNotContain(stuck.name);
    stuck.disk.unstall();
    assertThat(sale.world.poll(() -> sale.cluster.unrest() == null, 10_000)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void twoEmptiedReplicasOfFiveCountWithinEightSeconds(int seed) {
    var sale = new CalmSale(seed, 5, true);
    sale.world.run(60_000);
    List<Machine> machines = sale.cluster.machines;
    for (Machine machine : machines.subList(2, 4)) {
      machine.stop(false);
      machine.stopFounding();
      machine.disk.wipe();
      machine.start();
    }
    sale.world.run(8000);

    machines.subList(0, 2).forEach(machine -> Disaster.isolate(sale.cluster, machine));
    sale.world.run(2000);
    long before = answers(sale);
    sale.world.run(1000);

    assertThat(answers(sale)).isGreaterThan(before);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aVoterThatIsAlwaysALittleBehindStays(int seed) {
    var sale = new CalmSale(seed, Scenario.calm(3, 4), true, 100_000_000);
    sale.world.run(10_000);
    List<String> voters = saleOn(sale.owner()).getVotersList();

    follower(sale).disk.throttle();

    sale.world.run(160_000);
    assertThat(saleOn(sale.owner()).getVotersList()).isEqualTo(voters);
  }

  private static Machine follower(CalmSale sale) {
    Machine owner = sale.owner();
    List<String> voters = saleOn(owner).getVotersList();
    return sale.cluster.machines.stream()
        .filter(machine -> !machine.equals(owner) && voters.contains(machine.name))
        .findFirst()
        .orElseThrow();
  }

  private static long answers(CalmSale sale) {
    return sale.bidders.bids().stream().filter(bid -> bid.answer != null).count();
  }

  private static ReplicaStatus saleOn(Machine owner) {
    return Cluster.replicasOn(owner).stream()
        .filter(replica -> replica.getOpenLots() > 0)
        .findFirst()
        .orElseThrow();
  }
}
