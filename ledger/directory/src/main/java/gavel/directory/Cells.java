package gavel.directory;

import gavel.directory.Placement.Health;
import gavel.directory.Placement.Member;
import gavel.protocol.directory.Policy;
import gavel.protocol.directory.ShardRecord;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Says in which cell each shard belongs. The nodes that have no cell count as one, named "". */
final class Cells {
  private final int replicas;
  private final Map<String, Member> byNode = new HashMap<>();
  private final List<Member> staying;

  /** For each node of a cell that is large enough to hold a shard, that cell. */
  private final List<String> seats;

  private final boolean allLabelled;
  private final boolean spreadsDirectory;

  Cells(Policy policy, Collection<Member> members) {
    replicas = policy.getReplicas();
    members.forEach(member -> byNode.put(member.name(), member));
    staying =
        members.stream()
            .filter(member -> !member.draining() && member.health() != Health.LOST)
            .toList();
    Map<String, Long> sizes = counts(staying.stream().map(Member::cell).toList());
    seats =
        staying.stream()
            .map(Member::cell)
            .filter(cell -> sizes.getOrDefault(cell, 0L) >= replicas)
            .toList();
    allLabelled = !sizes.containsKey("");
    // A lost cell still counts, or the directory would gather in one of those that are left.
    Stream<String> undrained = members.stream().filter(it -> !it.draining()).map(Member::cell);
    spreadsDirectory =
        allLabelled
            && new DirectoryRules(policy.getFormat()).spreadsDirectory()
            && canOutliveAny(replicas, undrained);
  }

  /** Whether nodes in these cells can hold a shard with only a minority in each cell. */
  static boolean canOutliveAny(int replicas, Stream<String> cellsOfNodes) {
    Map<String, Long> sizes = counts(cellsOfNodes.filter(cell -> !cell.isEmpty()).toList());
    return sizes.values().stream().mapToLong(size -> Math.min(size, (replicas - 1) / 2)).sum()
        >= replicas;
  }

  /** Whether the shard's replicas belong in as many cells as possible. */
  boolean isSpread(ShardRecord shard) {
    return spreadsDirectory && shard.getShard() == Shards.DIRECTORY;
  }

  /** How many of the members, leaving one out, are in this cell. */
  int countIn(String cell, List<String> members, @Nullable String except) {
    return (int)
        members.stream().filter(it -> !it.equals(except) && cell.equals(cellOf(it))).count();
  }

  /** Those that can hold a shard. */
  SortedSet<String> all() {
    return new TreeSet<>(seats);
  }

  /** Until every node has a cell, the first cells to be labelled would draw all the shards. */
  boolean areAllLabelled() {
    return allLabelled;
  }

  /**
   * The cell that a shard has, or else that most of its replicas are in, or else one that is drawn
   * by its number. Null if it is spread, or no cell can hold it within its home.
   */
  @Nullable String of(ShardRecord shard) {
    if (isSpread(shard)) {
      return null;
    }
    if (!shard.getCell().isEmpty()) {
      return shard.getCell();
    }
    List<String> cells = shard.getWantedList().stream().map(this::cellOf).toList();
    List<String> fitting = seatsAtHomeOf(shard);
    for (var held : counts(cells).entrySet()) {
      if (held.getValue() > replicas / 2 && fitting.contains(held.getKey())) {
        return held.getKey();
      }
    }
    return fitting.isEmpty() ? null : fitting.get(shard.getShard() % fitting.size());
  }

  private List<String> seatsAtHomeOf(ShardRecord shard) {
    if (!Residence.isBound(shard, name -> member(name).region())) {
      return seats;
    }
    List<String> fitting = all().stream().filter(it -> canHold(it, shard.getHomeList())).toList();
    return seats.stream().filter(fitting::contains).toList();
  }

  /** Whether some cell lies wholly within a home and can hold it, so that its shards will fit. */
  boolean anyLiesWithin(List<String> home) {
    return all().stream()
        .filter(cell -> canHold(cell, home))
        .anyMatch(
            cell ->
                staying.stream()
                    .filter(it -> it.cell().equals(cell))
                    .allMatch(it -> home.contains(it.region())));
  }

  private boolean canHold(String cell, List<String> home) {
    Stream<String> regions =
        staying.stream()
            .filter(it -> it.cell().equals(cell))
            .map(Member::region)
            .filter(home::contains);
    return home.size() == 1 ? regions.count() >= replicas : canOutliveAny(replicas, regions);
  }

  private String cellOf(String name) {
    return member(name).cell();
  }

  private Member member(String name) {
    return Objects.requireNonNull(byNode.get(name), name);
  }

  private static Map<String, Long> counts(List<String> cells) {
    return cells.stream().collect(Collectors.groupingBy(cell -> cell, Collectors.counting()));
  }
}
