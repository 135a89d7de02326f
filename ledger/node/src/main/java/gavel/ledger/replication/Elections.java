package gavel.ledger.replication;

import gavel.consensus.Raft;
import gavel.ports.Deadlines;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Whether followers should put off applying. An election takes several turns of every voter, and
 * the turns of one that is catching up are long.
 */
final class Elections {

  /** When each began, the newest last. */
  private final SequencedMap<Replica, Long> electing = new LinkedHashMap<>();

  /** Takes the replicas that may have changed since the last call. */
  boolean areUnderWay(List<Replica> changed, long now) {
    for (Replica replica : changed) {
      Raft raft = replica.raft();
      boolean led = raft.leader() != null && raft.hasCommittedInTerm();
      if (raft.proven() && !raft.removed() && !led) {
        electing.putIfAbsent(replica, now);
      } else {
        electing.remove(replica);
      }
    }
    return !electing.isEmpty() && now - electing.lastEntry().getValue() < Deadlines.ELECTING;
  }
}
