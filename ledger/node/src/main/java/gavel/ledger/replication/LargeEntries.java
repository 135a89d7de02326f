package gavel.ledger.replication;

import gavel.ledger.clocks.Ticker;
import gavel.ledger.peers.Peers;
import gavel.protocol.raft.RaftMessage;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Replication;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * A large entry, such as a whole catalogue in the log of version 0.1.0, can hold up a link or the
 * loop for longer than an election timeout. A node that is about to log or apply one tells every
 * group that it is in to expect the silence.
 */
public final class LargeEntries {
  /** More than a full batch of bids. */
  private static final int LARGE_BYTES = 160 << 10;

  private static final int BUSY_MILLIS = 1500;
  private static final int BYTES_A_FURTHER_MILLI = 20_000;

  private final String name;
  private final Replicas replicas;
  private final Peers peers;

  public LargeEntries(String name, Replicas replicas, Peers peers) {
    this.name = name;
    this.replicas = replicas;
    this.peers = peers;
  }

  /** Call before logging a command or applying an entry of this size. */
  public void expect(int bytes) {
    if (bytes >= LARGE_BYTES) {
      announce(BUSY_MILLIS + bytes / BYTES_A_FURTHER_MILLI);
    }
  }

  private void announce(int millis) {
    var busy = RaftMessage.newBuilder().setBusyTicks(millis / Ticker.TICK_MILLIS).build();
    Set<String> told = new LinkedHashSet<>();
    for (Replica replica : replicas.all()) {
      replica.drive(raft -> raft.step(name, busy));
      var notice = Replication.newBuilder().setShard(replica.shard()).setRaft(busy);
      for (String voter : replica.raft().membership().getVotersList()) {
        if (!voter.equals(name)) {
          peers.send(voter, Message.newBuilder().setReplication(notice).build());
          told.add(voter);
        }
      }
    }
    told.forEach(peers::flush);
  }
}
