package gavel.directory;

import static java.util.stream.Collectors.toSet;

import gavel.protocol.Epoch;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Change;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.Policy;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.directory.ShardRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Feeds the records and the reports to the planning functions, and paces what they decide. */
final class Planner {
  /** After a failover, a heal or a move, a shard with sales keeps its owner for this long. */
  static final long QUIET_MILLIS = 60_000;

  /** Instead of that, for a shard that crowds a busy node. */
  private static final long QUIET_UNDER_LOAD_MILLIS = 10_000;

  private static final long QUIET_WITHOUT_SALES_MILLIS = 100;

  /** How long a new sale counts against its shard before its open lots are left to speak for it. */
  private static final double NEW_SALE_MILLIS = 600_000;

  private record Transfer(String to, long fencingToken, long expires) {}

  private final DirectoryRecords records;
  private final NodeReports nodeReports;
  private final Gateways gateways;
  private final LongSupplier clock;
  private final Stalls stalls;
  private final Laggards laggards;
  private final Map<Integer, Transfer> transfers = new TreeMap<>();
  private final Map<Integer, Double> newSales = new TreeMap<>();

  /** Holders of a busy shard that is moving. That may relieve them with no change of owner. */
  private Set<String> inFlux = Set.of();

  private OwnerZone ownerZone = new OwnerZone(Policy.getDefaultInstance(), Map.of(), List.of());
  private @Nullable Homes homes;
  private long lastDecay;

  Planner(
      DirectoryRecords records, NodeReports nodeReports, Gateways gateways, LongSupplier clock) {
    this.gateways = gateways;
    this.records = records;
    this.nodeReports = nodeReports;
    this.clock = clock;
    stalls = new Stalls(clock);
    laggards = new Laggards(clock);
    lastDecay = clock.getAsLong();
  }

  List<Change> placeReplicas(Policy policy) {
    Map<String, Placement.Member> members = new TreeMap<>();
    for (NodeRecord node : records.nodes()) {
      members.put(node.getName(), member(node));
    }
    List<Placement.Shard> shards = new ArrayList<>();
    for (ShardRecord shard : records.shards()) {
      NodeReports.Owned owned = nodeReports.owned(shard.getShard());
      stalls.observe(shard, owned != null);
      List<String> behind =
          laggards.observe(
              shard,
              owned == null ? ReplicaStatus.getDefaultInstance() : owned.status,
              name -> nodeReports.health(name) == Placement.Health.UP);
      behind.forEach(stalls::avoid);
      shards.add(
          owned == null
              ? new Placement.Shard(shard, "", Load.NONE, false, false, behind)
              : new Placement.Shard(
                  shard,
                  owned.owner,
                  owned.meter.load(),
                  owned.status.getOpenLots() > 0,
                  owned.status.getClosing(),
                  behind));
      // A founder of the directory may never have reported.
      for (String name : shard.getWantedList()) {
        members.computeIfAbsent(name, _ -> member(NodeRecord.newBuilder().setName(name).build()));
      }
    }
    ownerZone = new OwnerZone(policy, members, shards);
    List<Change> changes = Placement.plan(policy, members.values(), shards, nodeReports::settled);
    Set<Integer> starting = changes.stream().map(it -> it.getMove().getShard()).collect(toSet());
    inFlux =
        shards.stream()
            .filter(shard -> !shard.load().isQuiet())
            .map(Placement.Shard::record)
            .filter(shard -> Shards.moving(shard) || starting.contains(shard.getShard()))
            .flatMap(shard -> Shards.holders(shard).stream())
            .collect(toSet());
    return changes;
  }

  private Placement.Member member(NodeRecord node) {
    return new Placement.Member(
        node.getName(),
        node.getZone(),
        node.getRegion(),
        node.getCell(),
        nodeReports.health(node.getName()),
        node.getDraining(),
        stalls.avoids(node.getName()),
        nodeReports.isCold(node.getName()));
  }

  /** Plans transfers, but not while earlier ones have yet to show in the reports. */
  void placeOwners() {
    homes = null;
    long now = clock.getAsLong();
    transfers
        .entrySet()
        .removeIf(
            entry -> {
              NodeReports.Owned owned = nodeReports.owned(entry.getKey());
              return now > entry.getValue().expires
                  || (owned != null
                      && owned.status.getFencingToken() != entry.getValue().fencingToken);
            });
    if (!transfers.isEmpty()) {
      return;
    }
    List<Ownership.Shard> shards = new ArrayList<>();
    Map<Integer, Long> tokens = new HashMap<>();
    for (ShardRecord shard : records.shards()) {
      NodeReports.Owned owned = serving(shard);
      if (owned != null) {
        int id = shard.getShard();
        List<String> successors = ownerZone.narrow(id, owned.owner, successors(shard, owned, now));
        shards.add(
            new Ownership.Shard(
                id,
                owned.owner,
                shard.getWantedList(),
                successors,
                ownerZone.recalls(id, owned.owner, successors),
                shard.getSales() > 0,
                owned.meter.load()));
        tokens.put(id, owned.status.getFencingToken());
      }
    }
    long expires = now + 2 * NodeReports.reportPeriodMillis(records) + 1000;
    Ownership.plan(shards)
        .forEach(
            (id, to) -> transfers.put(id, new Transfer(to, tokens.getOrDefault(id, 0L), expires)));
  }

  /** Whom the owner with this token should hand its shard to, if anyone. */
  @Nullable String transfer(int shard, long fencingToken) {
    Transfer transfer = transfers.get(shard);
    return transfer != null && transfer.fencingToken == fencingToken ? transfer.to : null;
  }

  private List<String> successors(ShardRecord shard, NodeReports.Owned owned, long now) {
    long quiet =
        shard.getSales() == 0
            ? QUIET_WITHOUT_SALES_MILLIS
            : owned.meter.load().sustained() >= Load.BUSY_SHARD
                ? QUIET_UNDER_LOAD_MILLIS
                : QUIET_MILLIS;
    if (now - owned.steadySince < quiet
        || Shards.moving(shard)
        || owned.status.getClosing()
        || inFlux.contains(owned.owner)) {
      return List.of();
    }
    return shard.getVotersList().stream()
        .filter(name -> !name.equals(owned.owner) && Shards.current(owned.status, name))
        .filter(name -> nodeReports.health(name) == Placement.Health.UP && !draining(name))
        .filter(name -> shard.getSales() == 0 || !nodeReports.isCold(name))
        .filter(name -> !nodeReports.isFlapping(name))
        .filter(name -> !nodeReports.hasSuspectDisk(name))
        .toList();
  }

  private boolean draining(String name) {
    NodeRecord node = records.node(name);
    return node != null && node.getDraining();
  }

  /** Chooses a new sale's shard, from a ranking that lasts until owners are next planned. */
  Optional<Integer> placeSale(String house, List<String> home) {
    if (homes == null) {
      homes = rankHomes();
    }
    Optional<Integer> chosen =
        home.isEmpty()
            ? homes.take(records.cellOfHouse(house))
            : homes.takeFitting((shard, owner) -> new Residence(records).fit(shard, owner, home));
    chosen.ifPresent(shard -> newSales.merge(shard, 1.0, Double::sum));
    return chosen;
  }

  /** The answer when no shard fits a home. It is final only if none can be on its way. */
  Answer noPlaceIn(List<String> home) {
    Policy policy = records.policy();
    boolean isForming =
        policy == null
            || nodeReports.mayMoreJoin()
            || new Cells(policy, records.nodes().stream().map(this::member).toList())
                .anyLiesWithin(home);
    return isForming
        ? ControlAnswers.unavailable("the cluster is still forming")
        : ControlAnswers.refused(Residence.NO_PLACE);
  }

  private Homes rankHomes() {
    long now = clock.getAsLong();
    double decay = StrictMath.exp((lastDecay - now) / NEW_SALE_MILLIS);
    lastDecay = now;
    newSales.replaceAll((shard, count) -> count * decay);

    List<Homes.Shard> shards = new ArrayList<>();
    Map<String, Boolean> served = new HashMap<>();
    for (ShardRecord shard : records.shards()) {
      NodeReports.Owned owned = serving(shard);
      // The sale may be a lost one, whose versions and receipts it must not repeat.
      if (owned != null
          && Epoch.of(owned.status.getFencingToken()) >= Epoch.of(records.revision())) {
        int id = shard.getShard();
        long live =
            Math.max(
                Math.round(newSales.getOrDefault(id, 0.0)),
                Math.min(1, owned.status.getOpenLots()));
        String owner =
            Objects.requireNonNullElse(transfer(id, owned.status.getFencingToken()), owned.owner);
        shards.add(
            new Homes.Shard(
                id,
                shard.getCell(),
                served.computeIfAbsent(shard.getCell(), gateways::serve),
                owned.isHeld(),
                owner,
                nodeReports.isCold(owner),
                shard.getVotersList(),
                owned.rate,
                live,
                shard.getSales()));
      }
    }
    return new Homes(shards);
  }

  private NodeReports.@Nullable Owned serving(ShardRecord shard) {
    return shard.getShard() != Shards.DIRECTORY && shard.getState() == ShardRecord.State.FORMED
        ? nodeReports.owned(shard.getShard())
        : null;
  }
}
