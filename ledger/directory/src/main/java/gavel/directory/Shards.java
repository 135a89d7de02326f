package gavel.directory;

import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.directory.ShardRecord;
import java.util.Collection;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** Questions about a shard that several parts ask. */
public final class Shards {
  /** The shard that holds the directory. */
  public static final int DIRECTORY = 0;

  /** A follower of a busy shard is always a few entries behind; this many still count as none. */
  private static final long IN_FLIGHT = 32;

  private Shards() {}

  /** How many sales a shard has been given, apart from houses' profiles. */
  public static int salesIn(ShardRecord shard) {
    return shard.getSales() - shard.getProfilePlaces();
  }

  /** Every node that holds, or is about to hold, a replica. */
  public static SortedSet<String> holders(ShardRecord shard) {
    SortedSet<String> names = new TreeSet<>();
    if (shard.getState() != ShardRecord.State.ABANDONED) {
      names.addAll(shard.getWantedList());
      names.addAll(shard.getVotersList());
      names.addAll(shard.getLearnersList());
    }
    return names;
  }

  /** Whether its members are not yet the wanted ones. */
  public static boolean moving(ShardRecord shard) {
    return shard.getState() == ShardRecord.State.FORMED
        && (shard.getLearnersCount() > 0 || !shard.getVotersList().equals(shard.getWantedList()));
  }

  /** Whether a shard's owner is this member, or sees it answering, proven and up to date. */
  static boolean current(ReplicaStatus owner, String member) {
    return owner.getLeader().equals(member)
        || owner.getPeersList().stream()
            .anyMatch(
                peer ->
                    peer.getName().equals(member)
                        && peer.getActive()
                        && peer.getProven()
                        && peer.getLag() <= IN_FLIGHT);
  }

  static List<String> sorted(Collection<String> names) {
    return names.stream().sorted().toList();
  }
}
