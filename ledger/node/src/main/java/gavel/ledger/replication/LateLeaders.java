package gavel.ledger.replication;

import gavel.consensus.PeerStatus;
import gavel.consensus.Raft;
import gavel.ledger.peers.Peers;
import gavel.ports.Deadlines;
import gavel.protocol.directory.ReplicaWait.Stage;
import gavel.protocol.wire.PeerHeartbeat;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * A new leader cannot serve until it has applied its whole log, which takes seconds on a node that
 * has just returned. So such a node passes on what it wins, to voters that are further on.
 */
final class LateLeaders {
  /** With less to apply, serving comes sooner than another election would. */
  private static final int TURNS_A_HAND_OVER = 8;

  private record Lead(Raft raft, String voter, long bytes) {}

  private LateLeaders() {}

  static void handOver(List<Replica> replicas, Peers peers, long turnBytes) {
    long enough = TURNS_A_HAND_OVER * turnBytes;
    List<Lead> leads = new ArrayList<>();
    for (Replica replica : replicas) {
      Raft raft = replica.raft();
      if (replica.owner() == null && raft.canPropose()) {
        Optional<PeerStatus> furthest =
            raft.peers().stream()
                .filter(peer -> isFit(peer, peers))
                .max(Comparator.comparingLong(PeerStatus::applied));
        furthest
            .filter(peer -> isOvertaken(replica, peer))
            .ifPresent(peer -> raft.transfer(peer.name()));
        furthest
            .map(peer -> new Lead(raft, peer.name(), raft.unappliedBytes(peer.applied(), enough)))
            .filter(lead -> lead.bytes() > turnBytes)
            .ifPresent(leads::add);
      }
    }
    if (!leads.isEmpty() && leads.stream().mapToLong(Lead::bytes).sum() >= enough) {
      leads.forEach(lead -> lead.raft().transfer(lead.voter()));
    }
  }

  /** Bytes say little of the work on a starved node, so the time that it has taken counts too. */
  private static boolean isOvertaken(Replica leader, PeerStatus peer) {
    return leader.progress().millisIn(Stage.APPLYING) >= Deadlines.ELECTION
        && peer.applied() >= leader.raft().commitIndex();
  }

  private static boolean isFit(PeerStatus peer, Peers peers) {
    PeerHeartbeat heartbeat = peers.lastPeerHeartbeat(peer.name());
    boolean willing = heartbeat != null && !heartbeat.getSuspectDisk() && !heartbeat.getLeaving();
    return willing && peer.voter() && peer.proven() && peer.active();
  }
}
