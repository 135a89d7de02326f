package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.directory.Shards;
import gavel.ports.Release;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.FindSale;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.directory.Revocation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three cells of three, with no archive. The directory is founded in the first. */
class SpreadDirectoryTest {
  private final World world = new World(1, null);
  private final Scenario scenario = Scenario.calm(3, 9, CellPlan.of(3));
  private final Cluster cluster = new Cluster(world, scenario, new Evidence(world, false));
  private final Operator operator = new Operator(cluster.network, scenario.ledgers());

  private static List<ReplicaStatus> directoryOn(List<Machine> machines) {
    return machines.stream()
        .flatMap(machine -> Cluster.replicasOn(machine).stream())
        .filter(replica -> replica.getShard() == Shards.DIRECTORY)
        .toList();
  }

  private boolean soonAnswers(Machine node, Ask.Builder ask, Predicate<Answer> wanted) {
    List<Answer> answers = new ArrayList<>();
    for (int millis = 0; millis < 2500 && answers.stream().noneMatch(wanted); millis += 100) {
      operator.ask(node.name, ask, answers::add);
      world.run(100);
    }
    return answers.stream().anyMatch(wanted);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void salesArePlacedAndTokensRevokedWithinFiveSecondsOfLosingAnyCell(int cell) {
    world.allow(4);
    world.run(20_000);
    cluster.machines.subList(3 * cell, 3 * cell + 3).forEach(machine -> machine.stop(false));
    Machine other = cluster.machines.get((3 * cell + 4) % 9);

    var revocation = Revocation.newBuilder().setHouse("h").setName("ann").setKey("key");
    var revoke = Ask.newBuilder().setRevoke(revocation);
    assertThat(soonAnswers(other, revoke, it -> it.hasRevocation() && !it.getSpreading())).isTrue();
    var sale = FindSale.newBuilder().setSale("s").setHouse("h").setPlace(true);
    var place = Ask.newBuilder().setFindSale(sale);
    assertThat(soonAnswers(other, place, it -> it.getFacts().getFactsCount() > 0)).isTrue();
  }

  /** Only one of the three is a member today, so no more than a minority has gone back. */
  @Test
  void disksFromBeforeTheDirectoryLeftItsCellWaitForTheOtherCells() {
    world.allow(4);
    List<Machine> first = cluster.machines.subList(0, 3);
    cluster.machines.forEach(machine -> machine.format = 5);
    world.run(15_000);
    cluster.machines.forEach(machine -> machine.stop(false));
    List<SimDisk.Image> old = first.stream().map(machine -> machine.disk.backUp()).toList();
    cluster.machines.forEach(machine -> machine.format = Release.FORMAT);
    cluster.machines.forEach(Machine::start);
    assertThat(world.poll(() -> directoryOn(first).size() == 1, 90_000)).isTrue();

    cluster.machines.forEach(machine -> machine.stop(false));
    for (int i = 0; i < first.size(); i++) {
      first.get(i).disk.restore(old.get(i));
      first.get(i).start();
    }
    world.run(20_000);
    assertThat(directoryOn(first)).hasSize(3).noneMatch(ReplicaStatus::getProven);
  }
}
