package gavel.directory;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The shards that could take a new sale, best first: not on a busy node, and with as few live sales
 * near them as can be. It is ranked once, so a burst of new sales does not scan the cluster for
 * each.
 */
final class Homes {
  /**
   * @param cold whether its owner is still warming up
   * @param rate commands a second
   * @param live its sales that are running or about to
   * @param sales all that it has ever been given
   */
  record Shard(
      int id, String owner, boolean cold, List<String> voters, double rate, long live, int sales) {}

  private static final class Node {
    final List<Home> held = new ArrayList<>();
    boolean cold;
    double rate;
    long liveOwned;
    long liveHeld;
  }

  private static final class Home {
    final int id;
    final Node owner;
    final List<Node> members;
    long live;
    int sales;

    Home(int id, Node owner, List<Node> members) {
      this.id = id;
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

  private final NavigableSet<Home> ranking =
      new TreeSet<>(
          Comparator.<Home>comparingDouble(h -> Math.floor(h.owner.rate / Ownership.BUSY_NODE))
              .thenComparingLong(home -> home.live)
              .thenComparing(home -> home.owner.cold)
              .thenComparingLong(home -> home.owner.liveOwned)
              .thenComparingLong(Home::liveNearby)
              .thenComparingInt(home -> home.sales)
              .thenComparingInt(home -> home.id));

  Homes(List<Shard> shards) {
    Map<String, Node> nodes = new HashMap<>();
    Function<String, Node> named = name -> nodes.computeIfAbsent(name, _ -> new Node());
    List<Home> homes = new ArrayList<>();
    for (Shard shard : shards) {
      List<Node> members =
          Stream.concat(Stream.of(shard.owner), shard.voters.stream())
              .distinct()
              .map(named)
              .toList();
      Home home = new Home(shard.id, named.apply(shard.owner), members);
      members.forEach(node -> node.held.add(home));
      home.add(shard.live, shard.sales);
      home.owner.rate += shard.rate;
      home.owner.cold = shard.cold;
      homes.add(home);
    }
    ranking.addAll(homes);
  }

  /** The best shard, which then counts one more live sale. */
  Optional<Integer> take() {
    if (ranking.isEmpty()) {
      return Optional.empty();
    }
    Home best = ranking.getFirst();
    List<Home> affected =
        best.members.stream().flatMap(node -> node.held.stream()).distinct().toList();
    affected.forEach(ranking::remove);
    best.add(1, 1);
    ranking.addAll(affected);
    return Optional.of(best.id);
  }
}
