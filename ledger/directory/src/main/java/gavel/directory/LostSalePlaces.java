package gavel.directory;

import gavel.protocol.directory.Change;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.SalePlacement;
import gavel.protocol.directory.ShardRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Chooses shards for the sales that a restore knows only from their bookings. It goes by the lost
 * cluster's records, since the new one's replicas are not yet where they belong.
 */
public final class LostSalePlaces {
  /** From the best to the worst. */
  private enum Fit {
    BOUND_TO_IT,
    LAY_WITHIN_IT,
    UNBOUND,
    BOUND_ELSEWHERE
  }

  /**
   * Where one sale goes.
   *
   * @param changes what the directory must apply
   * @param isAtHome false only if every shard is bound to another home
   */
  public record Place(int shard, List<Change> changes, boolean isAtHome) {}

  private final Map<String, List<String>> homes = new HashMap<>();
  private final Map<String, String> regions = new HashMap<>();

  /** The one that has waited longest for a sale comes first. */
  private final List<ShardRecord> shards = new ArrayList<>();

  public LostSalePlaces(List<Fact> facts) {
    for (Fact fact : facts) {
      if (fact.hasHome()) {
        homes.put(fact.getHome().getHouse(), fact.getHome().getRegionsList());
      } else if (fact.hasNode()) {
        regions.put(fact.getNode().getName(), fact.getNode().getRegion());
      }
    }
    Recoveries.shards(facts).stream()
        .filter(it -> it.getShard() != Shards.DIRECTORY)
        .filter(it -> it.getState() != ShardRecord.State.ABANDONED)
        .forEach(shards::add);
  }

  public Place place(String sale, String house) {
    List<String> home = homes.getOrDefault(house, List.of());
    ShardRecord chosen =
        shards.stream().min(Comparator.comparing(it -> fit(it, home))).orElseThrow();
    boolean binds = chosen.getHomeCount() == 0 && !home.isEmpty();
    shards.remove(chosen);
    shards.add(binds ? Residence.bind(chosen, home).build() : chosen);

    int id = chosen.getShard();
    List<Change> changes = new ArrayList<>();
    if (binds) {
      var bound = Change.Assign.newBuilder().setShard(id).addAllHome(home);
      changes.add(Change.newBuilder().setBind(bound).build());
    }
    var placed = SalePlacement.newBuilder().setSale(sale).setHouse(house).setShard(id);
    changes.add(Change.newBuilder().setPlace(placed).build());
    return new Place(id, changes, fit(chosen, home) != Fit.BOUND_ELSEWHERE);
  }

  private Fit fit(ShardRecord shard, List<String> home) {
    if (home.isEmpty() || Set.copyOf(shard.getHomeList()).equals(Set.copyOf(home))) {
      return Fit.BOUND_TO_IT;
    }
    if (shard.getHomeCount() > 0) {
      return Fit.BOUND_ELSEWHERE;
    }
    return shard.getWantedList().stream()
            .allMatch(it -> home.contains(regions.getOrDefault(it, "")))
        ? Fit.LAY_WITHIN_IT
        : Fit.UNBOUND;
  }
}
