package gavel.directory;

import static gavel.directory.ToyCluster.REPLACE_AFTER_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.directory.ToyCluster.Group;
import gavel.ports.Link;
import gavel.ports.Region;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Control;
import gavel.protocol.directory.Drain;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OperatingTest {
  private static ToyCluster serving(int nodes, int replicas, int zones) {
    ToyCluster cluster = new ToyCluster(nodes, replicas, zones);
    cluster.run(20_000);
    for (int sale = 0; sale < cluster.saleGroups().size(); sale++) {
      cluster.locate(0, "s" + sale, true);
    }
    cluster.run(2 * Planner.QUIET_MILLIS);
    cluster.transfers = 0;
    cluster.learnersAdded = 0;
    return cluster;
  }

  private static IntSummaryStatistics perNode(ToyCluster cluster, ToLongFunction<String> count) {
    return cluster.nodes.keySet().stream()
        .mapToInt(name -> (int) count.applyAsLong(name))
        .summaryStatistics();
  }

  private static long owned(ToyCluster cluster, String node) {
    return cluster.saleGroups().stream().filter(group -> group.leader.equals(node)).count();
  }

  private static void assertAtRest(ToyCluster cluster) {
    List<Integer> before = List.of(cluster.transfers, cluster.learnersAdded);
    cluster.run(2 * Planner.QUIET_MILLIS);
    assertThat(List.of(cluster.transfers, cluster.learnersAdded)).isEqualTo(before);
  }

  @Test
  void aDeadOwnersShardsAreSharedAmongTheSurvivors() {
    ToyCluster cluster = serving(3, 3, 3);
    cluster.node(1).kill();
    cluster.run(1000);
    assertThat(owned(cluster, ToyCluster.name(0))).isBetween(5L, 7L);
    assertThat(cluster.saleGroups()).allMatch(group -> !group.leader.isEmpty());
    assertThat(cluster.transfers).isZero();
  }

  @Test
  void nodesThatAllLeaveTogetherHandNothingOver() {
    ToyCluster cluster = serving(3, 3, 3);
    cluster.node(0).agent.handOver(() -> {});
    cluster.node(1).agent.handOver(() -> {});
    cluster.run(500);
    assertThat(owned(cluster, ToyCluster.name(2))).isEqualTo(12);

    AtomicBoolean done = new AtomicBoolean();
    cluster.node(2).agent.handOver(() -> done.set(true));
    assertThat(done).isTrue();
    assertThat(owned(cluster, ToyCluster.name(2))).isEqualTo(12);
  }

  @Test
  void aColdNodeGetsNoSalesUntilItIsWarm() {
    ToyCluster cluster = serving(3, 3, 1);
    List<Group> old = cluster.saleGroups();
    cluster.add(3);
    List<String> added = IntStream.range(3, 6).mapToObj(ToyCluster::name).toList();
    added.forEach(name -> cluster.node(name).agent.setCold(true));
    cluster.run(30_000);
    assertThat(cluster.learnersAdded).isZero();

    added.forEach(name -> cluster.node(name).agent.setCold(false));
    cluster.run(30_000);
    assertThat(added).allMatch(name -> old.stream().anyMatch(g -> g.voters.contains(name)));
  }

  @Test
  void aLeavingOwnerPassesOverAColdReplica() {
    ToyCluster cluster = serving(3, 3, 3);
    cluster.node(1).agent.setCold(true);
    cluster.run(1000);
    cluster.node(0).agent.handOver(() -> {});
    cluster.run(500);
    assertThat(cluster.nodes.keySet())
        .map(name -> owned(cluster, name))
        .containsExactly(0L, 4L, 8L);
  }

  @ParameterizedTest
  @CsvSource({"1, 3, 1", "3, 3, 1", "3, 3, 3", "5, 5, 3"})
  void growingSpreadsOldShardsAndAddsNewOnes(int founders, int replicas, int zones) {
    ToyCluster cluster = serving(founders, replicas, zones);
    List<Group> old = cluster.saleGroups();
    cluster.add(12 - founders);
    cluster.run(300_000);

    assertThat(cluster.saleGroups()).hasSizeBetween(46, 48);
    for (Group group : cluster.groups.values()) {
      assertThat(group.voters).hasSize(replicas);
      assertThat(group.voters.stream().map(n -> cluster.node(n).settings.zone()).distinct())
          .hasSize(zones);
    }
    var spread = perNode(cluster, n -> old.stream().filter(g -> g.voters.contains(n)).count());
    assertThat(spread.getMax() - spread.getMin()).isLessThanOrEqualTo(1);
    var owners = perNode(cluster, n -> owned(cluster, n));
    assertThat(owners.getMin()).isGreaterThanOrEqualTo(2);
    assertThat(owners.getMax()).isLessThanOrEqualTo(6);
    assertThat(cluster.mostLearnersAtOnce).isLessThanOrEqualTo(3);
    assertAtRest(cluster);
  }

  @Test
  void aDeadNodeIsReplacedAfterTheDelayAndRefilledIfItReturns() {
    ToyCluster cluster = serving(4, 3, 1);
    ToyNode dead = cluster.node(cluster.group(0).leader);
    dead.kill();
    cluster.run(REPLACE_AFTER_MILLIS - 1000);
    assertThat(cluster.learnersAdded).isZero();

    cluster.run(60_000);
    assertThat(cluster.groups.values())
        .allSatisfy(g -> assertThat(g.voters).hasSize(3).doesNotContain(dead.settings.name()));
    dead.start();
    cluster.runUntil(60_000, () -> dead.held.size() >= 11);
  }

  @Test
  void aLostZoneIsRebuiltWithNoOperator() {
    ToyCluster cluster = serving(9, 3, 3);
    List.of(2, 5, 8).forEach(index -> cluster.node(index).kill());
    cluster.run(REPLACE_AFTER_MILLIS / 2);
    assertThat(cluster.learnersAdded).isZero();

    cluster.run(REPLACE_AFTER_MILLIS + 180_000);
    assertThat(cluster.groups.values())
        .allSatisfy(
            group -> assertThat(group.voters).hasSize(3).doesNotContain("n0002", "n0005", "n0008"));
  }

  @Test
  void drainingMovesEveryReplicaAndTheDirectoryToo() {
    ToyCluster cluster = serving(3, 3, 1);
    assertThat(drain(cluster, "n0000").getDetail()).contains("add one first");
    assertThat(drain(cluster, "nobody").getDetail()).contains("no ledger node named nobody");

    cluster.add(3);
    cluster.run(1000);
    IntStream.range(0, 3).forEach(index -> drain(cluster, ToyCluster.name(index)));
    cluster.runUntil(
        300_000, () -> IntStream.range(0, 3).allMatch(i -> cluster.node(i).held.isEmpty()));
    IntStream.range(0, 3).forEach(index -> cluster.node(index).kill());
    assertThat(cluster.locate(5, "after", true).getReplicasCount()).isEqualTo(3);
  }

  @Test
  void ofTwoDrainsAtOnceOnlyOneMayTakeTheLastSpareNode() {
    ToyCluster cluster = serving(4, 3, 1);
    List<Answer.Status> answers = new ArrayList<>();
    var link =
        new ToyCluster.Wire(
            Link.Role.TOOL, reply -> answers.add(reply.getControl().getAnswer().getStatus()));

    for (String node : List.of("n0002", "n0003")) {
      var ask = Ask.newBuilder().setDrain(Drain.newBuilder().setNode(node));
      cluster.node(0).agent.received(link, Control.newBuilder().setAsk(ask).build());
    }
    cluster.runUntil(1400, () -> answers.size() == 2);

    assertThat(answers).containsOnlyOnce(Answer.Status.OK);
  }

  private static Answer drain(ToyCluster cluster, String node) {
    return cluster.ask(
        0, Link.Role.TOOL, Ask.newBuilder().setDrain(Drain.newBuilder().setNode(node)));
  }

  @Test
  void aNodeThatReturnsGetsNoOwnersUntilTheQuietIsOver() {
    ToyCluster cluster = serving(3, 3, 1);
    cluster.node(1).kill();
    cluster.run(2 * Planner.QUIET_MILLIS);
    cluster.transfers = 0;
    cluster.node(1).start();
    cluster.run(Planner.QUIET_MILLIS - 1000);
    assertThat(cluster.transfers).isZero();

    cluster.run(Planner.QUIET_MILLIS);
    assertThat(owned(cluster, "n0001")).isEqualTo(4);
    assertAtRest(cluster);
  }

  @Test
  void twoHotShardsArePartedButAStormMovesNothing() {
    ToyCluster cluster = serving(3, 3, 1);
    List<Group> hot =
        cluster.saleGroups().stream().filter(g -> g.leader.equals("n0000")).limit(2).toList();
    hot.forEach(group -> group.commandsPerSecond = 7000);
    cluster.run(3000);
    hot.forEach(group -> group.commandsPerSecond = 0);
    assertAtRest(cluster);
    assertThat(cluster.transfers).isZero();

    hot.forEach(group -> group.commandsPerSecond = 7000);
    cluster.run(20_000);
    assertThat(hot.get(0).leader).isNotEqualTo(hot.get(1).leader);
    cluster.run(2 * Planner.QUIET_MILLIS);
    assertAtRest(cluster);
  }

  @Test
  void aNodeHandsOverAllItOwnsAndIsGivenNothingBack() {
    ToyCluster cluster = serving(3, 3, 1);
    AtomicBoolean done = new AtomicBoolean();
    cluster.node(1).agent.handOver(() -> done.set(true));
    cluster.runUntil(1000, done::get);
    cluster.run(2 * Planner.QUIET_MILLIS);
    assertThat(cluster.groups.values()).noneMatch(group -> group.leader.equals("n0001"));
  }

  @Test
  void aSecondProcessUnderALiveNameStops() {
    ToyCluster cluster = serving(3, 3, 1);
    cluster.add(2);
    cluster.run(1000);
    twinOf(cluster, "n0003", "elsewhere:1").start();
    assertThatThrownBy(() -> cluster.run(10_000)).hasMessage("n0003 is already running at n0003:1");
    assertThat(cluster.node(0).agent.addressOf("n0003")).isEqualTo("n0003:1");
  }

  @Test
  void soDoesOneUnderTheNameOfTheDirectorysOwner() {
    ToyCluster cluster = serving(3, 3, 1);
    String owner = cluster.group(Shards.DIRECTORY).leader;
    twinOf(cluster, owner, "elsewhere:1").start();
    assertThatThrownBy(() -> cluster.run(10_000))
        .hasMessageStartingWith(owner + " is already running");
  }

  @Test
  void aNodeMayComeBackAtAnotherAddress() {
    ToyCluster cluster = serving(4, 3, 1);
    cluster.node(3).kill();
    twinOf(cluster, "n0003", "elsewhere:1").start();
    cluster.run(10_000);
    assertThat(cluster.node(0).agent.addressOf("n0003")).isEqualTo("elsewhere:1");
  }

  @Test
  void aReplacedProcessThatWakesWhileItsReplacementStallsGivesTheNameBack() {
    ToyCluster cluster = serving(3, 3, 1);
    cluster.add(2);
    cluster.run(5000);
    ToyNode old = cluster.node("n0003");
    old.setRunning(false);
    ToyNode replacement = twinOf(cluster, "n0003", "elsewhere:1");
    replacement.held.addAll(old.held);
    replacement.start();
    cluster.run(10_000);

    replacement.setRunning(false);
    cluster.run(3000);
    old.setRunning(true);
    cluster.runUntil(5000, () -> "n0003:1".equals(cluster.node(0).agent.addressOf("n0003")));
    replacement.setRunning(true);
    assertThatThrownBy(() -> cluster.run(10_000))
        .hasMessage("n0003 is already running at elsewhere:1");
  }

  @Test
  void aNodeThatWasOnlyCutOffTakesItsNameBackFromAnEmptyReplacement() {
    ToyCluster cluster = serving(3, 3, 1);
    cluster.add(2);
    cluster.run(60_000);
    ToyNode old = cluster.node("n0003");
    old.setRunning(false);
    twinOf(cluster, "n0003", "elsewhere:1").start();
    cluster.run(10_000);
    assertThat(cluster.node(0).agent.addressOf("n0003")).isEqualTo("elsewhere:1");

    old.setRunning(true);
    assertThatThrownBy(() -> cluster.run(10_000)).hasMessage("n0003 is already running at n0003:1");
  }

  private static ToyNode twinOf(ToyCluster cluster, String name, String address) {
    Settings old = cluster.node(name).settings;
    ToyNode twin =
        new ToyNode(
            cluster,
            new Settings(
                name,
                address,
                "",
                Region.NONE,
                "",
                old.seeds(),
                List.of(),
                3,
                4,
                REPLACE_AFTER_MILLIS));
    cluster.nodes.put("elsewhere", twin);
    return twin;
  }

  @Test
  void aShardWhoseFounderDiesIsAbandonedAndTakesNoSale() {
    ToyCluster cluster = serving(12, 3, 1);
    cluster.add(3);
    cluster.runUntil(2000, () -> cluster.node(0).agent.node("n0014") != null);
    cluster.node(14).kill();
    cluster.run(300_000);
    assertThat(cluster.groups.values()).anyMatch(group -> group.fencingToken == 0);
    for (int sale = 0; sale < 100; sale++) {
      assertThat(cluster.group(cluster.locate(0, "t" + sale, true).getShard()).leader).isNotEmpty();
    }
    assertThat(cluster.saleGroups().stream().filter(g -> g.fencingToken > 0))
        .hasSizeGreaterThan(54);
  }

  @Test
  void aNodeThatNeverCatchesUpDoesNotHoldUpRepairs() {
    ToyCluster cluster = serving(4, 3, 1);
    cluster.add(1);
    cluster.node(4).catchUpMillis = Long.MAX_VALUE / 2;
    cluster.runUntil(60_000, () -> cluster.learnersAdded > 0);
    cluster.node(3).kill();
    cluster.runUntil(
        10 * 60_000,
        () ->
            cluster.groups.values().stream().noneMatch(g -> g.voters.contains(ToyCluster.name(3))));
    assertThat(cluster.groups.values()).allMatch(group -> group.voters.size() == 3);
  }

  @Test
  void aMoveThatIsOnlySlowStillEnds() {
    ToyCluster cluster = serving(3, 3, 1);
    List<Group> old = cluster.saleGroups();
    cluster.add(1);
    cluster.node(3).catchUpMillis = 5 * 60_000;
    cluster.runUntil(
        60 * 60_000, () -> old.stream().anyMatch(g -> g.voters.contains(ToyCluster.name(3))));
  }
}
