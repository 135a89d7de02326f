package gavel.ledger.replication;

import gavel.consensus.Raft;
import gavel.consensus.RaftRole;
import gavel.ledger.clocks.Ticker;
import gavel.ledger.health.CpuContention;
import gavel.ledger.health.DiskHealth;
import gavel.ports.Distance;
import java.util.ArrayList;
import java.util.List;

/** Tells a replica's core how long to wait for a leader, and whether its disk is fit to lead. */
final class Candidacy {
  /** A faster quorum that has elected nobody in this time may hold a node that cannot vote. */
  private static final int DEFER_TICKS = 5000 / Ticker.TICK_MILLIS;

  private final Raft raft;
  private final ReplicaServices services;
  private long leaderlessTicks;

  /** How far into a sync this leader takes the voters that it cannot hear to be faster. */
  private long guessAfterTicks;

  Candidacy(Raft raft, ReplicaServices services) {
    this.raft = raft;
    this.services = services;
  }

  void tick(DiskHealth disk, int electionTicks, Distance quorum) {
    CpuContention contention = services.contention();
    int grace =
        contention.isAnyAsked()
            ? contention.graceFor(raft.leader(), raft.membership().getVotersList())
            : 0;
    int withGrace = (services.electionMillis() + grace) / Ticker.TICK_MILLIS;
    // A leader waits for answers, which a packet that is lost either way holds up.
    long distance = raft.role() == RaftRole.LEADER ? 2 * quorum.silence() : quorum.millis();
    raft.setElectionTicks(Math.max(electionTicks, withGrace) + (int) distance / Ticker.TICK_MILLIS);
    leaderlessTicks = raft.leader() == null ? leaderlessTicks + 1 : 0;
    if (raft.role() != RaftRole.LEADER) {
      // That a slow disk won shows that they may be gone, so only a far slower sync is news.
      guessAfterTicks =
          disk.isSuspect() ? Math.max(DEFER_TICKS, 2 * disk.syncMillis() / Ticker.TICK_MILLIS) : 0;
    }
    raft.setStalled(disk.isInTrouble() && shouldGiveWay(disk));
  }

  private boolean shouldGiveWay(DiskHealth disk) {
    List<String> voters = raft.membership().getVotersList();
    boolean mayGuess = disk.hasBeenInOneSyncFor(guessAfterTicks);
    return (disk.isAloneStalled(voters.size(), this::votersNotKnownUnproven)
            && leaderlessTicks < DEFER_TICKS)
        || disk.isAloneBehind(voters.size(), this::countingVoters)
        || (raft.role() == RaftRole.LEADER
            && ((mayGuess && disk.mayBeAloneStalled(voters))
                || disk.yieldsTo(() -> rivalTicks(disk))));
  }

  /** How long a quorum takes to sync without this node. */
  int rivalTicks(DiskHealth disk) {
    return disk.quorumTicks(raft.membership().getVotersCount(), countingVoters());
  }

  /** Only a leader knows of any that do not count. */
  private List<String> countingVoters() {
    List<String> counting = new ArrayList<>(raft.membership().getVotersList());
    raft.peers().stream()
        .filter(peer -> !peer.proven() || !peer.active())
        .forEach(peer -> counting.remove(peer.name()));
    return counting;
  }

  /** A leader that left a shard to an unproven voter would leave it to nobody. */
  private List<String> votersNotKnownUnproven() {
    List<String> voters = new ArrayList<>(raft.membership().getVotersList());
    raft.peers().stream()
        .filter(peer -> peer.active() && !peer.proven())
        .forEach(peer -> voters.remove(peer.name()));
    return voters;
  }
}
