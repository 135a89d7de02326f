package gavel.directory;

import static java.util.stream.Collectors.toSet;

import gavel.protocol.directory.NodeStatus;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.directory.ShardRecord;
import gavel.protocol.raft.RecoveryHints;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Orients replicas that wait to be proven, since an old disk could otherwise start a second history
 * beside the one that other nodes hold.
 */
final class OldDiskCheck {
  private static final Logger LOG = LoggerFactory.getLogger(OldDiskCheck.class);

  private static final int MOST_NAMED = 10;
  private static final String OR_VOUCH =
      ", or if no ledger node was put back on an old disk, run gavel vouch --no-old-disks";

  private final Host host;
  private final Inquiry inquiry;
  private boolean warned;
  private String waiting = "";

  OldDiskCheck(Host host, Inquiry inquiry) {
    this.host = host;
    this.inquiry = inquiry;
  }

  /** Whom it is waiting for and what an operator can do, or "". */
  String waiting() {
    return waiting;
  }

  void tick(NodeStatus status) {
    waiting = "";
    for (ReplicaStatus replica : status.getReplicasList()) {
      boolean hasPast = replica.getVotersCount() > 0 || replica.getFencingToken() > 0;
      if (hasPast && !replica.getProven() && replica.getLeader().isEmpty()) {
        orient(replica);
      }
    }
    // A fellow that is far behind may have told a member that it is none.
    Set<Integer> held =
        status.getReplicasList().stream().map(ReplicaStatus::getShard).collect(toSet());
    for (ShardRecord record : inquiry.ownShards()) {
      if (!held.contains(record.getShard())) {
        host.tellRemoved(record.getShard(), Inquiry.listing(record));
      }
    }
  }

  private void orient(ReplicaStatus replica) {
    RecoveryHints recoveryHints = inquiry.recoveryHints(replica);
    if (host.hasBeenProven(replica.getShard())) {
      recoveryHints =
          recoveryHints.toBuilder().setAsked(true).setConfirmed(true).setMayBeAlone(true).build();
    }
    boolean awaitsStore = host.orient(replica.getShard(), recoveryHints);
    List<String> awaited =
        recoveryHints.getAsked() ? List.of() : inquiry.awaited(replica.getShard());
    int voters = replica.getVotersCount();
    if (voters > 0
        && voters <= Math.max(1, recoveryHints.getMinority())
        && !recoveryHints.getMayBeAlone()) {
      warn(
          "this disk may be older than the cluster's other ledger nodes, so it waits for them; if"
              + " there have never been any, run gavel vouch");
    } else if (!awaited.isEmpty() && waiting.isEmpty()) {
      warn(
          "this disk may be an old copy whose shards have since moved, so it waits to hear from "
              + String.join(", ", awaited.stream().limit(MOST_NAMED).toList())
              + (awaited.size() > MOST_NAMED ? " and others" : "")
              + "; start them"
              + OR_VOUCH);
    } else if (awaitsStore && waiting.isEmpty()) {
      warn(
          "this disk may be an old copy, so it waits to be compared with the archive; mend the archive's store"
              + OR_VOUCH);
    }
  }

  private void warn(String advice) {
    if (!inquiry.isOutOfPatience()) {
      return;
    }
    waiting = advice;
    if (!warned) {
      warned = true;
      LOG.warn(advice);
    }
  }
}
