package gavel.directory;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import gavel.protocol.directory.HouseHome;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.ShardRecord;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Says which shards lie within a home. See journal/homes.md. */
record Residence(DirectoryRecords records) {
  static final String NO_PLACE = "no_place_at_home";
  static final String ELSEWHERE = "placed_elsewhere";

  /** A sale's own home, or else its house's. */
  List<String> homeOf(String house, List<String> own) {
    return own.isEmpty() ? records.home(house).getRegionsList() : own;
  }

  /**
   * Whether a shard may have sales of this home. One that is bound goes back to its own home after
   * a restore or a repair, so that counts for more than where its replicas are now.
   */
  boolean holds(int id, List<String> home) {
    ShardRecord shard = records.shard(id);
    if (home.isEmpty() || shard == null) {
      return home.isEmpty();
    }
    List<String> bound = shard.getHomeList();
    if (bound.isEmpty() || !records.rules().placesByBinding()) {
      return holds(shard, home);
    }
    return Set.copyOf(bound).equals(Set.copyOf(home))
        ? liesWithin(shard, home)
        : holds(shard, home) && holds(shard, bound);
  }

  /** Whether all its replicas are there, and with several regions, will outlast the loss of any. */
  private boolean holds(ShardRecord shard, List<String> home) {
    return liesWithin(shard, home) && areSpread(shard.getWantedList(), home);
  }

  private boolean liesWithin(ShardRecord shard, List<String> home) {
    return Shards.holders(shard).stream().map(this::regionOf).allMatch(home::contains);
  }

  private boolean areSpread(List<String> nodes, List<String> home) {
    return home.size() <= 1
        || nodes.stream().collect(groupingBy(this::regionOf, counting())).values().stream()
            .allMatch(count -> 2 * count < nodes.size());
  }

  /** Whether it is held by the home, but must finish a move before it outlasts a region's loss. */
  boolean isOnItsWay(ShardRecord shard, List<String> home) {
    return holds(shard, home) && !areSpread(shard.getVotersList(), home);
  }

  /** Whether a restore has put it outside its home, in a cluster that has regions. */
  boolean isAway(ShardRecord shard) {
    return isBound(shard, this::regionOf) && !holds(shard, shard.getHomeList());
  }

  /** A cluster without regions, such as a rehearsal's, can honour no home. */
  static boolean isBound(ShardRecord shard, UnaryOperator<String> regionOf) {
    return shard.getHomeCount() > 0
        && !shard.getWantedList().stream().map(regionOf).allMatch(String::isEmpty);
  }

  boolean hasPlaceIn(List<String> home) {
    return records.shards().stream()
        .filter(
            it -> it.getShard() != Shards.DIRECTORY && it.getState() != ShardRecord.State.ABANDONED)
        .anyMatch(it -> holds(it.getShard(), home));
  }

  /** The shards that have the house's sales or profiles. */
  List<ShardRecord> shardsOf(String house) {
    return records.houses().shardsOccupiedBy(house).stream()
        .map(records::shard)
        .filter(Objects::nonNull)
        .toList();
  }

  boolean holdsAllOf(HouseHome home) {
    return shardsOf(home.getHouse()).stream()
        .allMatch(it -> holds(it.getShard(), home.getRegionsList()));
  }

  /**
   * How well a shard suits a new sale. Its first home decides where its owner belongs, so a home
   * takes those that are owned there already, and leaves the rest to others.
   */
  Homes.Fit fit(int id, String owner, List<String> home) {
    ShardRecord shard = Objects.requireNonNull(records.shard(id));
    if (!holds(id, home) || isOnItsWay(shard, home)) {
      return Homes.Fit.NONE;
    }
    if (!holds(shard, home)) {
      return Homes.Fit.NOT_SPREAD;
    }
    List<String> bound = shard.getHomeList();
    String ownedIn = bound.isEmpty() ? regionOf(owner) : bound.getFirst();
    if (ownedIn.equals(home.getFirst())) {
      return Homes.Fit.OWNED_AT_HOME;
    }
    return bound.isEmpty() ? Homes.Fit.OWNER_CAN_MOVE : Homes.Fit.OWNED_AWAY;
  }

  /** Confines a shard to a home that {@link #holds} it, as well as to its earlier ones. */
  static ShardRecord.Builder bind(ShardRecord shard, List<String> home) {
    if (home.isEmpty() || shard.getHomeCount() == 0) {
      return shard.toBuilder().addAllHome(home);
    }
    return shard.toBuilder()
        .clearHome()
        .addAllHome(shard.getHomeList().stream().filter(home::contains).toList());
  }

  boolean allows(ShardRecord shard, List<String> nodes) {
    return nodes.stream().allMatch(node -> admits(shard, node, this::regionOf));
  }

  /** Whether a node may be wanted. One that a restore gave the shard stays until it is replaced. */
  static boolean admits(ShardRecord shard, String node, UnaryOperator<String> regionOf) {
    return shard.getHomeCount() == 0
        || shard.getHomeList().contains(regionOf.apply(node))
        || shard.getWantedList().contains(node)
        || (regionOf.apply(node).isEmpty() && !isBound(shard, regionOf));
  }

  private String regionOf(String name) {
    NodeRecord node = records.node(name);
    return node == null ? "" : node.getRegion();
  }
}
