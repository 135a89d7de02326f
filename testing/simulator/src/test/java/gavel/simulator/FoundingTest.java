package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.Affiliations;
import gavel.ports.Link;
import gavel.protocol.directory.Init;
import gavel.protocol.wire.Message;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three nodes whose arguments never change, and {@code gavel init}. */
class FoundingTest {
  private static final int A_WHILE_MILLIS = 10_000;

  private final World world = new World(1, null);
  private final Scenario scenario = Scenario.calm(3);
  private final Cluster cluster = new Cluster(world, scenario, new Evidence(world, true));
  private final Operator operator = new Operator(cluster.network, scenario.ledgers());
  private final List<Machine> all = cluster.machines;
  private final Machine first = all.getFirst();

  @BeforeEach
  void giveNobodyFound() {
    all.forEach(Machine::stopFounding);
  }

  @Test
  void emptyNodesWaitForInitAndThenShareOneId() {
    world.run(A_WHILE_MILLIS);
    assertThat(operator.waitingOf(first.name)).contains("gavel init");

    init(all);

    assertThat(awaitOneCluster()).hasSize(16);
  }

  @Test
  void eachInitDrawsAnotherId() {
    init(all);
    String earlier = awaitOneCluster();
    all.forEach(FoundingTest::wipe);
    all.forEach(Machine::start);

    init(all);

    assertThat(awaitOneCluster()).isNotEqualTo(earlier);
  }

  @Test
  void aFoundingThatHasBegunOutlivesTheCommandAndAPowerCut() {
    SimProcess command = init(all);
    while (!Affiliations.isMember(first.affiliation())) {
      world.run(1);
    }
    command.kill(true);
    all.forEach(machine -> machine.stop(false));
    all.forEach(Machine::start);

    awaitOneCluster();
  }

  @Test
  void nobodyIsLeftWithAnIdThatWasLostWithTheFirstFoundersDisk() {
    var larger = new Cluster(world, Scenario.calm(3, 4), new Evidence(world, true));
    Machine drawer = larger.machines.getFirst();
    while (!drawer.affiliation().hasFounding()) {
      world.run(1);
    }
    var cut = new SimNetwork.Cut(List.of(drawer.name), scenario.ledgers());
    larger.network.cut(cut);
    world.run(A_WHILE_MILLIS);
    wipe(drawer);
    larger.network.mend(cut);
    drawer.start();
    world.run(A_WHILE_MILLIS);

    assertThat(larger.gateways)
        .map(it -> it.process.cluster.get())
        .containsOnly(drawer.affiliation());
    assertThat(larger.machines).map(Machine::affiliation).containsOnly(drawer.affiliation());
    assertThat(world.poll(larger::isWhole, 60_000)).isTrue();
  }

  @Test
  void anInitThatGaveUpFoundsNothingLater() {
    List<SimNetwork.Cut> cuts = Disaster.isolate(cluster, all.getLast());
    SimProcess command = init(all);
    world.run(A_WHILE_MILLIS);
    command.kill(true);
    world.run(A_WHILE_MILLIS);
    cuts.forEach(cluster.network::mend);
    world.run(A_WHILE_MILLIS);

    assertThat(all).map(Machine::affiliation).containsOnly(Affiliations.NONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWipedSoleFounderServesNothingUntilItsClusterReturns(boolean pinnedAndGivenFound) {
    first.seeds = List.of(first.name);
    init(List.of(first));
    world.run(3 * A_WHILE_MILLIS);
    String id = awaitOneCluster();
    all.forEach(machine -> machine.stop(false));
    wipe(first);
    if (pinnedAndGivenFound) {
      first.pin = id;
      first.founders = first.seeds;
    }

    first.start();
    world.run(A_WHILE_MILLIS);
    assertThat(first.affiliation()).isEqualTo(Affiliations.NONE);

    all.forEach(Machine::start);
    assertThat(awaitOneCluster()).isEqualTo(id);
  }

  @Test
  void aSoleFounderThatHasFoundedAgainIsHeldOnceItsClusterReturns() {
    String id = loseTheSoleFounderInAPowerCut();
    cluster.gateways.forEach(gateway -> gateway.process.kill(true));
    first.start();
    Gateway gateway = cluster.newGateway("restarted");
    world.run(A_WHILE_MILLIS);
    assertThat(gateway.process.links).isNotEmpty();

    all.forEach(Machine::start);
    world.run(A_WHILE_MILLIS);
    assertThat(operator.waitingOf(first.name)).contains("is held", id);
    assertThat(world.poll(gateway.process.links::isEmpty, A_WHILE_MILLIS)).isTrue();

    wipe(first);
    first.stopFounding();
    first.start();
    assertThat(awaitOneCluster()).isEqualTo(id);
  }

  @Test
  void aWipedSoleFounderFoundsNothingWhileAGatewayOfItsClusterCalls() {
    String id = loseTheSoleFounderInAPowerCut();
    first.start();
    world.run(A_WHILE_MILLIS);
    assertThat(operator.waitingOf(first.name)).contains("called by gateway", id);

    all.forEach(Machine::start);
    assertThat(awaitOneCluster()).isEqualTo(id);
  }

  /** Leaves it with {@code --found} and no other seed, and returns the cluster's id. */
  private String loseTheSoleFounderInAPowerCut() {
    first.seeds = List.of(first.name);
    init(List.of(first));
    world.run(3 * A_WHILE_MILLIS);
    String id = awaitOneCluster();
    all.forEach(machine -> machine.stop(false));
    wipe(first);
    first.founders = first.seeds;
    return id;
  }

  private static void wipe(Machine machine) {
    machine.stop(false);
    machine.disk.wipe();
  }

  private String awaitOneCluster() {
    world.run(A_WHILE_MILLIS);
    assertThat(world.poll(cluster::isWhole, 60_000)).isTrue();
    assertThat(Cluster.replicasOn(first)).hasSize(1 + all.size());
    String id = first.affiliation().getId();
    assertThat(all).map(Machine::affiliation).containsOnly(Affiliations.memberOf(id));
    return id;
  }

  private SimProcess init(List<Machine> founders) {
    world.run(1000);
    var message = Message.newBuilder();
    Init.Builder init = message.getControlBuilder().getAskBuilder().getInitBuilder();
    founders.forEach(each -> init.addFoundersBuilder().setName(each.name).setAddress(each.name));
    var command = new SimProcess(world, cluster.network, "init", Link.Role.TOOL, () -> 0);
    founders.forEach(each -> command.dial(each.name, new Caller(List.of(message.build()))));
    return command;
  }
}
