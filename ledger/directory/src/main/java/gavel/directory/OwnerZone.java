package gavel.directory;

import static java.util.stream.Collectors.toSet;

import gavel.directory.Placement.Member;
import gavel.protocol.directory.Policy;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps owners in the zone that an operator prefers. A busy shard leaves it only while its replica
 * there moves to an idler node, which an owner's replica cannot do.
 */
final class OwnerZone {
  private record Replica(int shard, String node) {}

  private final String zone;
  private final Map<String, Member> members;
  private final Set<Replica> leaving;

  OwnerZone(Policy policy, Map<String, Member> members, List<Placement.Shard> shards) {
    this.members = members;
    zone = policy.getOwnerZone();
    List<Member> available = members.values().stream().filter(Member::available).toList();
    leaving =
        zone.isEmpty()
            ? Set.of()
            : LoadRebalancer.plan(policy, available, shards).stream()
                .filter(move -> !move.shard().load().isQuiet())
                .map(move -> new Replica(move.shard().record().getShard(), move.from()))
                .collect(toSet());
  }

  /** Those of a shard's possible successors that the preference allows. */
  List<String> narrow(int shard, String owner, List<String> successors) {
    List<String> staying =
        successors.stream().filter(name -> !leaving.contains(new Replica(shard, name))).toList();
    List<String> inside = staying.stream().filter(this::contains).toList();
    boolean mayBeOutside = !contains(owner) || leaving.contains(new Replica(shard, owner));
    return inside.isEmpty() && mayBeOutside ? staying : inside;
  }

  /** Whether the shard should go to one of these successors, whatever the counts. */
  boolean recalls(String owner, List<String> narrowed) {
    return !contains(owner) && narrowed.stream().anyMatch(this::contains);
  }

  private boolean contains(String node) {
    Member member = members.get(node);
    return !zone.isEmpty() && member != null && member.zone().equals(zone);
  }
}
