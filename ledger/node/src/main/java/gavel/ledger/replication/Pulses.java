package gavel.ledger.replication;

import gavel.consensus.Raft;
import gavel.ledger.peers.Peers;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Pulse;
import java.util.LinkedHashMap;
import java.util.Map;

/** Carries the pulses of all a node's replicas in one message to each peer. */
public final class Pulses {
  /** The first format whose nodes take pulses. */
  private static final int FORMAT = 4;

  private Pulses() {}

  static void send(Replicas replicas, Peers peers) {
    Map<String, Pulse.Builder> pulses = new LinkedHashMap<>();
    for (Replica replica : replicas.all()) {
      Raft raft = replica.raft();
      raft.pulse(
          peer ->
              pulses
                  .computeIfAbsent(peer, _ -> Pulse.newBuilder())
                  .addShards(replica.shard())
                  .addTerms(raft.term())
                  .addIncarnations(raft.incarnation()));
    }
    pulses.forEach(
        (peer, pulse) -> {
          if (peers.format(peer) >= FORMAT) {
            peers.send(peer, Message.newBuilder().setPulse(pulse).build());
          }
        });
  }

  public static void received(Replicas replicas, String peer, Pulse pulse) {
    int count =
        Math.min(
            pulse.getShardsCount(), Math.min(pulse.getTermsCount(), pulse.getIncarnationsCount()));
    for (int i = 0; i < count; i++) {
      Replica replica = replicas.get(pulse.getShards(i));
      if (replica != null) {
        replica.raft().pulsed(peer, pulse.getTerms(i), pulse.getIncarnations(i));
      }
    }
  }
}
