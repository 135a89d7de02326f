package gavel.directory;

import static gavel.directory.BusySalesTest.assertStill;
import static gavel.directory.BusySalesTest.neighbours;
import static gavel.directory.BusySalesTest.parted;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.directory.ToyCluster.Group;
import gavel.ports.Link;
import gavel.ports.Release;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import java.util.List;
import org.junit.jupiter.api.Test;

class OwnerZoneTest {
  private static ToyCluster serving(int nodes, int format) {
    ToyCluster cluster = new ToyCluster(nodes, 3, 3);
    cluster.setFormat(format);
    return BusySalesTest.serving(cluster);
  }

  private static ToyCluster preferring(int nodes) {
    ToyCluster cluster = serving(nodes, Release.FORMAT);
    assertThat(prefer(cluster, "z1").getStatus()).isEqualTo(Answer.Status.OK);
    cluster.runUntil(30_000, () -> ownerZones(cluster).equals(List.of("z1")));
    return cluster;
  }

  private static Answer prefer(ToyCluster cluster, String zone) {
    return cluster.ask(0, Link.Role.TOOL, Ask.newBuilder().setPreferZone(zone));
  }

  private static List<String> ownerZones(ToyCluster cluster) {
    return cluster.saleGroups().stream()
        .map(group -> cluster.node(group.leader).settings.zone())
        .distinct()
        .sorted()
        .toList();
  }

  @Test
  void ownersGatherInTheZoneAndSpreadAgainWhenThePreferenceEnds() {
    ToyCluster cluster = preferring(6);
    assertThat(cluster.learnersAdded).isZero();
    assertStill(cluster, () -> cluster.run(3 * Planner.QUIET_MILLIS));

    prefer(cluster, "");
    cluster.run(2 * Planner.QUIET_MILLIS);
    assertThat(ownerZones(cluster)).containsExactly("z0", "z1", "z2");
  }

  @Test
  void ownersReturnToTheZoneOnlyOnceItHasBeenBackForAWhile() {
    ToyCluster cluster = preferring(3);
    cluster.node(1).kill();
    cluster.run(5000);
    cluster.node(1).start();
    cluster.run(Planner.QUIET_MILLIS - 1000);
    assertThat(ownerZones(cluster)).containsExactly("z0", "z2");
    cluster.runUntil(30_000, () -> ownerZones(cluster).equals(List.of("z1")));
  }

  @Test
  void busySalesStayInTheZoneIfTheyCannotBeParted() {
    ToyCluster cluster = preferring(3);
    neighbours(cluster, true).forEach(group -> group.commandsPerSecond = 12_000);
    assertStill(cluster, () -> cluster.run(120_000));
  }

  @Test
  void busySalesArePartedAndEndUpInTheZone() {
    ToyCluster cluster = preferring(6);
    List<Group> hot = neighbours(cluster, true);
    hot.forEach(group -> group.commandsPerSecond = 12_000);
    cluster.runUntil(20_000, () -> parted(hot));
    cluster.runUntil(15_000, () -> ownerZones(cluster).equals(List.of("z1")));
    assertStill(cluster, () -> cluster.run(180_000));
  }

  @Test
  void neitherAStormNorACloseIsInterrupted() {
    ToyCluster cluster = preferring(3);
    cluster.run(Planner.QUIET_MILLIS);
    cluster.group(1).closing = true;
    cluster.group(2).commandsPerSecond = 20_000;
    cluster.run(500);
    prefer(cluster, "z2");
    cluster.run(7000);
    assertThat(cluster.saleGroups())
        .filteredOn(group -> group.leader.equals("n0001"))
        .containsExactly(cluster.group(1), cluster.group(2));
  }

  @Test
  void anUnknownZoneAGatewayAndAClusterInMidUpgradeAreRefused() {
    ToyCluster cluster = serving(3, 3);
    assertThat(prefer(cluster, "z9").getDetail())
        .isEqualTo("no ledger node is in a zone named 'z9'");
    assertThat(prefer(cluster, "z1").getUpgrading()).isTrue();
    assertThat(prefer(cluster, "").getUpgrading()).isTrue();
    assertThat(cluster.ask(0, Link.Role.GATEWAY, Ask.newBuilder().setPreferZone("z1")).getStatus())
        .isEqualTo(Answer.Status.REFUSED);
  }

  @Test
  void aSuccessorThatDoesNotTakeOverIsSeldomOfferedTheShard() {
    var starved = new ToyCluster(3, 3, 3);
    starved.setFormat(Release.FORMAT);
    starved.run(20_000);
    long elsewhere =
        starved.saleGroups().stream().filter(it -> !it.leader.equals(ToyCluster.name(1))).count();
    starved.node(1).takesOver = false;
    starved.transfers = 0;
    starved.ask(0, Link.Role.TOOL, Ask.newBuilder().setPreferZone("z1"));

    starved.run(Mover.RETRY_MILLIS - 1000);
    assertThat(starved.transfers).isPositive().isEqualTo(elsewhere);

    starved.node(1).takesOver = true;
    starved.run(Mover.RETRY_MILLIS);
    assertThat(starved.saleGroups()).allMatch(it -> it.leader.equals(ToyCluster.name(1)));
  }
}
