package gavel.ledger.replication;

import gavel.consensus.Raft;
import gavel.ledger.disk.DamagedDiskException;
import gavel.protocol.Epoch;
import gavel.protocol.raft.RaftMessage;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Judges the logs that contradict what a replica has committed. */
final class OtherHistories {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

  private final int shard;
  private final Raft raft;
  private final Set<String> strays = new HashSet<>();

  OtherHistories(int shard, Raft raft) {
    this.shard = shard;
    this.raft = raft;
  }

  /**
   * Only a vouch or a restore gives up commits, and either starts an epoch. So a history of a later
   * epoch is the cluster's, and this disk is one that was given up. Any other is a stray.
   */
  boolean include(String from, RaftMessage message) {
    if (!raft.contradicts(message)) {
      return false;
    }
    long term =
        switch (message.getBodyCase()) {
          case SNAPSHOT -> message.getSnapshot().getTerm();
          case REMOVAL -> message.getRemoval().getTerm();
          default -> message.getTerm();
        };
    if (Epoch.of(term) > Epoch.of(raft.committedTerm())) {
      throw new DamagedDiskException(
          "shard %d went on without commits that this disk holds, as %s shows"
              .formatted(shard, from));
    }
    if (strays.add(from)) {
      LOG.atError()
          .addKeyValue("shard", shard)
          .addKeyValue("node", from)
          .log("ignoring a node whose log contradicts what is committed here");
    }
    return true;
  }
}
