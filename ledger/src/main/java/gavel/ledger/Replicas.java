package gavel.ledger;

import gavel.consensus.Ready;
import gavel.consensus.SavedState;
import gavel.ledger.disk.Recovered;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All of a node's replicas. They take their turns together, so that they share syncs and writes.
 */
final class Replicas {
  static final int TICK_MILLIS = 25;

  private static final Logger LOG = LoggerFactory.getLogger(Replicas.class);

  /** Counted in ticks, so that a pause of this process does not pass for a stalled disk. */
  private static final int STALL_TICKS = 1000 / TICK_MILLIS;

  private final Services services;
  private final SortedMap<Integer, Replica> byShard = new TreeMap<>();
  private final Set<Replica> awake = new LinkedHashSet<>();
  private boolean turnQueued;
  private long syncsAtLastTick;
  private int ticksInOneSync;
  private long lastTickAt;

  Replicas(Services services, Recovered recovered) {
    this.services = services;
    recovered.shards().forEach(this::open);
  }

  /** Every replica takes part in the first turn, so the first sync records which are unproven. */
  void start() {
    byShard.values().forEach(this::wake);
    lastTickAt = services.loop().millis();
    services.loop().every(TICK_MILLIS, this::tick);
  }

  Collection<Replica> all() {
    return Collections.unmodifiableCollection(byShard.values());
  }

  @Nullable Replica get(int shard) {
    return byShard.get(shard);
  }

  /** The shard's replica. A node that has none may have lost it, so it starts an unproven one. */
  Replica getOrCreate(int shard) {
    Replica replica = byShard.get(shard);
    return replica != null
        ? replica
        : open(shard, new Recovered.Shard(SavedState.empty(), services.spaces().newId()));
  }

  private Replica open(int shard, Recovered.Shard saved) {
    var replica = new Replica(shard, saved, services, this::wake);
    byShard.put(shard, replica);
    return replica;
  }

  private void tick() {
    boolean wasStalled = ticksInOneSync >= STALL_TICKS;
    long syncs = services.journal().syncs();
    boolean sameSync = services.journal().isSyncing() && syncs == syncsAtLastTick;
    ticksInOneSync = sameSync ? Math.min(ticksInOneSync + 1, STALL_TICKS) : 0;
    syncsAtLastTick = syncs;
    boolean stalled = ticksInOneSync >= STALL_TICKS;
    if (stalled != wasStalled) {
      LOG.warn(stalled ? "the disk has stalled; giving up shards" : "the disk is syncing again");
    }
    long now = services.loop().millis();
    services.patience().late(now - lastTickAt - TICK_MILLIS);
    lastTickAt = now;
    int electionTicks = services.patience().electionMillis() / TICK_MILLIS;
    for (Replica replica : byShard.values()) {
      replica.tick(stalled, electionTicks);
    }
    limitLogMemory();
  }

  private void limitLogMemory() {
    long bytes = 0;
    for (Replica replica : byShard.values()) {
      bytes += replica.logBytes();
    }
    long limit = services.settings().logMemoryBytes();
    if (bytes > limit) {
      // Entries that a snapshot's receiver will need next may overrun the limit, up to a point.
      Collections.max(byShard.values(), Comparator.comparingLong(Replica::logBytes))
          .compact(bytes > 3 * limit);
    }
  }

  private void wake(Replica replica) {
    awake.add(replica);
    if (!turnQueued) {
      turnQueued = true;
      services.loop().execute(this::turn);
    }
  }

  /** Starts the disk and the followers on new entries first, and applies old ones meanwhile. */
  private void turn() {
    List<Replica> batch = List.copyOf(awake);
    awake.clear();
    List<Ready> work = new ArrayList<>(batch.size());
    for (Replica replica : batch) {
      work.add(replica.saveAndSend());
    }
    services.journal().sync(() -> byShard.values().stream().map(Replica::checkpoint).toList());
    for (Ready ready : work) {
      ready.messages().forEach(message -> services.peers().flush(message.to()));
    }
    for (int i = 0; i < batch.size(); i++) {
      batch.get(i).applyAndAnswer(work.get(i));
    }
    turnQueued = !awake.isEmpty();
    if (turnQueued) {
      services.loop().schedule(0, this::turn);
    }
  }
}
