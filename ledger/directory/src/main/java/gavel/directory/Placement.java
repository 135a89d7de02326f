package gavel.directory;

import gavel.protocol.directory.Change;
import gavel.protocol.directory.Policy;
import gavel.protocol.directory.ShardRecord;
import gavel.protocol.directory.ShardRecord.State;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides where replicas go: a pure function from the cluster as it is to the next few changes.
 * Called again and again, it ends with nothing left to do.
 *
 * <p>A node holds about {@code replicas * shardsPerNode} replicas whatever the cluster's size, and
 * that alone bounds its peers. They are all in its cell, but for the directory's.
 */
final class Placement {
  private static final int MAX_CHANGES = 128;

  /** Looking for a replica to give to a zone that can take none is the one costly search. */
  private static final int MAX_MISSES_PER_ZONE = 3;

  /** In an outage, one replica is rebuilt at a time for this many nodes that are left. */
  private static final int NODES_PER_REBUILD = 20;

  private static final int SAME_REGION = 100;

  enum Health {
    UP,
    /** It reports, but its release is older than the cluster's format. */
    OUTDATED,
    SILENT,
    /** Silent for so long that its replicas should be rebuilt elsewhere. */
    LOST
  }

  /**
   * @param stalled whether it has lately failed to catch up with a replica that it was given
   * @param cold whether it is still warming up
   */
  record Member(
      String name,
      String zone,
      String region,
      String cell,
      Health health,
      boolean draining,
      boolean stalled,
      boolean cold) {
    boolean available() {
      return health == Health.UP && !draining && !stalled;
    }

    /**
     * How much two replicas would risk together. Sharing a region outweighs any number of zones.
     */
    int riskWith(Member other) {
      return !region.equals(other.region) ? 0 : SAME_REGION + (zone.equals(other.zone) ? 1 : 0);
    }
  }

  /**
   * @param owner empty if it has none
   * @param open whether it has open lots
   * @param closing whether one of them is about to close
   * @param laggards voters that are up, but have long failed to catch up
   */
  record Shard(
      ShardRecord record,
      String owner,
      Load load,
      boolean open,
      boolean closing,
      List<String> laggards) {}

  private final Policy policy;
  private final List<Shard> shards;
  private final Map<String, Slot> slots = new LinkedHashMap<>();
  private final List<Slot> available;
  private final long zones;

  /** The cells that have nodes in several regions. */
  private final Set<String> spanning = new HashSet<>();

  private final Cells cells;
  private final Predicate<String> settled;
  private final Map<Integer, Change> changes = new LinkedHashMap<>();
  private int nextShard;
  private int movesLeft;

  /** Replacing a lost replica waits only for other such repairs, and not for a slow move. */
  private int repairsLeft;

  /** Of those, how many may begin in an outage for nodes that nobody has drained. */
  private int rebuildsLeft;

  /**
   * @param shards all of them, in order, starting with the directory
   * @param settled whether to even things out in a cell, and not only to repair and grow
   */
  static List<Change> plan(
      Policy policy, Collection<Member> members, List<Shard> shards, Predicate<String> settled) {
    Placement placement = new Placement(policy, members, shards, settled);
    boolean outage = placement.outage();
    shards.stream()
        .sorted(Comparator.comparing(it -> it.record.getShard() != Shards.DIRECTORY && !it.open))
        .forEach(shard -> placement.repair(shard, outage));
    if (!outage) {
      placement.addShards();
      shards.forEach(placement::gather);
      placement.spreadOverCells(shards.getFirst());
      shards.forEach(placement::spreadOverZones);
      placement.relieve();
      placement.balance(slot -> slot.withSales, true);
      placement.balance(slot -> slot.replicas, false);
    }
    return List.copyOf(placement.changes.values());
  }

  private Placement(
      Policy policy, Collection<Member> members, List<Shard> shards, Predicate<String> settled) {
    this.settled = settled;
    this.policy = policy;
    this.shards = shards;
    nextShard = shards.size();
    members.forEach(member -> slots.put(member.name, new Slot(member)));
    available = slots.values().stream().filter(Slot::available).toList();
    cells = new Cells(policy, members);
    zones = available.stream().map(slot -> slot.member.zone).distinct().count();
    Map<String, String> regionOfCell = new HashMap<>();
    for (Slot slot : available) {
      if (!regionOfCell
          .computeIfAbsent(slot.member.cell, _ -> slot.member.region)
          .equals(slot.member.region)) {
        spanning.add(slot.member.cell);
      }
    }
    movesLeft = Math.clamp(available.size() / 4, 1, MAX_CHANGES);
    repairsLeft = movesLeft;
    rebuildsLeft = Math.ceilDiv(available.size(), NODES_PER_REBUILD);
    for (Shard shard : shards) {
      ShardRecord record = shard.record;
      if (record.getState() == State.ABANDONED) {
        continue;
      }
      boolean progressing = Shards.moving(record) && !shard.owner.isEmpty();
      for (String name : record.getWantedList()) {
        Slot slot = slot(name);
        slot.held.add(shard);
        count(slot, shard, 1);
        if (Shards.moving(record) && !record.getVotersList().contains(name)) {
          progressing &= slot.member.health == Health.UP && !slot.member.stalled;
          slot.receiving |= progressing;
          slot.repairing |= progressing && isRepair(record);
        }
      }
      movesLeft -= progressing ? 1 : 0;
      if (progressing && isRepair(record)) {
        repairsLeft--;
        rebuildsLeft--;
      }
    }
  }

  private boolean hasLostVoter(ShardRecord shard) {
    return shard.getVotersList().stream().anyMatch(this::isLost);
  }

  /** Whether the shard's move replaces a lost voter. */
  private boolean isRepair(ShardRecord shard) {
    return shard.getVotersList().stream()
        .anyMatch(name -> isLost(name) && !shard.getWantedList().contains(name));
  }

  private boolean isLost(String name) {
    Slot slot = slots.get(name);
    return slot != null && slot.member.health == Health.LOST;
  }

  /**
   * When many nodes vanish together the cause is a zone or the network, and they may be back. The
   * survivors have their load already, so they rebuild slowly, unless an operator drains.
   */
  private boolean outage() {
    List<Slot> holders =
        slots.values().stream().filter(slot -> slot.holdsAny && !slot.member.draining).toList();
    long missing =
        holders.stream()
            .filter(
                slot -> slot.member.health != Health.UP && slot.member.health != Health.OUTDATED)
            .count();
    return missing > Math.max(1, holders.size() / 5);
  }

  /** Replaces a lost, draining or lagging member, or adds one to a shard that has too few. */
  private void repair(Shard shard, boolean outage) {
    ShardRecord record = shard.record;
    if (!outage && overtakeMove(shard)) {
      return;
    }
    String leaver = null;
    for (String name : record.getWantedList()) {
      Member member = slot(name).member;
      boolean rebuilds = !outage || (rebuildsLeft > 0 && record.getState() == State.FORMED);
      boolean gone = member.draining || (member.health == Health.LOST && rebuilds);
      // A move under way is redirected only if it is the newcomer that has gone, or has stalled.
      if (Shards.moving(record)
          ? !record.getVotersList().contains(name) && (gone || member.stalled)
          : gone) {
        leaver = name;
      }
    }
    if (leaver == null && !outage && record.getState() == State.FORMED && !Shards.moving(record)) {
      leaver = shard.laggards.stream().findFirst().orElse(null);
    }
    if (record.getState() == State.UNFORMED) {
      if (leaver != null && record.getShard() != Shards.DIRECTORY && changes.size() < MAX_CHANGES) {
        changes.put(record.getShard(), Change.newBuilder().setAbandon(record.getShard()).build());
      }
    } else if (record.getState() == State.FORMED
        && !shard.owner.isEmpty()
        && (hasLostVoter(record) ? repairsLeft : movesLeft) > 0) {
      boolean tooFew = record.getWantedCount() < policy.getReplicas() && !Shards.moving(record);
      Slot target = leaver != null || tooFew ? newcomer(record, leaver) : null;
      boolean urgent = hasLostVoter(record);
      if (target != null
          && !(urgent ? target.repairing : target.receiving)
          && !awaitsItsZone(record, leaver, target)) {
        repairsLeft -= urgent ? 1 : 0;
        rebuildsLeft -= urgent ? 1 : 0;
        target.repairing |= urgent;
        move(shard, leaver, target);
      }
    }
  }

  /** A drain does not crowd a zone while a node that would spare it that may soon be back. */
  private boolean awaitsItsZone(ShardRecord shard, @Nullable String leaver, Slot target) {
    List<String> wanted = shard.getWantedList();
    return leaver != null
        && slot(leaver).member.draining
        && slots.values().stream()
            .filter(it -> it.member.health == Health.SILENT && !it.member.draining)
            .filter(it -> it.isIn(target.member.cell) && mayHold(shard, it))
            .filter(it -> !wanted.contains(it.member.name))
            .anyMatch(it -> risk(wanted, leaver, it) < risk(wanted, leaver, target));
  }

  /**
   * Calls off a planned move if a voter that was to stay is lost, and replaces that one instead.
   * The move's newcomer is kept only if it has caught up, or no other node is free.
   */
  private boolean overtakeMove(Shard shard) {
    ShardRecord record = shard.record;
    if (!Shards.moving(record)
        || shard.owner.isEmpty()
        || repairsLeft <= 0
        || !hasLostVoter(record)
        || isRepair(record)) {
      return false;
    }
    String lost = record.getVotersList().stream().filter(this::isLost).findFirst().orElseThrow();
    List<String> wanted = new ArrayList<>(record.getVotersList());
    wanted.remove(lost);
    if (wanted.size() < record.getWantedCount()) {
      Slot target = best(record, record.getVotersList(), lost);
      if (target == null || target.repairing) {
        return false;
      }
      target.receiving = true;
      target.repairing = true;
      wanted.add(target.member.name);
    }
    repairsLeft--;
    changes.put(
        record.getShard(), Change.newBuilder().setMove(assign(record.getShard(), wanted)).build());
    return true;
  }

  /** A shard that has no cell yet takes a node of any, if its own has none to spare. */
  private @Nullable Slot newcomer(ShardRecord shard, @Nullable String leaver) {
    Slot slot = best(shard, shard.getWantedList(), leaver);
    return slot == null && shard.getCell().isEmpty()
        ? best(shard, shard.getWantedList(), leaver, null)
        : slot;
  }

  private void addShards() {
    Map<String, Integer> held = new HashMap<>();
    shards.stream()
        .skip(1)
        .filter(shard -> shard.record.getState() != State.ABANDONED)
        .forEach(shard -> held.merge(cells.of(shard.record), 1, Integer::sum));
    if (cells.all().isEmpty()) {
      addShards(null, held.values().stream().mapToInt(count -> count).sum());
    }
    cells.all().forEach(cell -> addShards(cell, held.getOrDefault(cell, 0)));
  }

  /** Adds shards on nodes that have room, until a cell, or all nodes, have their share. */
  private void addShards(@Nullable String cell, int held) {
    // Never fewer replicas than the directory has, just because some founders are slow to report.
    int least = shards.getFirst().record.getWantedCount();
    int size = Math.min(policy.getReplicas(), Math.max(least, available.size()));
    int quota = size * policy.getShardsPerNode();
    long nodes = available.stream().filter(slot -> slot.isIn(cell)).count();
    long room = nodes * policy.getShardsPerNode() - held;
    for (; room > 0 && changes.size() < MAX_CHANGES; nextShard++, room--) {
      List<String> founders = new ArrayList<>();
      while (founders.size() < size) {
        Slot slot = best(ShardRecord.getDefaultInstance(), founders, null, cell);
        if (slot == null || slot.replicas >= quota) {
          return;
        }
        founders.add(slot.member.name);
      }
      founders.forEach(name -> slot(name).replicas++);
      changes.put(nextShard, Change.newBuilder().setCreate(assign(nextShard, founders)).build());
    }
  }

  /** Brings one more replica into its cell and home, if it began before cells or was restored. */
  private void gather(Shard shard) {
    String cell = cells.areAllLabelled() ? cells.of(shard.record) : null;
    List<String> wanted = shard.record.getWantedList();
    for (String name : wanted) {
      Slot target =
          (!slot(name).isIn(cell) || isAway(shard.record, name)) && movable(shard, name)
              ? best(shard.record, wanted, name, cell)
              : null;
      if (target != null && target.hasLeisure()) {
        move(shard, name, target);
      }
    }
  }

  /** Takes one more of the directory's replicas to a cell that has fewer. The owner's goes last. */
  private void spreadOverCells(Shard shard) {
    List<String> wanted = shard.record.getWantedList();
    for (String name : wanted.stream().sorted(Comparator.comparing(shard.owner::equals)).toList()) {
      Slot target =
          cells.isSpread(shard.record) && movable(shard, name)
              ? best(shard.record, wanted, name)
              : null;
      if (target != null
          && target.hasLeisure()
          && cells.countIn(target.member.cell, wanted, name)
              < cells.countIn(slot(name).member.cell, wanted, name)) {
        move(shard, name, target);
      }
    }
  }

  private void spreadOverZones(Shard shard) {
    List<String> wanted = shard.record.getWantedList();
    for (String name : wanted) {
      int crowd = risk(wanted, name, slot(name));
      // With this many to a zone, some other zone must have fewer.
      if ((crowd % SAME_REGION * zones >= wanted.size()
              || spanning.contains(slot(name).member.cell))
          && movable(shard, name)) {
        Slot target = best(shard.record, wanted, name, slot(name).member.cell);
        if (target != null && target.hasLeisure() && risk(wanted, name, target) < crowd) {
          move(shard, name, target);
        }
      }
    }
  }

  private void relieve() {
    List<Member> members = available.stream().map(slot -> slot.member).toList();
    for (LoadRebalancer.Move move : LoadRebalancer.plan(policy, members, shards)) {
      Slot target = slot(move.to());
      if (target.hasLeisure() && fits(move.shard(), slot(move.from()), target)) {
        move(move.shard(), move.from(), target);
      }
    }
  }

  /**
   * Shards with sales are evened out first; empty ones then fill the gaps without undoing that.
   * Only a node that stays calm is given any, so rebalancing has nothing to undo either.
   */
  private void balance(ToIntFunction<Slot> count, boolean withSales) {
    List<Slot> order = available.stream().sorted(Comparator.comparingInt(count)).toList();
    Map<List<String>, Integer> misses = new HashMap<>();
    for (Slot target : order) {
      List<String> zone = List.of(target.member.cell, target.member.zone);
      if (movesLeft > 0
          && target.hasLeisure()
          && target.load.isCalm()
          && misses.getOrDefault(zone, 0) < MAX_MISSES_PER_ZONE
          && !fill(target, order.reversed(), count, withSales)) {
        misses.merge(zone, 1, Integer::sum);
      }
    }
  }

  private boolean fill(
      Slot target, List<Slot> fullestFirst, ToIntFunction<Slot> count, boolean withSales) {
    for (Slot source : fullestFirst) {
      if (!source.isIn(target.member.cell)
          || count.applyAsInt(source) < count.applyAsInt(target) + 2) {
        continue;
      }
      for (Shard shard : source.held) {
        if (shard.record.getShard() != Shards.DIRECTORY
            && (shard.record.getSales() > 0) == withSales
            && target.load.plus(shard.load).isCalm()
            && fits(shard, source, target)) {
          move(shard, source.member.name, target);
          return true;
        }
      }
    }
    return false;
  }

  /** Whether a replica is movable, and would leave its shard as well spread, and in its home. */
  private boolean fits(Shard shard, Slot source, Slot target) {
    List<String> wanted = shard.record.getWantedList();
    String name = source.member.name;
    return !wanted.contains(target.member.name)
        && risk(wanted, name, target) <= risk(wanted, name, source)
        && mayHold(shard.record, target)
        && movable(shard, name);
  }

  /** Whether a replica may be moved for the sake of balance alone. */
  private boolean movable(Shard shard, String from) {
    return movesLeft > 0
        && settled.test(shard.record.getCell())
        && shard.record.getState() == State.FORMED
        && !shard.owner.isEmpty()
        && (!shard.owner.equals(from) || (shard.load.isQuiet() && !shard.closing))
        && !Shards.moving(shard.record)
        && !changes.containsKey(shard.record.getShard())
        && shard.record.getWantedList().stream().allMatch(name -> slot(name).available());
  }

  /** The best node in the shard's cell, or if it is spread, in those that have least of it. */
  private @Nullable Slot best(ShardRecord shard, List<String> members, @Nullable String leaver) {
    return cells.isSpread(shard)
        ? best(
            shard, members, leaver, null, slot -> cells.countIn(slot.member.cell, members, leaver))
        : best(shard, members, leaver, cells.of(shard));
  }

  private @Nullable Slot best(
      ShardRecord shard, List<String> members, @Nullable String leaver, @Nullable String cell) {
    return best(shard, members, leaver, cell, _ -> 0);
  }

  /**
   * The node of a cell, or of any, to join these members: in the region and zone that have fewest
   * of them, calm, emptiest, and idle. A repair avoids a node that is in the midst of a planned
   * move.
   */
  private @Nullable Slot best(
      ShardRecord shard,
      List<String> members,
      @Nullable String leaver,
      @Nullable String cell,
      ToIntFunction<Slot> rank) {
    boolean urgent = leaver != null && isLost(leaver);
    return available.stream()
        .filter(
            slot -> slot.isIn(cell) && !members.contains(slot.member.name) && mayHold(shard, slot))
        .min(
            Comparator.comparingInt(rank)
                .thenComparingInt(slot -> risk(members, leaver, slot))
                .thenComparing(slot -> urgent && slot.receiving && !slot.repairing)
                .thenComparing(slot -> !slot.load.isCalm())
                .thenComparingInt(slot -> slot.replicas)
                .thenComparing(slot -> slot.receiving))
        .orElse(null);
  }

  private boolean isAway(ShardRecord shard, String member) {
    return Residence.isBound(shard, name -> slot(name).member.region)
        && !shard.getHomeList().contains(slot(member).member.region);
  }

  private boolean mayHold(ShardRecord shard, Slot slot) {
    return Residence.admits(shard, slot.member.name, name -> slot(name).member.region);
  }

  /** What this node would risk with the members, leaving one out. */
  private int risk(List<String> members, @Nullable String except, Slot slot) {
    int count = 0;
    for (String name : members) {
      if (!name.equals(except)) {
        count += slot(name).member.riskWith(slot.member);
      }
    }
    return count;
  }

  private void move(Shard shard, @Nullable String from, Slot to) {
    int id = shard.record.getShard();
    List<String> wanted = new ArrayList<>(shard.record.getWantedList());
    if (from != null) {
      wanted.remove(from);
      count(slot(from), shard, -1);
    }
    wanted.add(to.member.name);
    count(to, shard, 1);
    to.receiving = true;
    movesLeft--;
    changes.put(id, Change.newBuilder().setMove(assign(id, wanted)).build());
  }

  private static void count(Slot slot, Shard shard, int by) {
    slot.holdsAny = true;
    if (shard.record.getShard() != Shards.DIRECTORY) {
      slot.replicas += by;
      slot.withSales += shard.record.getSales() > 0 ? by : 0;
      slot.load = by > 0 ? slot.load.plus(shard.load) : slot.load.minus(shard.load);
    }
  }

  private Slot slot(String name) {
    return Objects.requireNonNull(slots.get(name), name);
  }

  private static Change.Assign assign(int shard, List<String> wanted) {
    return Change.Assign.newBuilder().setShard(shard).addAllWanted(wanted).build();
  }
}
