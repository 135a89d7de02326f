package gavel.ledger.health;

import gavel.ledger.clocks.Ticker;
import gavel.protocol.wire.PeerHeartbeat;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Judges whether a node's disk is fit to own shards. It counts ticks, so that a pause of this
 * process does not pass for a stalled disk.
 */
public final class DiskHealth {
  private static final Logger LOG = LoggerFactory.getLogger(DiskHealth.class);
  private static final int STALL_TICKS = 1000 / Ticker.TICK_MILLIS;
  private static final int SUSPECT_TICKS = 60_000 / Ticker.TICK_MILLIS;
  private static final int REPORT_TICKS = 500 / Ticker.TICK_MILLIS;

  private static final int BEHIND_TICKS = 2000 / Ticker.TICK_MILLIS;

  /** A sync that has taken this long is judged only by how the peers' disks are now. */
  private static final int HUNG_TICKS = 5000 / Ticker.TICK_MILLIS;

  private record Report(int syncTicks, long expires) {}

  private final SyncRace race = new SyncRace();
  private final Map<String, Report> reports = new HashMap<>();
  private final Map<String, Long> lastBehind = new HashMap<>();
  // The longest that each peer has reported since the sync under way began.
  private final Map<String, Integer> slowestInThisSync = new HashMap<>();
  private int ticksBehind;
  private long now;
  private long suspectUntil;
  private boolean outrun;

  /** Takes the WAL writer's state, and the least {@link #quorumTicks} among this node's shards. */
  public void tick(boolean syncing, long syncs, IntSupplier rival) {
    now++;
    reports.values().removeIf(report -> report.expires() <= now);
    boolean wasStalled = isStalled();
    outrun = race.tick(syncing, syncs, rival);
    if (race.ticksInThisSync() == 0 || hasBeenInOneSyncFor(HUNG_TICKS)) {
      slowestInThisSync.clear();
    } else {
      reports.forEach((peer, it) -> slowestInThisSync.merge(peer, it.syncTicks(), Math::max));
    }
    boolean onRecord = now < suspectUntil;
    if (isStalled() != wasStalled) {
      LOG.warn(wasStalled ? "the disk is syncing again" : "the disk has stalled; giving up shards");
    } else if (outrun && !onRecord) {
      LOG.warn("the disk is far slower than the other replicas'; giving up shards");
    }
    if (isStalled() || outrun || (onRecord && race.ticksInThisSync() >= SyncRace.SLOW_TICKS)) {
      suspectUntil = now + SUSPECT_TICKS;
    }
  }

  /** Call in each tick, with whether the state database is too far behind to take work. */
  public void tickDatabase(boolean behind) {
    ticksBehind = behind ? Math.min(ticksBehind + 1, BEHIND_TICKS) : 0;
    if (ticksBehind == BEHIND_TICKS) {
      suspectUntil = now + SUSPECT_TICKS;
    }
  }

  /**
   * Whether the database has long been behind, while those of a quorum among these peers were not.
   * Replicas compact together, so being behind is not enough.
   */
  public boolean isAloneBehind(int voters, Supplier<List<String>> peers) {
    return ticksBehind == BEHIND_TICKS
        && peers.get().stream().filter(this::keepsUp).count() > voters / 2;
  }

  private boolean keepsUp(String peer) {
    return reports.containsKey(peer) && now - lastBehind.getOrDefault(peer, 0L) >= BEHIND_TICKS;
  }

  /** If not, no shard has a reason to do without this node. */
  public boolean isInTrouble() {
    return isStalled() || outrun || ticksBehind == BEHIND_TICKS;
  }

  /** Whether the sync under way has taken a second. */
  public boolean isStalled() {
    return hasBeenInOneSyncFor(STALL_TICKS);
  }

  public boolean hasBeenInOneSyncFor(long ticks) {
    return race.ticksInThisSync() >= ticks;
  }

  /**
   * Whether the disk has stalled, while a quorum among these peers is heard to sync in under half
   * the time. Without such a quorum the shard has nothing to gain by doing without this node.
   */
  public boolean isAloneStalled(int voters, Supplier<List<String>> peers) {
    return isStalled() && quorumTicks(voters, peers.get()) < race.ticksInThisSync() / 2;
  }

  /**
   * Whether that may be so, if the voters that it cannot hear are well. A leader must assume it,
   * since its heartbeats keep those that it does hear from electing another.
   */
  public boolean mayBeAloneStalled(List<String> voters) {
    int half = race.ticksInThisSync() / 2;
    long slow = voters.stream().filter(voter -> slowestLately(voter) >= half).count();
    return isStalled() && voters.size() - 1 - slow > voters.size() / 2;
  }

  /** When a slow spell ends on all disks, one of them is still in its last slow sync. */
  private int slowestLately(String peer) {
    Report report = reports.get(peer);
    return report == null
        ? 0
        : Math.max(report.syncTicks(), slowestInThisSync.getOrDefault(peer, 0));
  }

  /** Whether a leader should resign in this tick, to a quorum that syncs in this many. */
  public boolean yieldsTo(IntSupplier rival) {
    return outrun && race.isOutrunBy(rival.getAsInt());
  }

  /** Whether it is falling behind, or was unfit and has not gone a minute without a slow sync. */
  public boolean isSuspect() {
    return race.isBehind() || now < suspectUntil;
  }

  public boolean wantsSync() {
    return race.wantsSync();
  }

  /** How long the last sync took, or the age of the one under way if that is more. */
  public int syncMillis() {
    return race.syncTicks() * Ticker.TICK_MILLIS;
  }

  public void describe(PeerHeartbeat.Builder heartbeat) {
    heartbeat.setSuspectDisk(isSuspect()).setSyncMillis(syncMillis());
    heartbeat.setDatabaseBehind(ticksBehind > 0).setNeverSynced(!race.hasSynced());
  }

  public void heard(String peer, PeerHeartbeat heartbeat) {
    if (heartbeat.getDatabaseBehind()) {
      lastBehind.put(peer, now);
    }
    if (heartbeat.hasSyncMillis()) {
      int ticks = heartbeat.getSyncMillis() / Ticker.TICK_MILLIS;
      reports.put(peer, new Report(ticks, now + REPORT_TICKS));
    }
  }

  /** How long the fastest quorum of so many voters takes to sync, if only these peers are in it. */
  public int quorumTicks(int voters, List<String> peers) {
    return peers.stream()
        .map(reports::get)
        .mapToInt(report -> report == null ? SyncRace.NO_RIVAL : report.syncTicks())
        .sorted()
        .skip(voters / 2)
        .findFirst()
        .orElse(SyncRace.NO_RIVAL);
  }
}
