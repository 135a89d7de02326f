package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import gavel.directory.DirectoryMachine;
import gavel.directory.Epochs;
import gavel.ledger.Restore;
import gavel.ledger.disk.DamagedDiskException;
import gavel.ledger.disk.Database;
import gavel.ledger.disk.Disk;
import gavel.ledger.disk.Spaces;
import gavel.ports.Link;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Change;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.Pairs;
import gavel.protocol.directory.Pull;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Node;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster of three is backed up, before two more nodes can reach it. */
class RestoreDivideTest {
  private static final int A_WHILE_MILLIS = 10_000;
  private static final long EPOCH = 7;
  private static final long MARK = 1;

  private final World world = new World(1, null);
  private final Scenario scenario = Scenario.calm(3, 5);
  private final Cluster cluster = new Cluster(world, scenario, new Evidence(world, true));
  private final List<Machine> first = cluster.machines.subList(0, 3);
  private final List<Machine> later = cluster.machines.subList(3, 5);
  private final List<SimNetwork.Cut> cuts = new ArrayList<>();
  private final List<Fact> facts = new ArrayList<>();
  private final List<Pairs> states = new ArrayList<>();

  @BeforeEach
  void backUp() {
    later.forEach(machine -> cuts.addAll(Disaster.isolate(cluster, machine)));
    world.run(A_WHILE_MILLIS);
    Machine source = first.getFirst();
    new Operator(cluster.network, scenario.ledgers())
        .ask(
            source.name,
            Ask.newBuilder().setPull(Pull.getDefaultInstance()),
            answer -> facts.addAll(answer.getFacts().getFactsList()));
    world.run(1000);
    for (int shard = 1; shard <= first.size(); shard++) {
      Pairs.Builder pairs = Pairs.newBuilder().setShard(shard);
      try (Database.Cursor cursor =
          Objects.requireNonNull(source.running()).node().snapshot(shard)) {
        while (Objects.requireNonNull(cursor).next()) {
          pairs.addKeys(ByteString.copyFrom(cursor.key()));
          pairs.addValues(ByteString.copyFrom(cursor.value()));
        }
      }
      states.add(pairs.build());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aDiskWithShardsThatWereMadeAfterTheBackupIsSetAside(int returning) {
    cuts.forEach(cluster.network::mend);
    world.run(2 * A_WHILE_MILLIS);
    cluster.machines.forEach(machine -> machine.stop(true));
    first.forEach(RestoreDivideTest::empty);
    restoreOn(first.getFirst());
    first.forEach(Machine::start);
    world.run(A_WHILE_MILLIS);

    later.subList(0, returning).forEach(Machine::start);

    assertThatThrownBy(() -> world.run(A_WHILE_MILLIS)).isInstanceOf(DamagedDiskException.class);
    assertThat(first.stream().flatMap(machine -> Cluster.replicasOn(machine).stream()))
        .allMatch(replica -> replica.getShard() <= first.size());
    later.forEach(RestoreDivideTest::empty);
    later.forEach(Machine::start);
    assertThat(world.poll(cluster::isWhole, 60_000)).isTrue();
  }

  @Test
  void soIsOneThatHasItsLogButHasLostItsState() {
    cuts.forEach(cluster.network::mend);
    world.run(2 * A_WHILE_MILLIS);
    cluster.machines.forEach(machine -> machine.stop(true));
    first.forEach(RestoreDivideTest::empty);
    restoreOn(first.getFirst());
    first.forEach(Machine::start);
    world.run(A_WHILE_MILLIS);
    Machine old = later.getFirst();
    old.disk.restore(new SimDisk.Image(old.disk.backUp().log(), new SimDatabase.Contents()));

    old.start();

    assertThatThrownBy(() -> world.run(A_WHILE_MILLIS))
        .isInstanceOf(DamagedDiskException.class)
        .hasMessageContaining("restored from a backup without this disk");
  }

  @Test
  void soIsOneWhoseCopyOfTheDirectoryHasCrossedAlready() {
    Machine old = first.getLast();
    cluster.machines.forEach(machine -> machine.stop(false));
    empty(first.getFirst());
    restoreOn(first.getFirst());
    // As a release that knows of no sides would have left it.
    var tool = new SimProcess(world, cluster.network, "copier", Link.Role.TOOL, () -> 0);
    Database database = old.disk.open(tool).database();
    var spaces = new Spaces(tool, database, List.copyOf(database.spaces()));
    new DirectoryMachine(spaces.open(Spaces.LOCAL))
        .apply(
            0,
            0,
            Epochs.rebuild(EPOCH, Instant.ofEpochMilli(world.time()), facts, first.getFirst().name)
                .stream()
                .map(Change::toByteString)
                .toList());
    spaces.makeDurable(() -> {});
    world.run(1000);

    old.start();

    assertThatThrownBy(() -> world.run(A_WHILE_MILLIS)).isInstanceOf(DamagedDiskException.class);
  }

  @Test
  void soAreDisksThatStillMakeUpTheOldDirectory() {
    first.getFirst().stop(true);
    world.run(A_WHILE_MILLIS);
    empty(first.getFirst());
    restoreOn(first.getFirst());

    first.getFirst().start();

    assertThatThrownBy(() -> world.run(A_WHILE_MILLIS)).isInstanceOf(DamagedDiskException.class);
    assertThat(Cluster.replicasOn(first.getFirst())).hasSize(1 + first.size());
  }

  @Test
  void anEmptyNodeThatCopiedTheOldDirectoryFirstStillJoins() {
    Machine old = first.getLast();
    Machine blank = later.getFirst();
    cluster.machines.forEach(machine -> machine.stop(true));
    cuts.forEach(cluster.network::mend);
    List.of(first.getFirst(), blank).forEach(RestoreDivideTest::empty);
    restoreOn(first.getFirst());
    List.of(old, blank).forEach(Machine::start);
    var agent = Objects.requireNonNull(blank.running()).node().agent();
    assertThat(world.poll(() -> agent.restoredIn().isPresent(), A_WHILE_MILLIS)).isTrue();
    List.of(first.get(1), old).forEach(RestoreDivideTest::empty);

    // With a fourth node there would be a new shard, whose members send pulses anyway.
    first.getFirst().seeds = List.of(first.get(1).name, blank.name);
    first.subList(0, 2).forEach(Machine::start);
    world.run(3 * A_WHILE_MILLIS);

    assertThat(Cluster.replicasOn(blank)).isNotEmpty().allMatch(ReplicaStatus::getProven);
    assertThat(cluster.unrest()).isNull();
  }

  @Test
  void anOlderReleaseCanLeaveNoLogOnARestoredNode() {
    Machine restored = first.getFirst();
    cluster.machines.forEach(machine -> machine.stop(false));
    empty(restored);
    restoreOn(restored);
    restored.start();
    int lostShard = 9;
    var message = Message.newBuilder();
    message.getReplicationBuilder().setShard(lostShard).getRaftBuilder().setTerm(1);

    callFromAStray(restored, message.build());

    assertThat(Cluster.replicasOn(restored)).isNotEmpty().noneMatch(r -> r.getShard() == lostShard);
  }

  @Test
  void norCanItJoinByCopyingTheRestoredDirectory() {
    Machine restored = first.getFirst();
    cluster.machines.forEach(machine -> machine.stop(false));
    empty(restored);
    // As in a backup by an older release.
    facts.replaceAll(
        fact ->
            fact.hasPolicy()
                ? fact.toBuilder().setPolicy(fact.getPolicy().toBuilder().clearFoundedAt()).build()
                : fact);
    restoreOn(restored);
    restored.start();
    world.run(A_WHILE_MILLIS);
    var message = Message.newBuilder();
    var report = message.getControlBuilder().getAskBuilder().setDirect(true).getReportBuilder();
    report.setFormat(2).setRevision(Epochs.start(EPOCH)).getNodeBuilder().setName("stray");

    callFromAStray(restored, message.build());

    assertThat(Objects.requireNonNull(restored.running()).node().agent().nodes())
        .map(Node::getName)
        .containsExactly(restored.name);
  }

  @ParameterizedTest
  @ValueSource(longs = {EPOCH, EPOCH + 1})
  void aNodeOnAnAbandonedRestoreStopsAndTheOthersGoOn(long abandonedEpoch) {
    Machine chosen = first.getFirst();
    Machine mistaken = first.get(1);
    first.forEach(RestoreDivideTest::empty);
    restoreOn(chosen);
    restoreOn(mistaken, abandonedEpoch);
    SimDisk.Image abandoned = mistaken.disk.backUp();
    empty(mistaken);
    first.forEach(Machine::start);
    world.run(3 * A_WHILE_MILLIS);
    mistaken.stop(false);
    mistaken.disk.restore(abandoned);

    mistaken.start();

    assertThatThrownBy(() -> world.run(A_WHILE_MILLIS))
        .hasMessageContaining(mistaken.name + " has run in the cluster");
    empty(mistaken);
    world.run(A_WHILE_MILLIS);
    assertThat(first.stream().flatMap(machine -> Cluster.replicasOn(machine).stream()))
        .allMatch(replica -> Epochs.of(replica.getToken()) == EPOCH)
        .filteredOn(ReplicaStatus::getOwner)
        .hasSize(1 + first.size());
  }

  private void callFromAStray(Machine machine, Message message) {
    new SimProcess(world, cluster.network, "stray", Link.Role.LEDGER, () -> 0)
        .dial(
            machine.name,
            new Link.Listener() {
              @Override
              public void opened(Link link) {
                link.send(message);
              }

              @Override
              public void received(Link link, Message ignored) {}

              @Override
              public void closed(Link link) {}
            });
    world.run(1000);
  }

  @Test
  void aRehearsalThatReachesTheRealNodesStopsNone() {
    Machine spare = later.getFirst();
    empty(spare);
    restoreOn(spare);
    later.getLast().stop(true);
    cuts.forEach(cluster.network::mend);

    spare.start();
    world.run(A_WHILE_MILLIS);

    assertThat(first.stream().flatMap(machine -> Cluster.replicasOn(machine).stream()))
        .allMatch(replica -> Epochs.of(replica.getToken()) == 0)
        .filteredOn(ReplicaStatus::getOwner)
        .hasSize(1 + first.size());
  }

  private static void empty(Machine machine) {
    machine.stop(false);
    machine.disk.wipe();
    machine.stopFounding();
  }

  private void restoreOn(Machine machine) {
    restoreOn(machine, EPOCH);
  }

  private void restoreOn(Machine machine, long epoch) {
    var tool = new SimProcess(world, cluster.network, "restore", Link.Role.TOOL, () -> 0);
    Disk disk = machine.disk.open(tool);
    var spaces = new Spaces(tool, disk.database(), List.of());
    var restore = new Restore(machine.name, spaces);
    states.forEach(restore::load);
    restore.begin(epoch, Instant.ofEpochMilli(world.time()), facts, () -> {});
    restore.booksRead(Optional.empty());
    disk.wal().replay(_ -> {});
    spaces.makeDurable(() -> disk.wal().append(restore.finish(MARK), () -> {}));
    world.run(1000);
    disk.witness().write(MARK);
  }
}
