package gavel.ledger.replication;

import gavel.consensus.Ready;
import gavel.consensus.SavedState;
import gavel.ledger.clocks.Ticker;
import gavel.ledger.disk.Recovered;
import gavel.ledger.health.DiskHealth;
import gavel.ledger.health.SyncRace;
import gavel.ledger.proposing.GroupCommit;
import gavel.protocol.disk.ShardSave;
import gavel.protocol.raft.Entry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * All of a node's replicas. They take their turns together, so that they share syncs and writes.
 */
public final class Replicas {
  private final ReplicaServices services;
  private final IntFunction<Application> applications;
  private final GroupCommit groupCommit;
  private final SortedMap<Integer, Replica> byShard = new TreeMap<>();
  private final Set<Replica> awake = new LinkedHashSet<>();
  private final DiskHealth diskHealth = new DiskHealth();
  private final TurnBudget budget = new TurnBudget();
  private final Elections elections = new Elections();
  private final LogMemory logMemory;
  private boolean turnQueued;

  /** Opens the replicas that were recovered. {@code applications} makes one for a shard. */
  public Replicas(
      ReplicaServices services,
      IntFunction<Application> applications,
      Recovered recovered,
      long logMemoryBytes) {
    this.services = services;
    this.applications = applications;
    groupCommit = services.proposers().groupCommit();
    logMemory = new LogMemory(logMemoryBytes, services.snapshots());
    services.keyspaces().numberFrom(services.loop().wallMillis());
    recovered.shards().forEach(this::open);
  }

  /** Every replica takes part in the first turn, so the first sync records which are unproven. */
  public void start(LongConsumer stalled, Runnable eachTick) {
    byShard.values().forEach(this::wake);
    new Ticker(services.loop(), stalled, ticks -> tick(ticks, eachTick)).start();
    long heartbeatMillis = (long) Replica.HEARTBEAT_TICKS * Ticker.TICK_MILLIS;
    services.loop().every(heartbeatMillis, () -> CoalescedHeartbeats.send(this, services.peers()));
  }

  private @Nullable List<ShardSave> checkpoints() {
    return all().stream().allMatch(it -> it.raft().canCheckpoint(it.state().index()))
        ? all().stream().map(Replica::checkpoint).toList()
        : null;
  }

  public Collection<Replica> all() {
    return Collections.unmodifiableCollection(byShard.values());
  }

  public DiskHealth diskHealth() {
    return diskHealth;
  }

  public @Nullable Replica get(int shard) {
    return byShard.get(shard);
  }

  /** The shard's replica. A node that has none may have lost it, so it starts an unproven one. */
  public Replica getOrCreate(int shard) {
    Replica replica = byShard.get(shard);
    return replica != null
        ? replica
        : open(shard, new Recovered.Shard(SavedState.empty(), services.keyspaces().newId()));
  }

  /** Before {@link #start}: opens a replica that a restore has just saved. */
  public void openRestored(ShardSave save) {
    SavedState state = SavedState.empty();
    state.fold(save.getSave());
    services.keyspaces().numberAfter(save.getKeyspace());
    open(save.getShard(), new Recovered.Shard(state, save.getKeyspace()));
  }

  private Replica open(int shard, Recovered.Shard saved) {
    var replica = new Replica(shard, saved, applications.apply(shard), services, this::wake);
    byShard.put(shard, replica);
    return replica;
  }

  /** The disk is charged one tick at most, since it is not to blame for a late loop. */
  private void tick(int ticks, Runnable eachTick) {
    diskHealth.tick(
        services.walWriter().isSyncing(), services.walWriter().syncs(), this::rivalTicks);
    eachTick.run();
    diskHealth.tickDatabase(services.keyspaces().isBehind());
    services.proposers().inFlightLimit().syncTakes(diskHealth.syncMillis());
    if (diskHealth.wantsSync()) {
      services.walWriter().probe(this::queueTurn);
    }
    int electionTicks = services.electionTimeout().electionMillis() / Ticker.TICK_MILLIS;
    for (int i = 0; i < ticks; i++) {
      byShard.values().forEach(replica -> replica.tick(diskHealth, electionTicks));
    }
    services.snapshots().tick();
    logMemory.trim(byShard.values());
    queueTurn();
  }

  private int rivalTicks() {
    return byShard.values().stream()
        .mapToInt(replica -> replica.candidacy().rivalTicks(diskHealth))
        .min()
        .orElse(SyncRace.NO_RIVAL);
  }

  private void wake(Replica replica) {
    awake.add(replica);
    queueTurn();
  }

  /** Only a turn starts a sync, so one must follow each sync. */
  private void queueTurn() {
    if (!turnQueued) {
      turnQueued = true;
      services.loop().execute(this::turn);
    }
  }

  /** Starts the disk and the followers on new entries first, and applies old ones meanwhile. */
  private void turn() {
    List<Replica> batch = List.copyOf(awake);
    awake.clear();
    LateLeaders.handOver(batch, services.peers(), budget.bytes());
    boolean electing = elections.areUnderWay(batch, services.loop().millis());
    List<Ready> work = new ArrayList<>(batch.size());
    long bytes = 0;
    for (Replica replica : batch) {
      Ready ready = replica.saveAndSend(budget.bytes() - bytes, electing);
      work.add(ready);
      for (Entry entry : ready.committed()) {
        bytes += entry.getCommand().size();
      }
    }
    groupCommit.turnEnded();
    if (!groupCommit.holdsSync(this::queueTurn)) {
      services.walWriter().sync(this::checkpoints);
    }
    for (Ready ready : work) {
      ready.messages().forEach(message -> services.peers().flush(message.to()));
    }
    long start = services.loop().nanos();
    List<Replica> served = new ArrayList<>();
    BooleanSupplier isOver = () -> TurnBudget.isOver(services.loop().nanos() - start);
    for (int i = 0; i < batch.size(); i++) {
      Replica replica = batch.get(i);
      long before = replica.state().index();
      replica.applyAndAnswer(work.get(i), isOver);
      if (replica.state().index() > before) {
        served.add(replica);
      }
    }
    if (bytes >= budget.bytes() || isOver.getAsBoolean()) {
      // Those who had to wait go first next time.
      served.stream().filter(awake::remove).forEach(awake::add);
    }
    budget.measured(bytes, services.loop().nanos() - start);
    turnQueued = !awake.isEmpty();
    if (turnQueued) {
      services.loop().schedule(0, this::turn);
    }
  }
}
