package gavel.directory;

import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.directory.ShardRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Finds voters whose nodes report, but which have not reached what their shard had committed two
 * minutes ago. One that is always a little behind a busy shard does reach it.
 */
final class Laggards {
  private record Goal(long commit, long since) {}

  private final LongSupplier clock;
  private final Map<Integer, Map<String, Goal>> goals = new HashMap<>();
  private final Map<Integer, Long> observedAt = new HashMap<>();

  Laggards(LongSupplier clock) {
    this.clock = clock;
  }

  /**
   * Call again and again. Time without an owner, or while its node is down, is held against nobody.
   *
   * @param owner the default instance while there is none
   */
  List<String> observe(ShardRecord shard, ReplicaStatus owner, Predicate<String> isUp) {
    long now = clock.getAsLong();
    long elapsed = now - observedAt.getOrDefault(shard.getShard(), now);
    observedAt.put(shard.getShard(), now);
    Map<String, Goal> earlier = goals.getOrDefault(shard.getShard(), new HashMap<>());
    if (!owner.getOwner()) {
      earlier.replaceAll((_, goal) -> new Goal(goal.commit, goal.since + elapsed));
      return List.of();
    }
    Map<String, Goal> unmet = new HashMap<>();
    List<String> laggards = new ArrayList<>();
    for (ReplicaStatus.Peer peer : owner.getPeersList()) {
      String name = peer.getName();
      Goal goal = earlier.getOrDefault(name, new Goal(owner.getCommit(), now));
      boolean met =
          peer.getActive() && peer.getProven() && owner.getCommit() - peer.getLag() >= goal.commit;
      if (!met && shard.getVotersList().contains(name) && isUp.test(name)) {
        unmet.put(name, goal);
        if (now - goal.since >= Stalls.TIMEOUT_MILLIS) {
          laggards.add(name);
        }
      }
    }
    goals.put(shard.getShard(), unmet);
    return laggards;
  }
}
