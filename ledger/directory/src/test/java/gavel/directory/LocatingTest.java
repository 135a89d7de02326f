package gavel.directory;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.Link;
import gavel.ports.Release;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.ClusterStatus;
import gavel.protocol.directory.Drain;
import gavel.protocol.directory.ListSales;
import gavel.protocol.directory.SalePlacement;
import gavel.protocol.house.ReadHouse;
import gavel.protocol.wire.Locate;
import gavel.protocol.wire.Located;
import gavel.protocol.wire.Node;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LocatingTest {
  private final ToyCluster cluster = new ToyCluster(3, 3, 1);

  @BeforeEach
  void form() {
    cluster.add(2);
    cluster.run(30_000);
  }

  /** Places a sale, offering its id as the salt, and returns the salt that the house then has. */
  private String saltAfter(String house, String sale) {
    var locate = Locate.newBuilder().setPlace(true).setHouse(house).setSale(sale).setSalt(sale);
    assertThat(cluster.locate(3, locate.build()).getStatus()).isEqualTo(Located.Status.FOUND);
    var read = Ask.newBuilder().setReadHouse(ReadHouse.newBuilder().setHouse(house));
    return cluster.ask(4, Link.Role.GATEWAY, read).getHouse().getSalt();
  }

  @Test
  void onlyAHousesFirstSaleGivesItASalt() {
    cluster.setFormat(Release.PREVIOUS_FORMAT);
    cluster.run(5_000);
    assertThat(saltAfter("old", "a")).isEmpty();
    cluster.setFormat(Release.FORMAT);
    cluster.run(5_000);
    assertThat(saltAfter("old", "b")).isEmpty();
    assertThat(saltAfter("new", "c")).isEqualTo("c");
    assertThat(saltAfter("new", "d")).isEqualTo("c");
  }

  @Test
  void aSaleIsPlacedOnceAndFoundThroughAnyNodeAtOnce() {
    assertThat(cluster.locate(4, "spring", false).getStatus())
        .isEqualTo(Located.Status.NO_SUCH_SALE);
    Located placed = cluster.locate(3, "spring", true);
    assertThat(placed.getReplicasList().stream().map(Node::getName))
        .containsExactlyElementsOf(cluster.group(placed.getShard()).voters);
    for (int via = 4; via >= 0; via--) {
      assertThat(cluster.locate(via, "spring", via % 2 == 1)).isEqualTo(placed);
    }
  }

  @Test
  void newSalesGoToDifferentOwnersThenToDifferentShards() {
    List<Integer> shards =
        IntStream.range(0, 20).mapToObj(i -> cluster.locate(0, "s" + i, true).getShard()).toList();
    assertThat(shards).doesNotHaveDuplicates().doesNotContain(Shards.DIRECTORY);
    assertThat(shards.subList(0, 5).stream().map(shard -> cluster.group(shard).leader))
        .doesNotHaveDuplicates();
  }

  @Test
  void aRestartedNodeRoutesKnownSalesWithoutTheDirectoryAndDeniesNoOthers() {
    Located placed = cluster.locate(0, "spring", true);
    cluster.run(1000);
    cluster.nodes.values().forEach(ToyNode::kill);
    cluster.node(4).start();
    assertThat(cluster.locate(4, "spring", false)).isEqualTo(placed);
    assertThat(cluster.locate(4, "autumn", false).getStatus())
        .isEqualTo(Located.Status.UNAVAILABLE);
  }

  @Test
  void aDeposedOwnerDoesNotDenyASale() {
    int owner = Integer.parseInt(cluster.group(0).leader.substring(1));
    IntStream.range(0, 3).filter(i -> i != owner).forEach(i -> cluster.node(i).kill());
    cluster.group(0).leader = "";
    assertThat(cluster.locate(owner, "autumn", false).getStatus())
        .isEqualTo(Located.Status.UNAVAILABLE);
  }

  @Test
  void aHouseListsItsOwnSalesOldestFirstInPages() {
    List.of("c", "a", "b").forEach(sale -> cluster.locate(0, sale, true));
    Answer.Sales first = list("house", 0);
    Answer.Sales second = list("house", first.getNext());
    assertThat(first.getSalesList()).map(SalePlacement::getSale).containsExactly("c", "a");
    assertThat(second.getSalesList()).map(SalePlacement::getSale).containsExactly("b");
    assertThat(second.getNext()).isZero();
    assertThat(list("hous", 0).getSalesList()).isEmpty();
  }

  @Test
  void aSaleIsListedOnceForEveryHouseThatAskedToCreateIt() {
    Located placed = cluster.locate(0, "spring", true);
    List<String> houses = List.of("second", "house", "third", "second");
    houses.forEach(house -> assertThat(cluster.locate(0, "spring", true, house)).isEqualTo(placed));
    for (String house : houses) {
      assertThat(list(house, 0).getSalesList())
          .map(SalePlacement::getSale)
          .containsExactly("spring");
    }
  }

  private Answer.Sales list(String house, long after) {
    ListSales.Builder list = ListSales.newBuilder().setHouse(house).setAfter(after).setLimit(2);
    return cluster.ask(4, Link.Role.GATEWAY, Ask.newBuilder().setListSales(list)).getSales();
  }

  @Test
  void aGatewayMaySeeTheClusterButNotChangeIt() {
    cluster.node(3).kill();
    cluster.run(3000);
    Ask.Builder status = Ask.newBuilder().setClusterStatus(Ask.Empty.getDefaultInstance());
    List<ClusterStatus.NodeView> nodes =
        cluster.ask(4, Link.Role.GATEWAY, status).getCluster().getNodesList();
    assertThat(nodes)
        .map(ClusterStatus.NodeView::getCaughtUp)
        .containsExactly(true, true, true, false, true);
    Ask.Builder drain = Ask.newBuilder().setDrain(Drain.newBuilder().setNode("n0003"));
    assertThat(cluster.ask(4, Link.Role.GATEWAY, drain).getStatus())
        .isEqualTo(Answer.Status.REFUSED);
  }
}
