package gavel.directory;

import gavel.protocol.directory.ShardRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds nodes that report but do not catch up with a shard moved to them. A large shard on a slow
 * link looks the same, so each time that a shard's move stalls, its next is given twice as long.
 */
final class Stalls {
  private static final Logger LOG = LoggerFactory.getLogger(Stalls.class);
  static final long TIMEOUT_MILLIS = 120_000;
  private static final int MAX_DOUBLINGS = 8;
  private static final long AVOID_MILLIS = 300_000;

  private record Attempt(String newcomer, long since) {}

  private final LongSupplier clock;
  private final Map<Integer, Attempt> attempts = new HashMap<>();
  private final Map<Integer, Integer> stallsOfShard = new HashMap<>();
  private final Map<String, Long> avoidedUntil = new HashMap<>();

  Stalls(LongSupplier clock) {
    this.clock = clock;
  }

  /** Time without an owner is not held against the newcomer. */
  void observe(ShardRecord shard, boolean owned) {
    int id = shard.getShard();
    Attempt last = attempts.remove(id);
    if (last != null && shard.getVotersList().contains(last.newcomer)) {
      avoidedUntil.remove(last.newcomer);
    }
    if (!owned || !Shards.moving(shard)) {
      return;
    }
    shard.getWantedList().stream()
        .filter(name -> !shard.getVotersList().contains(name))
        .findFirst()
        .ifPresent(
            name ->
                judge(
                    id,
                    last != null && last.newcomer.equals(name)
                        ? last
                        : new Attempt(name, clock.getAsLong())));
  }

  /** Whether replicas should go elsewhere for now, if there is anywhere else. */
  boolean avoids(String node) {
    return clock.getAsLong() < avoidedUntil.getOrDefault(node, Long.MIN_VALUE);
  }

  void avoid(String node) {
    avoidedUntil.put(node, clock.getAsLong() + AVOID_MILLIS);
  }

  private void judge(int shard, Attempt attempt) {
    long now = clock.getAsLong();
    int stalls = stallsOfShard.getOrDefault(shard, 0);
    if (now - attempt.since < TIMEOUT_MILLIS << stalls) {
      attempts.put(shard, attempt);
      return;
    }
    LOG.atWarn()
        .addKeyValue("shard", shard)
        .addKeyValue("node", attempt.newcomer)
        .log("a new replica is not catching up");
    stallsOfShard.put(shard, Math.min(stalls + 1, MAX_DOUBLINGS));
    avoid(attempt.newcomer);
    attempts.put(shard, new Attempt(attempt.newcomer, now));
  }
}
