package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** The excuse for a lost bid covers the known circumstances, and none that are near them. */
class CutOffsTest {
  private static final List<String> REPLICAS = List.of("ledger-1", "ledger-2", "ledger-3");
  private static final List<String> ONE = List.of("gateway-1");

  private final World world = new World(1, null);
  private final Cluster cluster = new Cluster(world, Scenario.calm(3), new Evidence(world, true));

  CutOffsTest() {
    world.run(1000);
  }

  @Test
  void aMinoritySideIsExcusedOnlyAfterTwoSeconds() {
    cut(List.of("gateway-1", "ledger-1"), REPLICAS.subList(1, 3));
    assertThat(isExcusedAfter(1900)).isFalse();
    assertThat(isExcusedAfter(200)).isTrue();
  }

  @Test
  void aGatewayThatIsBackIsExcusedOnlyForASecond() {
    cluster.gateways.getFirst().process.pause();
    world.run(3000);
    cluster.gateways.getFirst().process.resume();
    assertThat(isExcusedAfter(900)).isTrue();
    assertThat(isExcusedAfter(200)).isFalse();
  }

  @Test
  void shortCutsDoNotAddUp() {
    var first = cut(ONE, REPLICAS);
    world.run(1500);
    cluster.network.mend(first);
    world.run(100);
    cut(ONE, REPLICAS);
    assertThat(isExcusedAfter(1500)).isFalse();
  }

  @Test
  void aGatewayThatHasARelayIsNotExcused() {
    cut(ONE, REPLICAS.subList(1, 3));
    assertThat(isExcusedAfter(5000)).isFalse();
  }

  @Test
  void noneIsExcusedWhileAllAreCutOff() {
    cut(List.of("gateway-1", "gateway-2"), REPLICAS);
    assertThat(isExcusedAfter(5000)).isFalse();
  }

  @Test
  void aNewRunIsNotExcusedByTheTimeBeforeIt() {
    cluster.gateways.getFirst().process.kill(true);
    world.run(5000);
    cluster.restartGateway(0, true);
    assertThat(isExcusedAfter(100)).isFalse();
  }

  private SimNetwork.Cut cut(List<String> from, List<String> to) {
    var cut = new SimNetwork.Cut(from, to);
    cluster.network.cut(cut);
    return cut;
  }

  private boolean isExcusedAfter(long millis) {
    world.run(millis);
    SimProcess gateway = cluster.gateways.getFirst().process;
    return cluster.network.cutOffs().wasLongCutOff(gateway, REPLICAS, world.time(), world.time());
  }
}
