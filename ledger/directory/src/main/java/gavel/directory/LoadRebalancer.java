package gavel.directory;

import gavel.directory.Placement.Member;
import gavel.directory.Placement.Shard;
import gavel.protocol.directory.Policy;
import gavel.protocol.directory.ShardRecord.State;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Says which replicas should leave busy nodes. A follower costs nearly as much as an owner, so
 * every replica counts in full, and no change of owner can alter the plan. See
 * journal/placement-by-load.md.
 */
final class LoadRebalancer {
  record Move(Shard shard, String from, String to) {}

  private static final class Node {
    final Member member;
    final List<Shard> held = new ArrayList<>();
    Load load = Load.NONE;

    Node(Member member) {
      this.member = member;
    }

    void add(Shard shard) {
      held.add(shard);
      load = load.plus(shard.load());
    }
  }

  private final Map<String, Node> nodes = new LinkedHashMap<>();
  private final Map<String, List<Node>> cells = new HashMap<>();
  private final Map<Integer, List<Node>> holders = new HashMap<>();
  private final int mostReplicas;

  /** The moves in the order in which to make them. Each assumes that the others will be made. */
  static List<Move> plan(Policy policy, List<Member> available, List<Shard> shards) {
    LoadRebalancer rebalancer = new LoadRebalancer(policy, available, shards);
    List<Node> busy =
        rebalancer.nodes.values().stream()
            .filter(node -> node.load.sustained() >= Load.BUSY_NODE)
            .sorted(Comparator.comparingDouble(node -> -node.load.sustained()))
            .toList();
    // These are planned first, so that no quiet shard is sent where a busy one is about to go.
    List<Move> partings = busy.stream().flatMap(node -> rebalancer.part(node).stream()).toList();
    List<Move> moves = new ArrayList<>();
    busy.forEach(node -> moves.addAll(rebalancer.shelter(node)));
    moves.addAll(partings);
    return moves;
  }

  private LoadRebalancer(Policy policy, List<Member> available, List<Shard> shards) {
    mostReplicas = 2 * policy.getReplicas() * policy.getShardsPerNode();
    for (Member member : available) {
      Node node = new Node(member);
      nodes.put(member.name(), node);
      if (!member.cold()) {
        cells.computeIfAbsent(member.cell(), _ -> new ArrayList<>()).add(node);
      }
    }
    for (Shard shard : shards.subList(1, shards.size())) {
      List<Node> members =
          shard.record().getState() == State.ABANDONED
              ? List.of()
              : shard.record().getWantedList().stream()
                  .map(nodes::get)
                  .filter(Objects::nonNull)
                  .toList();
      members.forEach(node -> node.add(shard));
      holders.put(shard.record().getShard(), new ArrayList<>(members));
    }
  }

  /** Sends one busy shard to a much idler node: one that is only followed here, if there is one. */
  private Optional<Move> part(Node from) {
    double limit = Load.WORTHWHILE * from.load.sustained();
    List<Shard> crowding =
        from.held.stream()
            .filter(shard -> shard.load().crowds(from.load))
            .sorted(
                Comparator.<Shard, Boolean>comparing(it -> it.owner().equals(from.member.name()))
                    .thenComparingDouble(shard -> shard.load().sustained()))
            .toList();
    for (Shard shard : crowding) {
      Optional<Move> move =
          send(
              shard,
              from,
              to -> to.load.peak() + shard.load().sustained() <= limit,
              Comparator.comparingDouble(to -> to.load.peak()));
      if (move.isPresent()) {
        return move;
      }
    }
    return Optional.empty();
  }

  /** Sends quiet shards that have open lots to calm nodes, unless the load is still rising. */
  private List<Move> shelter(Node from) {
    List<Move> moves = new ArrayList<>();
    for (Shard shard : List.copyOf(from.held)) {
      if (shard.open()
          && shard.load().isQuiet()
          && from.load.sustained() >= Math.max(Load.BUSY_NODE, from.load.peak() * 2 / 3)) {
        send(
                shard,
                from,
                to -> to.held.size() < mostReplicas && to.load.plus(shard.load()).isCalm(),
                Comparator.comparingInt(to -> to.held.size()))
            .ifPresent(moves::add);
      }
    }
    return moves;
  }

  /** Counts a replica as moved to the best node with room, in its cell and with its zones kept. */
  private Optional<Move> send(Shard shard, Node from, Predicate<Node> room, Comparator<Node> best) {
    List<Node> members = Objects.requireNonNull(holders.get(shard.record().getShard()));
    long crowd = risk(members, from, from);
    Optional<Node> target =
        cells.getOrDefault(from.member.cell(), List.of()).stream()
            .filter(to -> room.test(to) && !members.contains(to))
            .filter(to -> risk(members, from, to) <= crowd)
            .filter(
                to ->
                    shard.record().getHomeCount() == 0
                        || to.member.region().equals(from.member.region()))
            .min(best);
    target.ifPresent(
        to -> {
          members.set(members.indexOf(from), to);
          from.held.remove(shard);
          from.load = from.load.minus(shard.load());
          to.add(shard);
        });
    return target.map(to -> new Move(shard, from.member.name(), to.member.name()));
  }

  private static long risk(List<Node> members, Node except, Node node) {
    return members.stream()
        .filter(other -> !other.equals(except))
        .mapToInt(other -> other.member.riskWith(node.member))
        .sum();
  }
}
