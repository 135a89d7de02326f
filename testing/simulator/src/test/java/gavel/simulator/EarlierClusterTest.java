package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.directory.Agent;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.wire.Node;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster is founded afresh while nodes of the one before it still call its addresses. */
class EarlierClusterTest {
  private static final int A_WHILE_MILLIS = 10_000;
  private static final int FOUNDERS = 3;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aLeftoverNodeIsNotTakenIn(int seed) {
    var site = new Site(seed, 4);

    site.foundAgain();

    site.assertNewClusterIsItsOwn();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 41})
  void leftoversThatStillLeadAShardLeaveNoLogOnAFounder(int seed) {
    var site = new Site(seed, 7);

    site.foundAgain();

    site.assertNewClusterIsItsOwn();
  }

  @Test
  void norOnANodeThatOnlyJoins() {
    var site = new Site(0, 10);
    List<String> founders = site.machine(0).founders;
    List<String> voters =
        site.cluster.machines.stream()
            .flatMap(machine -> Cluster.replicasOn(machine).stream())
            .<List<String>>map(ReplicaStatus::getVotersList)
            .filter(names -> Collections.disjoint(names, founders))
            .findFirst()
            .orElseThrow();
    Machine joiner =
        site.cluster.machines.stream()
            .filter(machine -> voters.contains(machine.name))
            .findFirst()
            .orElseThrow();

    site.foundAgain(joiner);

    assertThat(Cluster.replicasOn(joiner))
        .isNotEmpty()
        .noneMatch(it -> it.getVotersList().equals(voters));
    assertThat(joiner.affiliation()).isEqualTo(site.machine(0).affiliation());
  }

  @Test
  void aWipedFounderWhoseSeedsAreRetiredJoinsCallersThatHaveThePinnedId() {
    var site = new Site(0, 5);
    site.drain(1);
    site.drain(2);
    Machine founder = site.machine(0);
    founder.pin = founder.affiliation().getId();
    site.cluster.machines.forEach(machine -> machine.stop(false));
    founder.disk.wipe();

    List.of(founder, site.machine(3), site.machine(4)).forEach(Machine::start);
    site.world.run(2 * A_WHILE_MILLIS);

    assertThat(Cluster.replicasOn(founder)).hasSizeGreaterThan(1).allMatch(r -> r.getProven());
  }

  private static Agent agentOn(Machine machine) {
    return Objects.requireNonNull(machine.running()).node().agent();
  }

  /** A running cluster, founded by its first three machines. */
  private static final class Site {
    final World world;
    final Cluster cluster;
    private final Operator operator;

    Site(int seed, int nodes) {
      world = new World(seed, null);
      Scenario scenario = Scenario.calm(3, nodes);
      cluster = new Cluster(world, scenario, new Evidence(world, true));
      operator = new Operator(cluster.network, scenario.ledgers());
      world.run(2 * A_WHILE_MILLIS);
    }

    Machine machine(int index) {
      return cluster.machines.get(index);
    }

    void drain(int index) {
      operator.drain(machine(index).name, true);
      assertThat(world.poll(() -> Cluster.replicasOn(machine(index)).isEmpty(), 60_000)).isTrue();
    }

    /** Empties the founders and these, and starts them as at first. The rest run on a while. */
    void foundAgain(Machine... joiners) {
      List<Machine> emptied = new ArrayList<>(cluster.machines.subList(0, FOUNDERS));
      emptied.addAll(List.of(joiners));
      for (Machine machine : emptied) {
        machine.stop(true);
        machine.disk.wipe();
      }
      world.run(2000);
      emptied.forEach(Machine::start);
      world.run(A_WHILE_MILLIS);
      cluster.machines.stream().filter(it -> !emptied.contains(it)).forEach(it -> it.stop(true));
      world.run(A_WHILE_MILLIS);
    }

    void assertNewClusterIsItsOwn() {
      List<Machine> members = cluster.machines.subList(0, FOUNDERS);
      List<String> names = members.stream().map(machine -> machine.name).toList();
      List<ReplicaStatus> replicas = new ArrayList<>();
      for (Machine machine : members) {
        assertThat(agentOn(machine).nodes()).map(Node::getName).isEqualTo(names);
        replicas.addAll(Cluster.replicasOn(machine));
      }
      assertThat(replicas)
          .allMatch(replica -> replica.getProven() && names.containsAll(replica.getVotersList()))
          .filteredOn(ReplicaStatus::getOwner)
          .hasSize(1 + FOUNDERS);
    }
  }
}
