package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.FindSale;
import gavel.protocol.directory.Revocation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SavedRevocationTest {
  /** The starts cover the period at which a node saves its copy of the directory anyway. */
  @ParameterizedTest
  @ValueSource(ints = {20_000, 21_000, 22_000})
  void aLoneLedgerKnowsOneFromJustBeforeAPowerCut(int startMillis) {
    var world = new World(1, null);
    Scenario scenario = Scenario.calm(3);
    var cluster = new Cluster(world, scenario, new Evidence(world, true));
    var operator = new Operator(cluster.network, scenario.ledgers());
    Machine lone = cluster.machines.getLast();
    world.run(startMillis);
    List<Answer> answers = new ArrayList<>();
    var revocation = Revocation.newBuilder().setHouse("h").setName("ann").setKey("key");
    operator.ask(lone.name, Ask.newBuilder().setRevoke(revocation), answers::add);
    world.run(900);
    assertThat(answers).singleElement().matches(Answer::hasRevocation);

    cluster.machines.forEach(machine -> machine.stop(false));
    lone.start();

    var agent = Objects.requireNonNull(lone.running()).node().agent();
    assertThat(agent.revocationsSince(0).getFactsList()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {20_000, 20_080, 20_160})
  void mostOfASalesLedgersKnowOneThatWasConfirmedAsThePowerFailed(int startMillis) {
    var world = new World(1, null);
    Scenario scenario = Scenario.calm(3);
    var cluster = new Cluster(world, scenario, new Evidence(world, true));
    var operator = new Operator(cluster.network, scenario.ledgers());
    String node = cluster.machines.getLast().name;
    world.run(15_000);
    var sale = FindSale.newBuilder().setSale("s").setHouse("h").setPlace(true);
    operator.ask(node, Ask.newBuilder().setFindSale(sale), _ -> {});
    world.run(startMillis - 15_000);

    List<Answer> answers = new ArrayList<>();
    var revocation = Revocation.newBuilder().setHouse("h").setName("ann").setKey("key");
    // As a gateway does, it asks again while the answer is that the revocation is spreading.
    for (int asked = 0, waited = 0; answers.stream().allMatch(Answer::getSpreading); waited++) {
      assertThat(waited).isLessThan(1_000);
      if (asked == answers.size()) {
        asked++;
        operator.ask(node, Ask.newBuilder().setRevoke(revocation), answers::add);
      }
      world.run(1);
    }
    assertThat(answers.getLast().hasRevocation()).isTrue();
    cluster.machines.forEach(machine -> machine.stop(false));
    cluster.machines.forEach(Machine::start);

    assertThat(cluster.machines)
        .map(machine -> Objects.requireNonNull(machine.running()).node().agent())
        .filteredOn(agent -> agent.revocationsSince(0).getFactsCount() == 1)
        .hasSizeGreaterThan(1);
  }
}
