package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Scripted runs in which nodes are told that their machines are full. All times are simulated. */
class CpuContentionTest {
  static Stream<Arguments> clusters() {
    return IntStream.range(0, 4).mapToObj(seed -> Arguments.of(seed, seed % 2 == 0 ? 3 : 5));
  }

  @ParameterizedTest
  @MethodSource("clusters")
  void aCrowdedOwnerKeepsItsShardsThroughALongStall(int seed, int replicas) {
    var sale = new CalmSale(seed, replicas, false);
    List<Machine> owner = List.of(sale.owner());
    List<Long> tokens = sale.tokens();
    tell(sale, owner, true, 20);

    stall(sale, owner, 1300);

    assertThat(sale.tokens()).isEqualTo(tokens);
  }

  @ParameterizedTest
  @MethodSource("clusters")
  void anOwnerWaitsForCrowdedFollowersThatStallTogether(int seed, int replicas) {
    var sale = new CalmSale(seed, replicas, false);
    Machine owner = sale.owner();
    List<Long> tokens = sale.tokens();
    tell(sale, others(sale, owner), true, 20);

    stall(sale, others(sale, owner), 1300);

    assertThat(sale.tokens()).isEqualTo(tokens);
  }

  @ParameterizedTest
  @MethodSource("clusters")
  void aCrowdedOwnerThatStaysPausedIsReplacedInTwoSeconds(int seed, int replicas) {
    var sale = new CalmSale(seed, replicas, true);
    tell(sale, sale.cluster.machines, true, 60);

    assertReplacedWithin(sale, 1800);
  }

  @ParameterizedTest
  @MethodSource("clusters")
  void crowdedFollowersReplaceAnotherOwnerAsSoonAsEver(int seed, int replicas) {
    var sale = new CalmSale(seed, replicas, false);
    tell(sale, others(sale, sale.owner()), true, 20);

    assertReplacedWithin(sale, 600);
  }

  @ParameterizedTest
  @MethodSource("clusters")
  void neitherPastCpuContentionNorABurstSlowsAFailover(int seed, int replicas) {
    var sale = new CalmSale(seed, replicas, false);
    tell(sale, sale.cluster.machines, true, 30);
    tell(sale, sale.cluster.machines, false, 5);
    tell(sale, sale.cluster.machines, true, 4);

    assertReplacedWithin(sale, 600);
  }

  @ParameterizedTest
  @MethodSource("clusters")
  void nodesThatRestartedTogetherBearWithEachOthersStallsForAWhile(int seed, int replicas) {
    var sale = new CalmSale(seed, replicas, true);
    restartCold(sale, sale.cluster.machines);
    List<Long> tokens = sale.tokens();

    stall(sale, List.of(sale.owner()), 900);

    assertThat(sale.tokens()).isEqualTo(tokens);
    tell(sale, sale.cluster.machines, false, 8);
    assertReplacedWithin(sale, 800);
  }

  @ParameterizedTest
  @MethodSource("clusters")
  void aNodeThatRestartedAloneSlowsNoFailover(int seed, int replicas) {
    var sale = new CalmSale(seed, replicas, true);
    restartCold(sale, others(sale, sale.owner()).subList(0, 1));

    assertReplacedWithin(sale, 600);
  }

  private static void restartCold(CalmSale sale, List<Machine> machines) {
    machines.forEach(machine -> machine.stop(true));
    machines.forEach(Machine::start);
    machines.forEach(machine -> running(machine).node().agent().setCold(true));
    sale.world.run(2500);
  }

  private static void assertReplacedWithin(CalmSale sale, int millis) {
    Machine owner = sale.owner();
    running(owner).process().pause();
    sale.world.run(millis);
    assertThat(others(sale, owner).stream().flatMap(each -> Cluster.replicasOn(each).stream()))
        .anyMatch(replica -> replica.getOpenLots() > 0);
  }

  private static void tell(CalmSale sale, List<Machine> machines, boolean crowded, int seconds) {
    for (int i = 0; i < seconds; i++) {
      machines.forEach(machine -> running(machine).node().secondPassed(crowded));
    }
    sale.world.run(300);
  }

  private static void stall(CalmSale sale, List<Machine> machines, int millis) {
    machines.forEach(machine -> running(machine).process().pause());
    sale.world.run(millis);
    machines.forEach(machine -> running(machine).process().resume());
    sale.world.run(2000);
  }

  private static List<Machine> others(CalmSale sale, Machine one) {
    return sale.cluster.machines.stream().filter(each -> !each.name.equals(one.name)).toList();
  }

  private static Machine.Running running(Machine machine) {
    return Objects.requireNonNull(machine.running());
  }
}
