package gavel.simulator;

import com.google.protobuf.ByteString;
import gavel.auction.state.Keys;
import gavel.directory.Agent;
import gavel.directory.Shards;
import gavel.ledger.disk.Database;
import gavel.ledger.disk.ShardPacks;
import gavel.ports.CellNames;
import gavel.ports.PackIds;
import gavel.protocol.auction.store.SaleState;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.wire.Node;
import gavel.routing.Cell;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every machine and gateway of one run. */
final class Cluster {
  private static final ByteString PACK_INDEX = ByteString.copyFromUtf8("}");
  private static final ByteString PAST_PACK_INDEX = ByteString.copyFromUtf8("~");

  final SimNetwork network;
  final Receiver receiver;
  final HouseSystems houseSystems;
  final List<Machine> machines = new ArrayList<>();
  final List<Gateway> gateways = new ArrayList<>();

  private final Scenario scenario;
  private final GatewayTier tier;
  private final Evidence evidence;

  Cluster(World world, Scenario scenario, Evidence evidence) {
    this(world, scenario, GatewayTier.PAIR, evidence);
  }

  Cluster(World world, Scenario scenario, GatewayTier tier, Evidence evidence) {
    this.tier = tier;
    this.scenario = scenario;
    this.evidence = evidence;
    network = new SimNetwork(world, scenario.calm());
    receiver = new Receiver(world, evidence);
    houseSystems = new HouseSystems(world, receiver);
    for (String name : scenario.ledgers()) {
      Machine machine = new Machine(network, houseSystems, evidence, scenario, name);
      machines.add(machine);
      world.after(world.between(0, 300), machine::start);
    }
    for (int i = 0; i < tier.gateways(); i++) {
      gateways.add(
          newGateway("gateway-" + (i + 1), scenario.cells().ofGateway(i, tier.gateways())));
    }
  }

  /** Gives the cluster an archive, from each node's next start on. */
  SimStore addArchive() {
    var store = new SimStore(network.world);
    machines.forEach(machine -> machine.store = store);
    return store;
  }

  /** A gateway that is told of only some ledger nodes. */
  Gateway newGateway(String name) {
    return newGateway(name, Cell.NONE);
  }

  /** Returns its place among the {@link #gateways}, which are lanes of the same kind. */
  int addBroadcaster(String name) {
    return addBroadcaster(name, "");
  }

  int addBroadcaster(String name, String cell) {
    gateways.add(newGateway(name, Cell.ofBroadcaster(cell)));
    return gateways.size() - 1;
  }

  private Gateway newGateway(String name, Cell cell) {
    int seeds = network.world.between(scenario.oneBadMachine() ? 2 : 1, scenario.replicas());
    var gateway =
        new Gateway(
            network, evidence, name, scenario.ledgers().subList(0, seeds), "", tier.lanes(), cell);
    gateway.isGuestIn = sale -> hasReplicaOutside(sale, cell.name());
    gateway.replicasOf = this::votersOf;
    return gateway;
  }

  /** As most replicas have them. One that lags behind a move may differ. */
  private List<String> votersOf(String sale) {
    List<List<String>> views =
        agents()
            .map(agent -> agent.placementOf(sale))
            .filter(Objects::nonNull)
            .limit(1)
            .flatMap(placed -> shards().getOrDefault(placed.getShard(), Map.of()).values().stream())
            .map(replica -> replica.getVotersList().stream().sorted().toList())
            .filter(names -> !names.isEmpty())
            .toList();
    return views.stream()
        .max(Comparator.comparingInt(view -> Collections.frequency(views, view)))
        .orElse(List.of());
  }

  private Stream<Agent> agents() {
    return machines.stream()
        .map(Machine::running)
        .filter(Objects::nonNull)
        .map(running -> running.node().agent());
  }

  private List<List<String>> viewsOfReplicas(String sale) {
    return agents()
        .map(agent -> agent.replicasOf(sale))
        .map(nodes -> nodes.stream().map(Node::getName).sorted().toList())
        .filter(names -> !names.isEmpty())
        .toList();
  }

  private boolean hasReplicaOutside(String sale, String cell) {
    List<String> replicas = viewsOfReplicas(sale).stream().flatMap(List::stream).toList();
    return machines.stream()
        .anyMatch(each -> replicas.contains(each.name) && !CellNames.meet(cell, each.startedIn()));
  }

  /** Kills a gateway, or with it its machine, and returns the one that starts in its place. */
  Gateway restartGateway(int index, boolean machineLives) {
    SimProcess process = gateways.get(index).process;
    process.kill(machineLives);
    gateways.set(index, newGateway(process.name, gateways.get(index).cell));
    return gateways.get(index);
  }

  /** A view of the gateways that clients are sent to. */
  List<Gateway> gatewaysInUse() {
    return gateways.subList(0, gateways.size() - tier.unused());
  }

  /** An operator takes {@code --found} away only once the founding is over. */
  void stopFounding(Machine machine) {
    if (machines.stream()
        .map(Machine::running)
        .anyMatch(running -> running != null && running.node().agent().policy() != null)) {
      machine.stopFounding();
    }
  }

  static List<ReplicaStatus> replicasOn(Machine machine) {
    Machine.Running running = machine.running();
    return running == null ? List.of() : running.node().agent().status().getReplicasList();
  }

  static boolean ownsDirectory(Machine machine) {
    return replicasOn(machine).stream()
        .anyMatch(r -> r.getOwner() && r.getShard() == Shards.DIRECTORY);
  }

  /** Each replica that the archive holds up, for a failed check's message. */
  String archiveTroubles() {
    var troubles = new StringBuilder();
    for (Machine machine : machines) {
      for (ReplicaStatus replica : replicasOn(machine)) {
        if (!replica.getArchive().getTrouble().isEmpty()
            || replica.getArchive().getLagMs() > 5000) {
          troubles.append(
              "; shard %d on %s: %s"
                  .formatted(replica.getShard(), machine.name, replica.getArchive()));
        }
      }
    }
    return troubles.toString();
  }

  /** What the voters wait for, in the shards that have not been given up. */
  List<String> waits() {
    List<String> waits = new ArrayList<>();
    shards()
        .forEach(
            (shard, replicas) -> {
              ReplicaStatus owner = ownerAmong(replicas);
              replicas.forEach(
                  (node, replica) -> {
                    boolean counts =
                        owner == null
                            ? replica.getFencingToken() > 0 && !isAbandoned(shard)
                            : owner.getVotersList().contains(node);
                    if (counts && replica.hasWait()) {
                      waits.add("shard %d on %s: %s".formatted(shard, node, replica.getWait()));
                    }
                  });
            });
    return waits;
  }

  /** Whether every node is up, and every replica holds all that its shard has committed. */
  boolean isWhole() {
    return machines.stream().allMatch(machine -> !replicasOn(machine).isEmpty())
        && unrest() == null;
  }

  /** Why the shards are not all owned, with every voter proven and as far on as its owner. */
  @Nullable String unrest() {
    return shards().entrySet().stream()
        .filter(shard -> !isAtRest(shard.getKey(), shard.getValue()))
        .map(shard -> "shard " + shard.getKey() + " is " + shard.getValue())
        .findFirst()
        .orElse(null);
  }

  private boolean isAtRest(int shard, Map<String, ReplicaStatus> replicas) {
    ReplicaStatus owner = ownerAmong(replicas);
    // A shard that lost a founder before it formed is given up, even if it once had an owner.
    boolean abandoned =
        shard != Shards.DIRECTORY
            && (replicas.values().stream().allMatch(r -> r.getFencingToken() == 0)
                || isAbandoned(shard));
    return owner == null ? abandoned : allLevel(replicas, owner);
  }

  private boolean isAbandoned(int shard) {
    return machines.stream()
        .map(Machine::running)
        .anyMatch(running -> running != null && running.node().agent().isAbandoned(shard));
  }

  /** Call when there is no {@link #unrest}. */
  void requireEqualReplicas() {
    shards().forEach(this::requireEqualReplicas);
  }

  private void requireEqualReplicas(int shard, Map<String, ReplicaStatus> replicas) {
    ReplicaStatus owner = ownerAmong(replicas);
    List<String> voters = owner == null ? List.of() : owner.getVotersList();
    long versions =
        machines.stream()
            .filter(machine -> voters.contains(machine.name))
            .map(machine -> withColdPacks(contents(machine, shard), machine.store))
            .distinct()
            .count();
    Check.EQUAL_REPLICAS.require(
        versions <= 1, () -> "shard " + shard + " differs among " + voters);
  }

  /**
   * Compares the replicas of each shard that is now at rest, and returns whether every shard has
   * been compared and still has its owner and voters. Idle shards log their snapshots, so many far
   * ones may never rest all at once.
   *
   * @param compared by shard, its owner's token and voters when it was last compared
   */
  boolean compareShardsAtRest(Map<Integer, List<Object>> compared) {
    boolean all = true;
    for (var shard : shards().entrySet()) {
      ReplicaStatus owner = ownerAmong(shard.getValue());
      List<Object> tenure =
          owner == null ? List.of() : List.of(owner.getFencingToken(), owner.getVotersList());
      if (isAtRest(shard.getKey(), shard.getValue())) {
        requireEqualReplicas(shard.getKey(), shard.getValue());
        compared.put(shard.getKey(), tenure);
      }
      all &= tenure.equals(compared.get(shard.getKey()));
    }
    return all;
  }

  private Map<Integer, Map<String, ReplicaStatus>> shards() {
    Map<Integer, Map<String, ReplicaStatus>> shards = new TreeMap<>();
    for (Machine machine : machines) {
      for (ReplicaStatus replica : replicasOn(machine)) {
        shards.computeIfAbsent(replica.getShard(), _ -> new TreeMap<>()).put(machine.name, replica);
      }
    }
    return shards;
  }

  private static @Nullable ReplicaStatus ownerAmong(Map<String, ReplicaStatus> replicas) {
    return replicas.values().stream().filter(ReplicaStatus::getOwner).findFirst().orElse(null);
  }

  private static boolean allLevel(Map<String, ReplicaStatus> replicas, ReplicaStatus owner) {
    return owner.getVotersList().stream()
        .map(voter -> replicas.getOrDefault(voter, ReplicaStatus.getDefaultInstance()))
        .allMatch(
            voter ->
                voter.getProven()
                    && !voter.getLacksPacks()
                    && voter.getApplied() == owner.getApplied());
  }

  /** Whether some replica has only the sale's own record, and the rest in packs. */
  boolean isRetired(String sale) {
    ByteString key = ByteString.copyFrom(Keys.saleState(sale).bytes());
    for (Machine machine : machines) {
      for (ReplicaStatus replica : replicasOn(machine)) {
        List<ByteString> contents = contents(machine, replica.getShard());
        int at = contents.indexOf(key);
        if (at >= 0 && Messages.parse(SaleState.parser(), contents.get(at + 1)).getRetired()) {
          return true;
        }
      }
    }
    return false;
  }

  static List<ByteString> contents(Machine machine, int shard) {
    Machine.Running running = machine.running();
    return contents(running == null ? null : running.node().snapshot(shard));
  }

  /** Adds the packs that the contents refer to and lack, from the store. */
  static SortedMap<ByteString, ByteString> withColdPacks(
      List<ByteString> contents, @Nullable SimStore store) {
    SortedMap<ByteString, ByteString> pairs = new TreeMap<>(PackIds.ORDER);
    for (int i = 0; i < contents.size(); i += 2) {
      pairs.put(contents.get(i), contents.get(i + 1));
    }
    for (ByteString key : List.copyOf(pairs.subMap(PACK_INDEX, PAST_PACK_INDEX).keySet())) {
      ByteString id = key.substring(1);
      pairs.computeIfAbsent(
          ByteString.copyFrom(ShardPacks.keyOf(id)),
          _ ->
              Optional.ofNullable(store)
                  .flatMap(it -> it.shelved(id))
                  .orElseThrow(() -> new IllegalStateException("a pack is nowhere")));
    }
    return pairs;
  }

  static List<ByteString> contents(Database.@Nullable Cursor cursor) {
    List<ByteString> contents = new ArrayList<>();
    try (cursor) {
      while (cursor != null && cursor.next()) {
        contents.add(ByteString.copyFrom(cursor.key()));
        contents.add(ByteString.copyFrom(cursor.value()));
      }
    }
    return contents;
  }
}
