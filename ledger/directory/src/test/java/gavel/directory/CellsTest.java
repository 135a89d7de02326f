package gavel.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.ports.Link;
import gavel.ports.MemoryStore;
import gavel.ports.Release;
import gavel.protocol.Epoch;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Drain;
import gavel.protocol.directory.GatewayOffer;
import gavel.protocol.directory.Inspect;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.NodeStatus;
import gavel.protocol.directory.ShardRecord;
import gavel.protocol.directory.Steer;
import gavel.protocol.directory.Targets;
import gavel.protocol.wire.Located;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CellsTest {
  private static ToyCluster cluster(int nodes, IntFunction<String> cells) {
    var cluster = new ToyCluster(3, 3, 3, cells);
    cluster.setFormat(Release.FORMAT);
    cluster.add(nodes - 3);
    cluster.run(60_000);
    return cluster;
  }

  private static Answer.Inspection copy(ToyCluster cluster) {
    var ask = Ask.newBuilder().setInspect(Inspect.getDefaultInstance());
    return cluster.ask(0, Link.Role.TOOL, ask).getInspection();
  }

  /**
   * Asserts that each shard of sales is whole in the cell that it names, and returns those cells.
   */
  private static List<String> cellsOfShards(ToyCluster cluster) {
    List<ShardRecord> shards = copy(cluster).getShardsList().stream().skip(1).toList();
    for (ShardRecord shard : shards) {
      assertThat(cluster.group(shard.getShard()).voters)
          .hasSize(3)
          .allMatch(name -> cluster.node(name).up)
          .allMatch(name -> cluster.node(name).settings.cell().equals(shard.getCell()));
    }
    return shards.stream().map(ShardRecord::getCell).toList();
  }

  private static List<String> cellsOfDirectory(ToyCluster cluster) {
    return cluster.group(0).voters.stream()
        .map(cluster::node)
        .filter(node -> node.up)
        .map(node -> node.settings.cell())
        .toList();
  }

  @Test
  void theDirectoryIsSpreadOnceOneNodeIsInAThirdCell() {
    ToyCluster cluster = cluster(6, index -> "c" + index / 3);
    assertThat(cellsOfDirectory(cluster)).containsExactly("c0", "c0", "c0");
    cluster.add(1);
    cluster.run(60_000);
    assertThat(cellsOfDirectory(cluster)).containsExactlyInAnyOrder("c0", "c1", "c2");
    assertThat(copy(cluster).getShards(0).getCell()).isEmpty();
    assertThat(cellsOfShards(cluster)).containsOnly("c0", "c1");
  }

  @Test
  void theDirectoryIsSpreadOnlyOnceEveryNodeWouldApplyThat() {
    var cluster = new ToyCluster(3, 3, 3, index -> "c" + index / 3);
    cluster.setFormat(5);
    cluster.add(6);
    cluster.run(60_000);
    assertThat(cellsOfDirectory(cluster)).containsExactly("c0", "c0", "c0");
    cluster.setFormat(Release.FORMAT);
    cluster.run(60_000);
    assertThat(cellsOfDirectory(cluster)).containsExactlyInAnyOrder("c0", "c1", "c2");
  }

  @Test
  void theDirectoryIsRebuiltWithoutALostCellAndReturnsToIt() {
    ToyCluster cluster = cluster(9, index -> "c" + index / 3);
    IntStream.range(6, 9).forEach(index -> cluster.node(index).kill());
    cluster.run(180_000);
    assertThat(cellsOfDirectory(cluster)).hasSize(3).containsOnly("c0", "c1");
    IntStream.range(6, 9).forEach(index -> cluster.node(index).start());
    cluster.run(60_000);
    assertThat(cellsOfDirectory(cluster)).containsExactlyInAnyOrder("c0", "c1", "c2");
    cluster.learnersAdded = 0;
    cluster.run(60_000);
    assertThat(cluster.learnersAdded).isZero();
  }

  private static String place(ToyCluster cluster, String sale, String house) {
    int shard = cluster.locate(0, sale, true, house).getShard();
    return copy(cluster).getShards(shard).getCell();
  }

  @Test
  void eachCellGetsItsShareOfShardsEvenIfTheFoundersAreInThree() {
    List<String> cells = cellsOfShards(cluster(12, index -> "c" + index % 3));
    assertThat(List.of("c0", "c1", "c2"))
        .allMatch(cell -> Collections.frequency(cells, cell) >= 15);
  }

  @Test
  void aLostNodeIsReplacedOnlyFromItsOwnCell() {
    ToyCluster cluster = cluster(12, index -> "c" + index / 4);
    List<String> before = cellsOfShards(cluster);
    cluster.node(5).kill();
    cluster.run(120_000);
    assertThat(cellsOfShards(cluster)).isEqualTo(before);

    var drain = Ask.newBuilder().setDrain(Drain.newBuilder().setNode(ToyCluster.name(6)));
    assertThat(cluster.ask(0, Link.Role.TOOL, drain).getDetail())
        .contains("only 2 would be left in cell c1");
  }

  @Test
  void aRunningClusterIsDividedOnceEveryNodeHasItsCell() {
    ToyCluster cluster = cluster(12, _ -> "");
    IntStream.range(0, 24).forEach(sale -> place(cluster, "s" + sale, "house"));
    cluster.run(60_000);
    cluster.learnersAdded = 0;
    for (int index = 0; index < 12; index++) {
      assertThat(cluster.learnersAdded).isZero();
      cluster.node(index).restartIn("c" + index / 6);
      cluster.run(5000);
    }
    cluster.run(300_000);
    List<String> cells = cellsOfShards(cluster);
    assertThat(List.of("c0", "c1")).allMatch(cell -> Collections.frequency(cells, cell) >= 20);

    cluster.learnersAdded = 0;
    cluster.run(120_000);
    assertThat(cluster.learnersAdded).isZero();
  }

  @Test
  void aNodeThatIsStartedInAnotherCellStops() {
    ToyCluster cluster = cluster(6, index -> "c" + index / 3);
    cluster.node(4).restartIn("c0");
    assertThatThrownBy(() -> cluster.run(10_000)).hasMessageContaining("is in cell c1 for good");
  }

  @Test
  void noCellIsLoggedWhileAnOlderReleaseMayReadTheLog() {
    var cluster = new ToyCluster(6, 3, 3, index -> "c" + index / 3);
    cluster.setFormat(3);
    cluster.run(20_000);
    assertThat(copy(cluster).getNodesList()).hasSize(6).allMatch(node -> node.getCell().isEmpty());
    cluster.setFormat(Release.FORMAT);
    cluster.run(200_000);
    assertThat(cellsOfShards(cluster)).containsOnly("c0", "c1");
  }

  @Test
  void aHouseFillsItsOwnCellBeforeItSpills() {
    ToyCluster cluster = cluster(12, index -> "c" + index / 4);
    List<String> cells = new ArrayList<>();
    IntStream.range(0, 12).forEach(sale -> cells.add(place(cluster, "s" + sale, "house")));
    assertThat(cells.subList(0, 4)).containsOnly(cells.getFirst());
    assertThat(cells).allMatch(cell -> Collections.frequency(cells, cell) == 4);
  }

  @Test
  void aSaleAvoidsCellsWithNoGatewayAndItsClientsAreSteeredToItsOwn() {
    ToyCluster cluster = cluster(9, index -> "c" + index / 3);
    for (int second = 0; second < 3; second++) {
      offer(cluster, "c2");
      cluster.run(1000);
    }
    assertThat(List.of(place(cluster, "a", "one"), place(cluster, "b", "two"))).containsOnly("c2");
    offer(cluster, "c0");
    offer(cluster, "c2");
    cluster.run(500);
    assertThat(steer(cluster, "a")).containsExactly("https://c2");
    assertThat(steer(cluster, "unknown")).containsExactly("https://c0");

    for (int second = 0; second < 4; second++) {
      offer(cluster, "c0");
      cluster.run(1000);
    }
    assertThat(steer(cluster, "a")).as("once its own is silent").containsExactly("https://c0");

    List.copyOf(cluster.group(0).voters).stream()
        .filter(name -> !name.equals(ToyCluster.name(4)))
        .forEach(name -> cluster.node(name).kill());
    cluster.run(5000);
    assertThat(steer(cluster, "a")).as("with no directory").containsExactly("https://c0");
  }

  @Test
  void aBroadcasterIsListedApartAndIsNoGatewayForItsCell() {
    ToyCluster cluster = cluster(9, index -> "c" + index / 3);
    var broadcaster = GatewayOffer.newBuilder().setName("b").setCell("c1").setCapacity(900);
    for (int second = 0; second < 3; second++) {
      offer(cluster, "c2");
      var ask = Ask.newBuilder().setOffer(broadcaster.setBroadcasterUrl("https://b"));
      cluster.ask(4, Link.Role.GATEWAY, ask);
      cluster.run(1000);
    }
    assertThat(List.of(place(cluster, "a", "one"), place(cluster, "b", "two"))).containsOnly("c2");
    assertThat(steer(cluster, "a")).containsExactly("https://c2");
    var ask = Ask.newBuilder().setSteer(Steer.newBuilder().setPool(true));
    assertThat(cluster.ask(4, Link.Role.GATEWAY, ask).getTargets().getPool().getMembersList())
        .extracting(member -> member.getUrl())
        .containsExactly("https://b");
  }

  private static void offer(ToyCluster cluster, String cell) {
    var offer = GatewayOffer.newBuilder().setName(cell).setCell(cell).setUrl("https://" + cell);
    cluster.ask(4, Link.Role.GATEWAY, Ask.newBuilder().setOffer(offer.setCapacity(900)));
  }

  private static List<String> steer(ToyCluster cluster, String sale) {
    var ask = Ask.newBuilder().setSteer(Steer.newBuilder().setSale(sale).setCell("c0"));
    return cluster.ask(4, Link.Role.GATEWAY, ask).getTargets().getTargetsList().stream()
        .map(Targets.Target::getUrl)
        .toList();
  }

  @Test
  void aHeldCellStopsNewSalesElsewhereOnlyIfTheDirectoryWasRecoveredWithIt() {
    ToyCluster cluster = cluster(6, index -> "c" + index / 3);
    List<ToyCluster.Group> far =
        cluster.saleGroups().stream().filter(it -> it.voters.contains(ToyCluster.name(3))).toList();
    far.forEach(group -> group.awaitsBooks = true);
    cluster.run(1000);
    assertThat(IntStream.range(0, 6).mapToObj(n -> place(cluster, "a" + n, "h" + n)))
        .containsOnly("c0");

    cluster.group(0).fencingToken = Epoch.start(5) + 1;
    cluster.run(5000);
    assertThat(cluster.locate(0, "b", true).getStatus()).isEqualTo(Located.Status.UNAVAILABLE);
    far.forEach(group -> group.fencingToken = Epoch.start(6) + 1);
    cluster.run(1000);
    assertThat(cluster.locate(0, "b", true).getStatus())
        .as("after a second vouch, for the shards alone")
        .isEqualTo(Located.Status.UNAVAILABLE);

    far.forEach(group -> group.awaitsBooks = false);
    cluster.run(1000);
    far.forEach(group -> group.awaitsBooks = true);
    cluster.run(1000);
    assertThat(place(cluster, "b", "house")).as("during a later recovery").isEqualTo("c0");
  }

  @Test
  void aFlappingNodeGetsNoShardUntilItHasStayed() {
    ToyCluster cluster = cluster(6, index -> "c" + index / 3);
    for (int spell = 0; spell < 3; spell++) {
      cluster.node(4).kill();
      cluster.run(3000);
      cluster.node(4).start();
      cluster.run(5000);
    }
    assertThat(cluster.saleGroups()).noneMatch(group -> group.leader.equals(ToyCluster.name(4)));
    cluster.run(60_000);
    assertThat(cluster.saleGroups()).anyMatch(group -> group.leader.equals(ToyCluster.name(4)));
  }

  @Test
  void aNodeThatJoinsHoldsUpTheBalanceOfItsOwnCellAlone() {
    long[] now = {0};
    var reports = new NodeReports(new DirectoryRecords(new MemoryStore()), () -> now[0], 60_000);
    now[0] = 10_000;
    reports.heard(NodeStatus.newBuilder().setNode(NodeRecord.newBuilder().setCell("c0")).build());
    assertThat(Stream.of("", "c0", "c1").filter(reports::settled)).containsExactly("c1");
  }
}
