package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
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
}
