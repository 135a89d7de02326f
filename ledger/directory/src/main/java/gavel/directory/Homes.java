package gavel.directory;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The shards that could take a new sale, best first: not on a busy node, and with as few live sales
 * near them as can be. It is ranked once, so a burst of new sales does not scan the cluster for
 * each. A house keeps to its own cell until another has an idler owner.
 */
final class Homes {
  /**
   * @param served whether any gateway is at home in its cell
   * @param held whether a recovery holds its sales
   * @param cold whether its owner is still warming up
   * @param rate commands a second
   * @param live its sales that are running or about to
   * @param sales all that it has ever been given
   */
  record Shard(
      int id,
      String cell,
      boolean served,
      boolean held,
      String owner,
      boolean cold,
      List<String> voters,
      double rate,
      long live,
      int sales) {}

  /** How well a shard suits a sale's home, best first. */
  enum Fit {
    OWNED_AT_HOME,
    OWNER_CAN_MOVE,
    OWNED_AWAY,
    /** A repair has left it unable to outlast one of the home's regions, until that returns. */
    NOT_SPREAD,
    NONE
  }

  private static final class Node {
    final String name;
    final List<Home> held = new ArrayList<>();
    boolean cold;
    double rate;
    long liveOwned;
    long liveHeld;

    Node(String name) {
      this.name = name;
    }
  }

  private static final class Home {
    final int id;
    final String cell;
    boolean served;
    boolean held;
    final Node owner;
    final List<Node> members;
    long live;
    int sales;

    Home(int id, String cell, Node owner, List<Node> members) {
      this.id = id;
      this.cell = cell;
      this.owner = owner;
      this.members = members;
    }

    void add(long liveSales, int allSales) {
      live += liveSales;
      sales += allSales;
      owner.liveOwned += liveSales;
      members.forEach(node -> node.liveHeld += liveSales);
    }

    /** Followers work too, and uneven ones would have their replicas moved straight afterwards. */
    long liveNearby() {
      long sum = 0;
      for (Node node : members) {
        sum += node.liveHeld;
      }
      return sum;
    }
  }

  private static final Comparator<Home> IDLEST =
      Comparator.<Home, Boolean>comparing(home -> home.held)
          .thenComparing(home -> !home.served)
          .thenComparingDouble(h -> Math.floor(h.owner.rate / Load.BUSY_NODE))
          .thenComparingLong(home -> home.live)
          .thenComparing(home -> home.owner.cold)
          .thenComparingLong(home -> home.owner.liveOwned);

  private static final Comparator<Home> BEST =
      IDLEST
          .thenComparingLong(Home::liveNearby)
          .thenComparingInt(home -> home.sales)
          .thenComparingInt(home -> home.id);

  private final Map<String, NavigableSet<Home>> byCell = new TreeMap<>();

  Homes(List<Shard> shards) {
    Map<String, Node> nodes = new HashMap<>();
    Function<String, Node> named = name -> nodes.computeIfAbsent(name, Node::new);
    List<Home> homes = new ArrayList<>();
    for (Shard shard : shards) {
      List<Node> members =
          Stream.concat(Stream.of(shard.owner), shard.voters.stream())
              .distinct()
              .map(named)
              .toList();
      Home home = new Home(shard.id, shard.cell, named.apply(shard.owner), members);
      members.forEach(node -> node.held.add(home));
      home.add(shard.live, shard.sales);
      home.held = shard.held;
      home.served = shard.served;
      home.owner.rate += shard.rate;
      home.owner.cold = shard.cold;
      homes.add(home);
    }
    homes.forEach(home -> rankingOf(home).add(home));
  }

  private NavigableSet<Home> rankingOf(Home home) {
    return byCell.computeIfAbsent(home.cell, _ -> new TreeSet<>(BEST));
  }

  /**
   * The best shard for a house of this cell, if it has one. The shard then counts one more live
   * sale.
   */
  Optional<Integer> take(@Nullable String cell) {
    if (byCell.isEmpty()) {
      return Optional.empty();
    }
    Home best =
        byCell.values().stream()
            .map(NavigableSet::getFirst)
            .min(IDLEST.thenComparing(home -> !home.cell.equals(cell)).thenComparing(BEST))
            .orElseThrow();
    return Optional.of(count(best));
  }

  /** Likewise among those that suit a home best. */
  Optional<Integer> takeFitting(BiFunction<Integer, String, Fit> fitOfShardAndOwner) {
    Map<Fit, List<Home>> byFit =
        byCell.values().stream()
            .flatMap(NavigableSet::stream)
            .collect(
                groupingBy(
                    home -> fitOfShardAndOwner.apply(home.id, home.owner.name),
                    TreeMap::new,
                    toList()));
    byFit.remove(Fit.NONE);
    return byFit.values().stream().findFirst().map(homes -> count(Collections.min(homes, BEST)));
  }

  private int count(Home best) {
    List<Home> affected =
        best.members.stream().flatMap(node -> node.held.stream()).distinct().toList();
    affected.forEach(home -> rankingOf(home).remove(home));
    best.add(1, 1);
    affected.forEach(home -> rankingOf(home).add(home));
    return best.id;
  }
}
