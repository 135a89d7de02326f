package gavel.ledger.replication;

import gavel.consensus.Raft;
import gavel.ledger.peers.Peers;
import gavel.protocol.wire.CoalescedHeartbeat;
import gavel.protocol.wire.Message;
import java.util.LinkedHashMap;
import java.util.Map;

/** Carries the heartbeats of all a node's replicas in one message to each peer. */
public final class CoalescedHeartbeats {
  /** The first format whose nodes take coalesced heartbeats. */
  private static final int FORMAT = 4;

  private CoalescedHeartbeats() {}

  static void send(Replicas replicas, Peers peers) {
    Map<String, CoalescedHeartbeat.Builder> heartbeats = new LinkedHashMap<>();
    for (Replica replica : replicas.all()) {
      Raft raft = replica.raft();
      raft.coalesceHeartbeats(
          peer ->
              heartbeats
                  .computeIfAbsent(peer, _ -> CoalescedHeartbeat.newBuilder())
                  .addShards(replica.shard())
                  .addTerms(raft.term())
                  .addIncarnations(raft.incarnation()));
    }
    heartbeats.forEach(
        (peer, heartbeat) -> {
          if (peers.format(peer) >= FORMAT) {
            peers.send(peer, Message.newBuilder().setCoalescedHeartbeat(heartbeat).build());
          }
        });
  }

  public static void received(Replicas replicas, String peer, CoalescedHeartbeat heartbeat) {
    int count =
        Math.min(
            heartbeat.getShardsCount(),
            Math.min(heartbeat.getTermsCount(), heartbeat.getIncarnationsCount()));
    for (int i = 0; i < count; i++) {
      Replica replica = replicas.get(heartbeat.getShards(i));
      if (replica != null) {
        replica.raft().takeCoalesced(peer, heartbeat.getTerms(i), heartbeat.getIncarnations(i));
      }
    }
  }
}
