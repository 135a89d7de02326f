package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import gavel.ledger.disk.Database;
import gavel.ledger.disk.Disk;
import gavel.ledger.disk.Keyspaces;
import gavel.ledger.restore.Restore;
import gavel.ports.Affiliations;
import gavel.ports.Link;
import gavel.protocol.Epoch;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Result;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.Pairs;
import gavel.protocol.directory.Policy;
import gavel.protocol.directory.Pull;
import gavel.protocol.directory.ReplicaStatus;
import gavel.routing.Outcome;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster of three is backed up, before two more nodes can reach it. */
class RestoreTest {
  private static final int A_WHILE_MILLIS = 10_000;
  private static final long EPOCH = 7;
  private static final long MARK = 1;

  private final World world = new World(1, null);
  private final Scenario scenario = Scenario.calm(3, 5);
  private final Evidence evidence = new Evidence(world, true);
  private final Cluster cluster = new Cluster(world, scenario, evidence);
  private final Operator operator = new Operator(cluster.network, scenario.ledgers());
  private final List<Machine> first = cluster.machines.subList(0, 3);
  private final List<Machine> later = cluster.machines.subList(3, 5);
  private final Machine restored = first.getFirst();
  private final List<Machine> sound = first.subList(1, 3);
  private final List<SimNetwork.Cut> cuts = new ArrayList<>();
  private final List<Fact> facts = new ArrayList<>();
  private final List<Pairs> states = new ArrayList<>();

  @BeforeEach
  void backUp() {
    later.forEach(machine -> cuts.addAll(Disaster.isolate(cluster, machine)));
    world.run(A_WHILE_MILLIS);
    Machine source = first.getFirst();
    operator.ask(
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

  @Test
  void aBackupRestoredOntoOneLostNodeIsHeldAndTheOthersGoOn() {
    String live = restored.affiliation().getId();
    restoreOn(restored, EPOCH);
    restored.start();
    world.run(A_WHILE_MILLIS);
    sound.forEach(machine -> machine.stop(true));
    sound.forEach(Machine::start);
    Gateway gateway = gatewayOf(first, "");

    assertOwnEveryShard(sound, 0);
    assertThat(peersOf(gateway)).hasSameElementsAs(names(sound));
    assertThat(Cluster.replicasOn(restored)).noneMatch(ReplicaStatus::getOwner);
    assertThat(operator.waitingOf(restored.name)).contains("is held", live).contains(names(sound));

    empty(restored);
    restored.start();
    world.run(A_WHILE_MILLIS);
    assertThat(Cluster.replicasOn(restored)).hasSize(4).allMatch(ReplicaStatus::getProven);
    assertThat(restored.affiliation().getId()).isEqualTo(live);
  }

  @Test
  void aHeldRestoreDoesNotBeginJustBecauseTheLiveClusterFallsSilent() {
    restoreOn(restored, EPOCH);
    restored.start();
    world.run(A_WHILE_MILLIS);
    sound.forEach(machine -> machine.stop(true));
    world.run(A_WHILE_MILLIS);

    assertThat(Cluster.replicasOn(restored)).noneMatch(ReplicaStatus::getOwner);
  }

  @Test
  void aWantedRestoreWaitsForOldDisksToBeEmptied() {
    String parent = restored.affiliation().getId();
    restoreOn(restored, EPOCH);
    restored.start();
    world.run(A_WHILE_MILLIS);

    sound.forEach(RestoreTest::empty);
    sound.forEach(Machine::start);
    world.run(3 * A_WHILE_MILLIS);

    assertOwnEveryShard(first, EPOCH);
    Policy policy = Objects.requireNonNull(sound.getFirst().running()).node().agent().policy();
    assertThat(Objects.requireNonNull(policy).getParentId()).isEqualTo(parent);
    assertThat(policy.getClusterId())
        .isEqualTo(restored.affiliation().getId())
        .isNotEqualTo(parent);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void disksWithShardsThatWereMadeAfterTheBackupStayOutAndKeepTheirData(int returning) {
    cuts.forEach(cluster.network::mend);
    world.run(2 * A_WHILE_MILLIS);
    restoreProperly();

    later.subList(0, returning).forEach(Machine::start);
    world.run(A_WHILE_MILLIS);
    assertOwnEveryShard(first, EPOCH);
    assertThat(replicasOn(later)).isNotEmpty().allMatch(it -> Epoch.of(it.getFencingToken()) == 0);

    later.forEach(RestoreTest::empty);
    later.forEach(Machine::start);
    assertThat(world.poll(cluster::isWhole, 60_000)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {EPOCH, EPOCH + 1})
  void aSecondRestoreIsHeldAndAnswersNoGateway(long secondEpoch) {
    restoreProperly();
    Machine mistaken = first.get(1);
    restoreOn(mistaken, secondEpoch);
    mistaken.start();
    Gateway gateway = gatewayOf(first, "");

    assertOwnEveryShard(List.of(restored, first.getLast()), EPOCH);
    assertThat(Cluster.replicasOn(mistaken)).noneMatch(ReplicaStatus::getOwner);
    assertThat(peersOf(gateway)).isNotEmpty().doesNotContain(mistaken.name);
  }

  @Test
  void restoresOnEveryMachineHoldEachOther() {
    first.forEach(machine -> restoreOn(machine, EPOCH));
    first.forEach(Machine::start);
    world.run(A_WHILE_MILLIS);

    assertThat(replicasOn(first)).isNotEmpty().noneMatch(ReplicaStatus::getOwner);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoreWaitsWhileItsSilentSeedsCouldHoldAnother(boolean endsByPin) {
    facts.replaceAll(
        it ->
            it.hasPolicy()
                ? it.toBuilder().setPolicy(it.getPolicy().toBuilder().setReplicas(1)).build()
                : it);
    first.forEach(machine -> restoreOn(machine, EPOCH));
    restored.start();
    world.run(3 * A_WHILE_MILLIS);
    assertThat(Cluster.replicasOn(restored)).noneMatch(ReplicaStatus::getOwner);
    assertThat(operator.waitingOf(restored.name))
        .contains("another restore")
        .contains(names(sound));

    if (endsByPin) {
      restored.pin = restored.affiliation().getId();
      restored.stop(true);
      restored.start();
    } else {
      sound.forEach(RestoreTest::empty);
      sound.forEach(Machine::start);
    }
    assertThat(
            world.poll(
                () -> Cluster.replicasOn(restored).stream().anyMatch(ReplicaStatus::getOwner),
                60_000))
        .isTrue();
  }

  @Test
  @Tag("known-limit")
  void aGatewayWithNoPinBelievesOldMachinesIfOnlyTheyAnswer() {
    divide();
    restored.stop(true);

    assertThat(peersOf(gatewayOf(first, ""))).containsAll(names(sound));
  }

  @Test
  void aGatewayBelievesNoLedgerOfAClusterOtherThanItsPinnedOne() {
    divide();

    assertThat(peersOf(gatewayOf(sound, restored.affiliation().getId()))).isEmpty();
    assertThat(peersOf(gatewayOf(first, restored.affiliation().getId())))
        .containsOnly(restored.name);
  }

  @Test
  void aGatewayOrAnEmptyNodeWhoseSeedsAreDividedWaitsUntilTheyAreNot() {
    divide();
    cuts.forEach(cluster.network::mend);
    Machine joiner = later.getFirst();
    Gateway gateway = gatewayOf(first, "");

    assertThat(peersOf(gateway)).isEmpty();
    assertThat(operator.waitingOf(joiner.name)).contains("not joining").contains(names(first));

    restored.stop(true);
    world.run(A_WHILE_MILLIS);
    assertThat(peersOf(gateway)).containsAll(names(sound));
    assertThat(joiner.affiliation()).isEqualTo(sound.getFirst().affiliation());
  }

  @Test
  void aRestoreThatBeganOutOfReachOfTheLiveClusterStillTakesNothingFromIt() {
    divide();

    assertOwnEveryShard(sound, 0);
    assertThat(cluster.gateways)
        .flatMap(RestoreTest::peersOf)
        .isNotEmpty()
        .doesNotContain(restored.name);
  }

  @Test
  void aRestoredFolderDoesNotStartUnderTheOldPin() {
    restored.pin = restored.affiliation().getId();
    restoreOn(restored, EPOCH);

    assertThatThrownBy(restored::start).hasMessageContaining("cluster_id=" + restored.pin);
  }

  @Test
  void aRestoredShardTakesNoCommandUntilAQuorumOfItsReplicasHasIt() {
    cluster.machines.forEach(machine -> machine.stop(true));
    first.forEach(RestoreTest::empty);
    restoreOn(restored, EPOCH);
    restored.start();
    world.run(2 * A_WHILE_MILLIS);
    Gateway gateway = gatewayOf(first, "");
    assertThat(putASale(gateway).getRefusal().getCode()).isEqualTo("recovering");

    sound.getFirst().start();
    world.run(3 * A_WHILE_MILLIS);

    assertThat(putASale(gateway).getCreated()).isTrue();
  }

  private Result putASale(Gateway gateway) {
    Command.Builder command =
        Command.newBuilder().setSale("sale").setKey("key").setActor(Messages.STAFF);
    command.getPutSaleBuilder().setTitle("A sale").setCurrency("GBP");
    List<Outcome<ByteString>> outcomes = new ArrayList<>();
    gateway.tell(
        router ->
            router.create("sale", Messages.HOUSE, command.build().toByteString(), outcomes::add));
    world.run(3000);
    return Messages.parse(
        Result.parser(), ((Outcome.Done<ByteString>) outcomes.getFirst()).value());
  }

  private void restoreProperly() {
    cluster.machines.forEach(machine -> machine.stop(true));
    first.forEach(RestoreTest::empty);
    restoreOn(restored, EPOCH);
    first.forEach(Machine::start);
    world.run(3 * A_WHILE_MILLIS);
  }

  /** Leaves a restored cluster of one running beside the live one. */
  private void divide() {
    List<SimNetwork.Cut> apart = Disaster.isolate(cluster, restored);
    restoreOn(restored, EPOCH);
    restored.start();
    world.run(2 * A_WHILE_MILLIS);
    apart.forEach(cluster.network::mend);
    world.run(A_WHILE_MILLIS);
    assertOwnEveryShard(List.of(restored), EPOCH);
  }

  private Gateway gatewayOf(List<Machine> seeds, String pin) {
    var gateway =
        new Gateway(cluster.network, evidence, "gateway-" + world.time(), names(seeds), pin);
    world.run(A_WHILE_MILLIS);
    return gateway;
  }

  private void assertOwnEveryShard(List<Machine> machines, long epoch) {
    assertThat(replicasOn(machines))
        .allMatch(replica -> Epoch.of(replica.getFencingToken()) == epoch)
        .filteredOn(ReplicaStatus::getOwner)
        .hasSize(1 + first.size());
  }

  private static List<ReplicaStatus> replicasOn(List<Machine> machines) {
    return machines.stream().flatMap(machine -> Cluster.replicasOn(machine).stream()).toList();
  }

  private static List<String> peersOf(Gateway gateway) {
    return gateway.process.links.stream().map(Link::peer).toList();
  }

  private static List<String> names(List<Machine> machines) {
    return machines.stream().map(machine -> machine.name).toList();
  }

  private static void empty(Machine machine) {
    machine.stop(false);
    machine.disk.wipe();
    machine.stopFounding();
  }

  private void restoreOn(Machine machine, long epoch) {
    empty(machine);
    var tool = new SimProcess(world, cluster.network, "restore", Link.Role.TOOL, () -> 0);
    Disk disk = machine.disk.open(tool);
    var spaces = new Keyspaces(tool, disk.database(), List.of());
    var restore = new Restore(machine.name, Affiliations.drawId(world.split()), spaces);
    states.forEach(restore::load);
    restore.begin(epoch, Instant.ofEpochMilli(world.time()), facts, () -> {});
    restore.booksRead(Optional.empty());
    disk.wal().replay(_ -> {});
    spaces.makeDurable(() -> disk.wal().append(restore.finish(MARK), () -> {}));
    world.run(1000);
    disk.witness().write(MARK);
  }
}
