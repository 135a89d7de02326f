package gavel.ledger.replication;

import gavel.consensus.Raft;
import gavel.ledger.peers.Peers;
import gavel.protocol.wire.PeerHeartbeat;
import java.util.Collection;

/**
 * Replicas that have all just started, beside a silent voter, may be a majority that a vouch gave
 * up. So none becomes the owner until a fellow, a survey, the archive or an operator has spoken for
 * it. See journal/bugs/receipt-while-stopping.md.
 */
public final class StartDoubt {
  private final int shard;
  private final String self;
  private final Raft raft;
  private final Peers peers;
  private boolean open = true;

  StartDoubt(int shard, String self, Raft raft, Peers peers) {
    this.shard = shard;
    this.self = self;
    this.raft = raft;
    this.peers = peers;
  }

  public static void describe(Collection<Replica> replicas, PeerHeartbeat.Builder heartbeat) {
    replicas.stream()
        .filter(replica -> replica.startDoubt().open)
        .forEach(replica -> heartbeat.addShardsInDoubt(replica.shard()));
  }

  public boolean isOpen() {
    return open;
  }

  public void end() {
    open = false;
  }

  /** A voter that had gone on without this one would have made it unproven on being heard. */
  void review() {
    if (!open || raft.membership().getVotersCount() == 0) {
      return;
    }
    boolean allHeard = true;
    for (String voter : raft.membership().getVotersList()) {
      PeerHeartbeat heard = peers.lastPeerHeartbeat(voter);
      allHeard &= heard != null || voter.equals(self);
      open &= heard == null || heard.getShardsInDoubtList().contains(shard);
    }
    open &= !allHeard;
  }
}
