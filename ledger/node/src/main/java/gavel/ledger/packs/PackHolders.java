package gavel.ledger.packs;

import gavel.consensus.PeerStatus;
import gavel.ledger.peers.Peers;
import gavel.ledger.replication.Replica;
import gavel.protocol.wire.PeerHeartbeat;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Which members of a shard hold all of its packs, and what their owner may therefore do. */
public final class PackHolders {
  /** A member that has all up to some pack makes the next few itself, as it applies the log. */
  private static final long SLACK = 64;

  private PackHolders() {}

  public static void describe(Collection<Replica> replicas, PeerHeartbeat.Builder heartbeat) {
    for (Replica replica : replicas) {
      long last = replica.state().machine().lastPack();
      if (last > 0 && !replica.state().lacksPacks()) {
        heartbeat.putPacksThrough(replica.shard(), last);
      }
    }
  }

  /** The other members that do, and that answer this leader. */
  public static List<String> of(Replica leader, Peers peers) {
    long least = Math.max(1, leader.state().machine().lastPack() - SLACK);
    return leader.raft().peers().stream()
        .filter(peer -> peer.active() && through(leader, peer.name(), peers) >= least)
        .map(PeerStatus::name)
        .toList();
  }

  static long through(Replica replica, String node, Peers peers) {
    PeerHeartbeat heard = peers.lastPeerHeartbeat(node);
    return heard == null ? 0 : heard.getPacksThroughOrDefault(replica.shard(), 0);
  }

  /**
   * Whether every member is making the packs too. One that missed them would drop the sales' rows
   * for a snapshot, and have no copy until it had fetched the packs.
   */
  public static boolean allKeepUp(Replica leader, Peers peers) {
    List<PeerStatus> others = leader.raft().peers();
    return !leader.state().lacksPacks()
        && (leader.state().machine().lastPack() < SLACK
            ? others.stream().allMatch(PeerStatus::active)
            : of(leader, peers).size() == others.size());
  }

  /**
   * Whether a voter may leave, and so delete its packs. Most of the rest must hold them all. If the
   * leaver does, so must each that answers.
   *
   * @param joiner the learner that takes its place, or ""
   */
  public static boolean allowLeaving(
      Replica leader, String self, String leaver, String joiner, Peers peers) {
    List<String> rest = new ArrayList<>(leader.raft().membership().getVotersList());
    if (leader.state().machine().lastPack() == 0 || !rest.remove(leaver)) {
      return true;
    }
    Set<String> holders = new HashSet<>(of(leader, peers));
    if (!leader.state().lacksPacks()) {
      holders.add(self);
    }
    if (!joiner.isEmpty()) {
      rest.add(joiner);
    }
    List<String> lacking = rest.stream().filter(it -> !holders.contains(it)).toList();
    List<String> silent =
        leader.raft().peers().stream().filter(it -> !it.active()).map(PeerStatus::name).toList();
    return 2 * lacking.size() < rest.size()
        && (!holders.contains(leaver) || silent.containsAll(lacking));
  }
}
