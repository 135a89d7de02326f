package gavel.directory;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.wire.Located;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** For a thousand nodes, which takes over a minute, add -Dgavel.nodes=999. */
class LargeClusterTest {
  private static final int NODES = Integer.getInteger("gavel.nodes", 120);

  @Test
  void spreadsNewSalesSoThatNoReplicaNeedsMoving() {
    ToyCluster cluster = new ToyCluster(3, 3, 3);
    cluster.add(45);
    cluster.run(20_000);
    Set<String> owners = new HashSet<>();
    for (int sale = 0; sale < 24; sale++) {
      owners.add(cluster.group(cluster.locate(sale, "sale-" + sale, true).getShard()).leader);
    }
    cluster.run(20_000);
    assertThat(owners).hasSize(24);
    assertThat(cluster.learnersAdded).isZero();
  }

  @Test
  void formsWithBoundedWorkOnEachNodeAndReplacesTheDead() {
    ToyCluster cluster = new ToyCluster(3, 3, 3);
    cluster.add(NODES - 3);
    cluster.runUntil(
        120_000,
        () -> cluster.saleGroups().stream().filter(g -> g.fencingToken > 0).count() == NODES * 4L);
    long formedAt = cluster.now;
    Located placed = cluster.locate(NODES - 1, "spring", true);

    cluster.run(10_000);
    cluster.nodes.values().forEach(node -> node.asksReceived = 0);
    cluster.run(5000);
    List<Long> asks =
        cluster.nodes.values().stream().map(node -> node.asksReceived / 5).sorted().toList();
    Map<String, Set<String>> peers = new HashMap<>();
    for (ToyCluster.Group group : cluster.saleGroups()) {
      assertThat(group.voters.stream().map(n -> cluster.node(n).settings.zone()))
          .doesNotHaveDuplicates();
      group.voters.forEach(
          n -> peers.computeIfAbsent(n, _ -> new HashSet<>()).addAll(group.voters));
    }
    int mostPeers = peers.values().stream().mapToInt(set -> set.size() - 1).max().orElseThrow();
    assertThat(mostPeers).isLessThanOrEqualTo(24);
    assertThat(asks.get(NODES - 2)).as("asks a second, the owner aside").isLessThan(50);
    assertThat(asks.getLast()).as("asks a second at the directory's owner").isLessThan(600);

    List<String> dead =
        IntStream.rangeClosed(0, NODES / 50).mapToObj(i -> ToyCluster.name(7 + i * 31)).toList();
    dead.forEach(name -> cluster.node(name).kill());
    long killedAt = cluster.now;
    cluster.runUntil(
        300_000,
        () ->
            cluster.groups.values().stream()
                .flatMap(g -> g.voters.stream())
                .noneMatch(dead::contains));
    long replacedAfter = cluster.now - killedAt;

    cluster.group(0).voters.forEach(name -> cluster.node(name).kill());
    assertThat(cluster.locate(NODES / 2, "spring", false).getShard()).isEqualTo(placed.getShard());
    System.out.printf(
        "MEASURED formed %d ms, replaced %d ms, peers %d, asks/s: median %d, next %d, owner %d%n",
        formedAt,
        replacedAfter,
        mostPeers,
        asks.get(NODES / 2),
        asks.get(NODES - 2),
        asks.getLast());
  }
}
