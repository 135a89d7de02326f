package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.AuctionMachine;
import gavel.ports.Affiliations;
import gavel.ports.Link;
import gavel.protocol.cluster.Affiliation;
import gavel.protocol.cluster.Origin;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.PeerHeartbeat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cluster that began under a release with no cluster ids. */
class GainingAnIdTest {
  private static final int A_WHILE_MILLIS = 10_000;
  private static final int OLD = Affiliations.FORMAT - 1;

  private final World world = new World(1, null);
  private final Cluster cluster = new Cluster(world, Scenario.calm(3), new Evidence(world, true));
  private final List<Machine> all = cluster.machines;
  private final Machine first = all.getFirst();
  private final Machine last = all.getLast();
  private int strayShard = 10;

  @Test
  void itGainsOneWithItsLastUpgradeAndKeepsItsOldGateways() {
    beginOld();
    all.subList(0, 2).forEach(this::upgrade);
    assertThat(all).map(GainingAnIdTest::withoutOrigin).containsOnly(Affiliations.WITHOUT_ID);

    upgrade(last);
    String id = assertOneId();

    all.forEach(this::upgrade);
    assertThat(assertOneId()).isEqualTo(id);
    assertThat(cluster.gateways).allMatch(gateway -> gateway.process.links.size() == all.size());
  }

  @Test
  void anOldDiskAndAnEmptyOneTakeTheIdToo() {
    beginOld();
    SimDisk.Image old = last.disk.backUp();
    all.forEach(this::upgrade);
    String id = assertOneId();

    last.stop(false);
    last.disk.restore(old);
    upgrade(last);
    first.stop(false);
    first.disk.wipe();
    upgrade(first);

    assertThat(assertOneId()).isEqualTo(id);
  }

  @Test
  void anOldDiskOfAnotherClusterDoesNot() {
    beginOld();
    SimDisk.Image foreign = foundAgain();
    all.forEach(this::upgrade);

    last.stop(false);
    last.disk.restore(foreign);
    upgrade(last);

    assertThat(withoutOrigin(last)).isEqualTo(Affiliations.WITHOUT_ID);
    assertThat(Cluster.replicasOn(last)).isNotEmpty().noneMatch(ReplicaStatus::getProven);
  }

  /** Folders with no id, of which the ledgers can tell that they are of two clusters. */
  @Test
  void aGatewayLinksToNoOldFolderOfAnotherClusterThoughNeitherHasAnId() {
    beginOld();
    SimDisk.Image foreign = foundAgain();
    all.forEach(machine -> machine.stop(true));
    last.disk.restore(foreign);
    all.forEach(machine -> machine.format = AuctionMachine.FORMAT);
    all.forEach(Machine::start);
    cluster.restartGateway(0, true);
    world.run(2 * A_WHILE_MILLIS);

    assertThat(Cluster.replicasOn(last)).isNotEmpty().noneMatch(ReplicaStatus::getProven);
    Gateway gateway = cluster.gateways.getFirst();
    assertThat(linksTo(gateway, last)).isFalse();

    last.stop(true);
    world.run(A_WHILE_MILLIS);
    last.start();
    assertThat(linksTo(gateway, last)).isFalse();
    assertThat(linksTo(gateway, first)).isTrue();
  }

  @Test
  void gatewaysThatRanThroughTheUpgradeOrStartAfterItLinkToNoLedgerWithoutTheId() {
    beginOld();
    SimDisk.Image foreign = foundAgain();
    all.forEach(this::upgrade);
    Gateway earlier = cluster.gateways.getFirst();
    List<String> seeds = all.stream().map(machine -> machine.name).toList();
    var later = new Gateway(cluster.network, new Evidence(world, true), "later", seeds);
    world.run(A_WHILE_MILLIS);

    last.stop(false);
    last.disk.restore(foreign);
    upgrade(last);

    for (Gateway gateway : List.of(earlier, later)) {
      assertThat(gateway.process.cluster.get().getId()).isEqualTo(first.affiliation().getId());
      assertThat(linksTo(gateway, first)).isTrue();
      assertThat(linksTo(gateway, last)).isFalse();
    }
  }

  @Test
  void aGatewayWithNoIdDoesNotTakeThatOfANewCluster() {
    beginOld();
    all.forEach(machine -> machine.format = AuctionMachine.FORMAT);
    foundAgain();

    assertThat(first.affiliation().getId()).isNotEmpty();
    assertThat(cluster.gateways)
        .map(gateway -> gateway.process.cluster.get())
        .containsOnly(Affiliations.WITHOUT_ID);
  }

  @Test
  void aLedgerWithNoIdIsHeardOnlyIfItHasTheSameOrigin() {
    beginOld();
    all.forEach(this::upgrade);
    Origin own = first.affiliation().getOrigin();

    assertThat(isHeard(peerHeartbeatOf(own.toBuilder().setFoundedAt(1)))).isFalse();
    assertThat(isHeard(peerHeartbeatOf(own.toBuilder().setRestoredIn(7)))).isFalse();
    assertThat(isHeard(peerHeartbeatOf(own.toBuilder().setRestoredAt(1)))).isFalse();
    assertThat(isHeard(Message.newBuilder().setFoundedAt(1).build())).isFalse();
    assertThat(isHeard(peerHeartbeatOf(own.toBuilder()))).isTrue();
  }

  @Test
  void aClusterThatHasAlwaysHadAnIdHearsNoLedgerWithout() {
    world.run(A_WHILE_MILLIS);

    assertThat(
            isHeard(
                Message.newBuilder()
                    .setPeerHeartbeat(PeerHeartbeat.newBuilder().setFormat(OLD))
                    .build()))
        .isFalse();
  }

  private static Affiliation withoutOrigin(Machine machine) {
    return machine.affiliation().toBuilder().clearOrigin().build();
  }

  private void beginOld() {
    all.forEach(machine -> machine.format = OLD);
    world.run(A_WHILE_MILLIS);
  }

  /** Returns a disk of the cluster that was there before. */
  private SimDisk.Image foundAgain() {
    SimDisk.Image earlier = last.disk.backUp();
    all.forEach(machine -> machine.stop(false));
    all.forEach(machine -> machine.disk.wipe());
    all.forEach(Machine::start);
    world.run(A_WHILE_MILLIS);
    return earlier;
  }

  private boolean linksTo(Gateway gateway, Machine ledger) {
    var caller = new Caller(List.of());
    gateway.process.dial(ledger.name, caller);
    world.run(1000);
    return !caller.heard().isEmpty();
  }

  private void upgrade(Machine machine) {
    machine.stop(true);
    machine.format = AuctionMachine.FORMAT;
    machine.start();
    world.run(A_WHILE_MILLIS);
  }

  private String assertOneId() {
    assertThat(world.poll(cluster::isWhole, 60_000)).isTrue();
    assertThat(first.affiliation().getId()).isNotEmpty();
    assertThat(all).map(Machine::affiliation).containsOnly(first.affiliation());
    return first.affiliation().getId();
  }

  private static Message peerHeartbeatOf(Origin.Builder origin) {
    return Message.newBuilder()
        .setPeerHeartbeat(
            PeerHeartbeat.newBuilder()
                .setFormat(OLD)
                .setFoundedAt(origin.getFoundedAt())
                .setRestoredIn(origin.getRestoredIn())
                .setRestoredAt(origin.getRestoredAt()))
        .build();
  }

  /** Whether a ledger with no id that begins with this can then leave a replica on a node. */
  private boolean isHeard(Message opening) {
    int shard = strayShard++;
    var entry = Message.newBuilder();
    entry.getReplicationBuilder().setShard(shard).getRaftBuilder().setTerm(1);
    var stray = new SimProcess(world, cluster.network, "stray" + shard, Link.Role.LEDGER, () -> 0);
    stray.cluster.set(Affiliations.WITHOUT_ID);
    stray.dial(first.name, new Caller(List.of(opening, entry.build())));
    world.run(1000);
    return Cluster.replicasOn(first).stream().anyMatch(replica -> replica.getShard() == shard);
  }
}
