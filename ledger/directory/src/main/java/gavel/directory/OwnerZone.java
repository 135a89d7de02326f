package gavel.directory;

import static java.util.stream.Collectors.toSet;

import gavel.directory.Placement.Member;
import gavel.protocol.directory.Policy;
import gavel.protocol.directory.ShardRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Keeps owners in the first region of their shard's home, and in the zone that an operator prefers
 * if that is there too. A busy shard leaves it only while its replica there moves to an idler node,
 * which an owner's replica cannot do.
 */
final class OwnerZone {
  private record Replica(int shard, String node) {}

  private final String zone;
  private final Map<String, Member> members;
  private final Set<Replica> leaving;

  /** For each shard that has a home, its members that should own it. */
  private final Map<Integer, List<String>> atHome = new HashMap<>();

  OwnerZone(Policy policy, Map<String, Member> members, List<Placement.Shard> shards) {
    this.members = members;
    zone = policy.getOwnerZone();
    shards.stream()
        .map(Placement.Shard::record)
        .filter(shard -> shard.getHomeCount() > 0)
        .forEach(shard -> atHome.put(shard.getShard(), ownersAtHome(shard)));
    List<Member> available = members.values().stream().filter(Member::available).toList();
    leaving =
        zone.isEmpty()
            ? Set.of()
            : LoadRebalancer.plan(policy, available, shards).stream()
                .filter(move -> !move.shard().load().isQuiet())
                .map(move -> new Replica(move.shard().record().getShard(), move.from()))
                .collect(toSet());
  }

  private List<String> ownersAtHome(ShardRecord shard) {
    List<String> inRegion =
        shard.getWantedList().stream()
            .filter(
                name -> Objects.requireNonNull(members.get(name)).region().equals(shard.getHome(0)))
            .toList();
    List<String> inZone = inRegion.stream().filter(this::isInZone).toList();
    return inZone.isEmpty() ? inRegion : inZone;
  }

  /** Those of a shard's possible successors that the preference allows. */
  List<String> narrow(int shard, String owner, List<String> successors) {
    List<String> staying =
        successors.stream().filter(name -> !leaving.contains(new Replica(shard, name))).toList();
    List<String> inside = staying.stream().filter(name -> prefers(shard, name)).toList();
    boolean mayBeOutside = !prefers(shard, owner) || leaving.contains(new Replica(shard, owner));
    return inside.isEmpty() && mayBeOutside ? staying : inside;
  }

  /** Whether the shard should go to one of these successors, whatever the counts. */
  boolean recalls(int shard, String owner, List<String> narrowed) {
    return !prefers(shard, owner) && narrowed.stream().anyMatch(name -> prefers(shard, name));
  }

  private boolean prefers(int shard, String node) {
    List<String> owners = atHome.get(shard);
    return owners == null ? isInZone(node) : owners.contains(node);
  }

  private boolean isInZone(String node) {
    Member member = members.get(node);
    return !zone.isEmpty() && member != null && member.zone().equals(zone);
  }
}
