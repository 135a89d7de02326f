package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.auction.Command;
import gavel.protocol.directory.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A follower wakes to a few short entries that close many long lots. */
class HeavyBacklogTest extends ClosingLot {
  private static final int LOTS = 8000;
  private static final int LIST = 8;
  private static final int CLOSES_AN_ENTRY = 200;

  HeavyBacklogTest() {
    super(Scenario.calm(3));
  }

  @Test
  void itWaitsForItsDatabaseOnTheWayAndEndsWithTheSameBytes() {
    open(0);
    stock();
    Machine owner = owner();
    Machine follower =
        cluster.machines.stream().filter(it -> !it.equals(owner)).findFirst().orElseThrow();
    world.run(end - 100 - world.time());
    SimProcess process = Objects.requireNonNull(follower.running()).process();
    process.pause();
    world.run(2000);
    assertThat(openLots(owner)).isZero();

    long before = applied(follower);
    follower.disk.delay(400);
    process.resume();
    List<Long> seen = new ArrayList<>();
    for (int millis = 0; millis < 5000; millis++) {
      world.run(1);
      seen.add(applied(follower) - before);
    }

    assertThat(seen).anyMatch(entries -> entries > 0 && entries < LOTS / CLOSES_AN_ENTRY);
    assertThat(world.poll(cluster::isWhole, 60_000)).isTrue();
    cluster.requireEqualReplicas();
  }

  private void stock() {
    String text = "\uD83D\uDE00".repeat(1000);
    for (int first = 0; first < LOTS; first += LIST) {
      var list = Command.newBuilder();
      for (int lot = first; lot < first + LIST; lot++) {
        var spec = list.getPutLotsBuilder().addLotsBuilder().setLot("M" + lot);
        spec.setTitle(text).setConsignor(text).setOpening(100).setEndsAt(end);
      }
      clients.staff(LOT.sale(), list, _ -> {});
      world.run(5);
    }
    assertThat(world.poll(() -> openLots(owner()) == LOTS + 1, 5000)).isTrue();
  }

  private static long openLots(Machine machine) {
    return Cluster.replicasOn(machine).stream().mapToLong(ReplicaStatus::getOpenLots).sum();
  }

  private static long applied(Machine machine) {
    return Cluster.replicasOn(machine).stream().mapToLong(ReplicaStatus::getApplied).sum();
  }
}
