package gavel.ledger.replication;

import gavel.consensus.PeerStatus;
import gavel.consensus.Raft;
import gavel.consensus.RaftRole;
import gavel.ports.Deadlines;
import gavel.ports.Waits;
import gavel.protocol.directory.ReplicaWait;
import gavel.protocol.directory.ReplicaWait.Stage;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.ToIntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's account of what it awaits on the way from its start to doing its whole part, and of
 * when it last got further. Readiness, the status, the log and late leaders all go by it.
 */
public final class Progress {
  private static final Logger LOG = LoggerFactory.getLogger(Progress.class);
  private static final long NEVER = Long.MIN_VALUE / 2;
  private static final long NO_GOAL = -1;

  /** A replica has caught up if it has applied all that was committed this long ago. */
  private static final long CURRENT_MILLIS = Deadlines.FAILOVER;

  /** A longer wait is logged, and again each time that it has doubled. */
  private static final long NOTEWORTHY_MILLIS = Deadlines.ANSWER;

  /** An older leader does not say that it is changing who is absent, but has begun to by then. */
  private static final long OLDER_LEADER_MILLIS = 2 * Deadlines.STALE;

  private final Replica replica;
  private final ToIntFunction<String> formatOf;
  private final Raft raft;
  private long now;
  private boolean isDiskStalled;

  // What was committed at some moment, and the moment of the last such goal that it has applied.
  private long goal = NO_GOAL;
  private long goalAt;
  private long currentAt = NEVER;

  /** When it last had no proof, no leader that had committed, or an absence that was half made. */
  private long unsteadyAt;

  private Stage stage = Stage.ELECTION;
  private long stageSince;
  private long waitingSince;
  private long work;
  private long progressedAt;
  private long logAfter = NOTEWORTHY_MILLIS;

  Progress(Replica replica, Raft raft, long now, ToIntFunction<String> formatOf) {
    this.formatOf = formatOf;
    unsteadyAt = now;
    this.now = now;
    stageSince = now;
    waitingSince = now;
    progressedAt = now;
    this.replica = replica;
    this.raft = raft;
  }

  /** It takes the time, since a starved node misses most of its ticks. */
  void tick(long now, boolean isDiskStalled) {
    this.now = now;
    this.isDiskStalled = isDiskStalled;
    chaseCommit();
    if (!raft.proven()
        || raft.leader() == null
        || !raft.hasCommittedInTerm()
        || isAbsenceHalfMade()) {
      unsteadyAt = now;
    }
    Stage next = stage();
    // A replica whose disk hangs still takes entries.
    long done =
        replica.state().index()
            + replica.receiver().chunksStored()
            + (next == Stage.DISK ? 0 : raft.lastIndex())
            + (next == Stage.QUORUM ? raft.peers().stream().mapToLong(PeerStatus::match).sum() : 0);
    if (next != stage || done != work) {
      progressedAt = now;
    }
    stageSince = next == stage ? stageSince : now;
    stage = next;
    work = done;
    if (stage == Stage.NONE) {
      waitingSince = now;
      logAfter = NOTEWORTHY_MILLIS;
    } else if (now - waitingSince >= logAfter) {
      logAfter = 2 * (now - waitingSince);
      describe().ifPresent(this::log);
    }
  }

  /** Under load there is always something left to apply, so the lag is measured in time. */
  private void chaseCommit() {
    if (raft.leader() == null) {
      goal = NO_GOAL;
      return;
    }
    OptionalLong commit = raft.shardsCommit();
    long applied = replica.state().index();
    if (goal != NO_GOAL && applied >= goal) {
      currentAt = goalAt;
      goal = NO_GOAL;
    }
    // A new leader knows of no commit but its own first.
    if (goal == NO_GOAL && commit.isPresent() && raft.hasCommittedInTerm()) {
      goal = commit.getAsLong();
      goalAt = now;
    }
  }

  private Stage stage() {
    if (raft.removed()) {
      return Stage.NONE;
    }
    if (isDiskStalled) {
      return Stage.DISK;
    }
    if (raft.leader() == null) {
      return raft.proven() ? Stage.ELECTION : raft.donor().isEmpty() ? Stage.SURVEY : Stage.FETCH;
    }
    if (raft.role() == RaftRole.LEADER && replica.owner() == null) {
      Stage last = replica.startDoubt().isOpen() ? Stage.ARCHIVE : Stage.CLOCKS;
      return !raft.hasCommittedInTerm() ? Stage.QUORUM : unapplied() > 0 ? Stage.APPLYING : last;
    }
    if (now - currentAt > CURRENT_MILLIS) {
      if (uncopied() > 0) {
        return Stage.COPYING;
      }
      return unapplied() > 0 ? Stage.APPLYING : Stage.SETTLING;
    }
    if (!raft.proven()) {
      return Stage.READMISSION;
    }
    return raft.isSettled() && !mayHaveASpentAbsence() ? Stage.NONE : Stage.SETTLING;
  }

  private boolean isAbsenceHalfMade() {
    return raft.membership().hasAbsence()
        && !(raft.membership().getAbsence().getConfirmed()
            && raft.membership().equals(raft.committedMembership()));
  }

  private boolean mayHaveASpentAbsence() {
    return raft.membership().hasAbsence()
        && raft.role() != RaftRole.LEADER
        && formatOf.applyAsInt(leader()) < AbsenceLogger.RENEWING_FORMAT
        && (isAbsenceHalfMade() || now - unsteadyAt < OLDER_LEADER_MILLIS);
  }

  private long uncopied() {
    return raft.shardsCommit().orElse(0) - raft.commitIndex();
  }

  private long unapplied() {
    return raft.commitIndex() - replica.state().index();
  }

  /** For how long it has been in this stage, or 0 if it is in another. */
  long millisIn(Stage asked) {
    return stage == asked ? now - stageSince : 0;
  }

  /** Empty if it awaits nothing. */
  public Optional<ReplicaWait> describe() {
    Stage current = stage();
    var wait =
        ReplicaWait.newBuilder()
            .setStage(current)
            .setWaitedMs(now - waitingSince)
            .setStalledMs(current == stage ? now - progressedAt : 0);
    switch (current) {
      case SURVEY, ELECTION -> wait.addAllNodes(raft.awaited());
      case FETCH -> raft.donor().ifPresent(wait::addNodes);
      case QUORUM, ARCHIVE -> wait.addAllNodes(votersBehind());
      case COPYING -> wait.addNodes(leader()).setEntries(uncopied());
      case APPLYING -> wait.setEntries(unapplied());
      case READMISSION, SETTLING -> wait.addNodes(leader());
      case NONE, DISK, CLOCKS, UNRECOGNIZED -> {}
    }
    return Optional.of(wait.build()).filter(_ -> current != Stage.NONE);
  }

  private String leader() {
    return Objects.requireNonNull(raft.leader());
  }

  private List<String> votersBehind() {
    return raft.peers().stream()
        .filter(peer -> peer.voter() && (!peer.proven() || peer.match() < raft.lastIndex()))
        .map(PeerStatus::name)
        .toList();
  }

  private void log(ReplicaWait wait) {
    LOG.atInfo()
        .addKeyValue("shard", replica.shard())
        .addKeyValue("waits", Waits.inWords(wait))
        .addKeyValue("entries", wait.getEntries())
        .addKeyValue("waited_ms", wait.getWaitedMs())
        .addKeyValue("stalled_ms", wait.getStalledMs())
        .log("waiting");
  }
}
