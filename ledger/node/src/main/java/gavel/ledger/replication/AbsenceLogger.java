package gavel.ledger.replication;

import gavel.consensus.ChangeStatus;
import gavel.consensus.PeerStatus;
import gavel.consensus.Raft;
import gavel.ledger.peers.Silences;
import gavel.ports.Deadlines;
import gavel.protocol.raft.Absence;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whom each shard that this node owns logs as absent. Safety rests on none of this but the
 * check of the format. See journal/logged-absence.md.
 */
public final class AbsenceLogger {
  private static final Logger LOG = LoggerFactory.getLogger(AbsenceLogger.class);

  /** An older node would acknowledge an absence, and not be bound by it. */
  public static final int FORMAT = 6;

  /** An older node would stay released through a renewal. */
  static final int RENEWING_FORMAT = 7;

  private final String self;
  private final Silences silences;
  private final Leave leave;
  private final Function<Replica, Optional<String>> storeOf;

  /**
   * {@code storeOf} gives the id of the shard's store, if this node could write a release to it.
   */
  public AbsenceLogger(
      String self, Silences silences, Leave leave, Function<Replica, Optional<String>> storeOf) {
    this.self = self;
    this.silences = silences;
    this.leave = leave;
    this.storeOf = storeOf;
  }

  public void tick(Replica replica) {
    Raft raft = replica.raft();
    if (holdsUpASurvey(raft)) {
      replica.drive(Raft::resign);
    } else if (replica.owner() != null) {
      raft.setSettled(!canLog(replica) || step(replica));
    }
  }

  static boolean canLog(Replica replica) {
    return replica.state().format() >= FORMAT;
  }

  /**
   * A voter whose disk hangs keeps a leader in office by its heartbeats, yet helps to readmit
   * nobody. Without a leader, a survey would prove the member that waits.
   */
  private boolean holdsUpASurvey(Raft raft) {
    Absence logged = raft.membership().getAbsence();
    if (!logged.getConfirmed()) {
      return false;
    }
    List<PeerStatus> voters = raft.peers().stream().filter(PeerStatus::voter).toList();
    Predicate<PeerStatus> awaitsProof = peer -> peer.active() && !peer.proven();
    long able =
        voters.stream().filter(awaitsProof.negate()).filter(peer -> !isStalled(peer)).count();
    return voters.stream().anyMatch(awaitsProof) && able < (voters.size() + 1) / 2;
  }

  private boolean isStalled(PeerStatus peer) {
    return silences.stalledFor(peer.name()) >= Deadlines.ABSENT;
  }

  /** Moves the log one entry on, and returns whether no absence is left half made or spent. */
  private boolean step(Replica replica) {
    Raft raft = replica.raft();
    ChangeStatus status =
        raft.setAbsence(wanted(replica), replica.state().format() >= RENEWING_FORMAT);
    if (status == ChangeStatus.STARTED) {
      replica.wake();
      Absence logged = raft.membership().getAbsence();
      if ((logged.getConfirmed() && logged.getRenewals() == 0) || logged.getAbsentCount() == 0) {
        LOG.atInfo()
            .addKeyValue("shard", replica.shard())
            .addKeyValue("nodes", logged.getAbsentList())
            .log("logged who is absent");
      }
    }
    Absence last = raft.membership().getAbsence();
    return last.getAbsentCount() == 0
        || (status == ChangeStatus.ALREADY_SO
            && last.equals(raft.committedMembership().getAbsence()));
  }

  private Absence wanted(Replica replica) {
    Absence logged = replica.raft().membership().getAbsence();
    List<PeerStatus> peers = replica.raft().peers();
    Optional<String> leaver = leaver(peers, logged);
    long patience = leaver.isPresent() ? Deadlines.STALE : Deadlines.ABSENT;
    if (peers.stream().noneMatch(peer -> peer.voter() && isGone(peer, logged, patience))) {
      return Absence.getDefaultInstance();
    }
    // A learner that is still copying the shard could not confirm anything.
    List<String> absent =
        peers.stream()
            .filter(peer -> isGone(peer, logged, patience) || !(peer.voter() || peer.proven()))
            .map(PeerStatus::name)
            .toList();
    // A bound replica that cannot reach the store could not go on with one that returns.
    boolean allReachTheStore =
        peers.stream()
            .map(PeerStatus::name)
            .noneMatch(it -> !absent.contains(it) && silences.lastWord(it).getStoreSilent());
    Optional<String> store = storeOf.apply(replica).filter(_ -> allReachTheStore);
    if (store.isPresent()) {
      return Absence.newBuilder().addAllAbsent(absent).setStore(store.get()).build();
    }
    List<String> others = absent.stream().filter(it -> !it.equals(leaver.orElse(""))).toList();
    return leaver.isEmpty() || others.isEmpty()
        ? Absence.getDefaultInstance()
        : Absence.newBuilder().addAllAbsent(others).setLeaver(leaver.get()).build();
  }

  /** One that an earlier owner named stays absent until it is at work. */
  private boolean isGone(PeerStatus peer, Absence logged, long patience) {
    return silences.silentFor(peer.name()) >= patience
        || isStalled(peer)
        || (logged.getAbsentList().contains(peer.name()) && !silences.isAtWork(peer.name()));
  }

  /** Of several, one that is still running comes first, and then the one in the log. */
  private Optional<String> leaver(List<PeerStatus> peers, Absence logged) {
    return Stream.concat(
            Stream.of(self).filter(_ -> leave.isShuttingDown()),
            peers.stream().filter(peer -> isLeaving(peer, logged)).map(PeerStatus::name))
        .max(
            Comparator.<String, Boolean>comparing(it -> it.equals(self) || silences.isHeard(it))
                .thenComparing(logged.getLeaver()::equals));
  }

  /** Just after a quick reboot, a leader may still take the leaver to be proven. */
  private boolean isLeaving(PeerStatus peer, Absence logged) {
    boolean isBack = peer.proven() && silences.heardFor(peer.name()) >= Deadlines.STALE;
    return silences.lastWord(peer.name()).getShuttingDown()
        || (logged.getLeaver().equals(peer.name()) && !isBack);
  }
}
