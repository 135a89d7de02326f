package gavel.ledger.replication;

import gavel.consensus.PeerStatus;
import gavel.consensus.Raft;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** Keeps a node's logs within their share of the heap, by dropping what is least needed first. */
final class LogMemory {
  /** Entries that a peer is catching up on may overrun the limit this many times. */
  private static final int OVERRUN = 3;

  /** Entries that have yet to be applied may take this many times the limit. */
  private static final int UNAPPLIED = 2;

  /** A log is cut by this fraction at a time, so the newest entries go last. */
  private static final int STEPS = 8;

  private record Spare(Raft raft, long entries, long bytes) {}

  private final long limit;
  private final SnapshotSender snapshots;
  private boolean crammed;

  LogMemory(long limit, SnapshotSender snapshots) {
    this.limit = limit;
    this.snapshots = snapshots;
  }

  void trim(Collection<Replica> replicas) {
    if (!crammed && bytes(replicas) <= limit) {
      return;
    }
    // Every log keeps a short tail, since any replica may be the next to lead.
    long tail = limit / (STEPS * Math.max(1L, replicas.size()));
    if (!trim(replicas, limit, tail, replica -> unneeded(replica, _ -> true))) {
      trim(replicas, limit, tail, replica -> unneeded(replica, PeerStatus::active));
    }
    trim(replicas, OVERRUN * limit, 0, replica -> replica.state().index());
    crammed = bytes(replicas) > UNAPPLIED * limit && unapplied(replicas) > UNAPPLIED * limit;
    replicas.forEach(replica -> replica.setCrammed(crammed));
  }

  /** Cuts the logs with most to spare, and returns whether any was cut or none had to be. */
  private static boolean trim(
      Collection<Replica> replicas, long goal, long tail, ToLongFunction<Replica> through) {
    long excess = bytes(replicas) - goal;
    if (excess <= 0) {
      return true;
    }
    List<Spare> spares =
        replicas.stream()
            .map(replica -> spare(replica.raft(), through.applyAsLong(replica)))
            .filter(spare -> spare.entries() > 0 && spare.bytes() > tail)
            .sorted(Comparator.comparingLong(Spare::bytes).reversed())
            .toList();
    for (Spare spare : spares) {
      Raft raft = spare.raft();
      long before = raft.logBytes();
      raft.compact(raft.baseIndex() + Math.ceilDiv(spare.entries(), STEPS));
      excess -= before - raft.logBytes();
      if (excess <= 0) {
        break;
      }
    }
    return !spares.isEmpty();
  }

  private static Spare spare(Raft raft, long through) {
    long entries = through - raft.baseIndex();
    long all = Math.max(1, raft.lastIndex() - raft.baseIndex());
    return new Spare(raft, entries, raft.logBytes() / all * entries);
  }

  /** The last entry that neither these peers nor a snapshot's receiver will ask for. */
  private long unneeded(Replica replica, Predicate<PeerStatus> counts) {
    Raft raft = replica.raft();
    long through = Math.min(replica.state().index(), snapshots.oldestIndex(replica.shard()));
    for (PeerStatus peer : raft.peers()) {
      if (counts.test(peer) && peer.match() >= raft.baseIndex()) {
        through = Math.min(through, peer.match());
      }
    }
    return through;
  }

  private static long bytes(Collection<Replica> replicas) {
    return replicas.stream().mapToLong(Replica::logBytes).sum();
  }

  private long unapplied(Collection<Replica> replicas) {
    return replicas.stream()
        .map(Replica::raft)
        .mapToLong(raft -> raft.unappliedBytes(raft.lastIndex(), UNAPPLIED * limit + 1))
        .sum();
  }
}
