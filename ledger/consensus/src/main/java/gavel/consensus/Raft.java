package gavel.consensus;

import com.google.protobuf.ByteString;
import gavel.protocol.raft.Absence;
import gavel.protocol.raft.Entry;
import gavel.protocol.raft.Membership;
import gavel.protocol.raft.Position;
import gavel.protocol.raft.RaftMessage;
import gavel.protocol.raft.RecoveryHints;
import gavel.protocol.raft.Save;
import gavel.protocol.raft.Waiver;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One replica of one replicated log. Not thread-safe. After any call that is not a plain question,
 * {@link #poll} may have work; the package description says what to do with it.
 */
public final class Raft {
  private final RaftState state;
  private final RaftLog log;

  /**
   * Starts a replica, which takes {@code saved} over.
   *
   * @param applied where the host's state stands: from the saved log's base to its last entry
   */
  public Raft(RaftSettings settings, SavedState saved, long applied, RandomGenerator random) {
    state = new RaftState(settings, saved, applied, random);
    log = state.log;
    state.start();
  }

  /** Takes any message but a snapshot's, which goes to {@link #install}. */
  public void step(String from, RaftMessage message) {
    state.step(from, message);
  }

  /**
   * Whether a message comes from a history that differs from what is committed here. That takes a
   * lost quorum of disks. {@link #step} and {@link #install} ignore it, so the host should say so.
   */
  public boolean contradicts(RaftMessage message) {
    return state.contradicts(message);
  }

  /** The term of the newest entry that is known to be committed. */
  public long committedTerm() {
    return log.termAt(log.commit());
  }

  public void tick() {
    state.tick();
  }

  /** Whether a tick needs no poll after it. */
  public boolean isQuiet() {
    return state.roleState().isQuiet() && !log.hasUnapplied();
  }

  /**
   * Names the members that are due a coalesced heartbeat: this replica's {@link #term} and {@link
   * #incarnation}. A host may send them each heartbeat, those of all its groups in one message. A
   * leader sends none of its own to a follower that has nothing to learn, for as long as that
   * follower's coalesced heartbeats come.
   */
  public void coalesceHeartbeats(Consumer<String> to) {
    if (state.proven() && state.output.isHardStateSynced()) {
      state.roleState().coalesceHeartbeats(to);
    }
  }

  /** Takes a coalesced heartbeat. It moves only timeouts, and leaves nothing to poll. */
  public void takeCoalesced(String from, long term, long incarnation) {
    if (term == term()) {
      state.roleState().takeCoalesced(from, incarnation);
    }
  }

  /** Returns the work that has built up. Allocates nothing when there is none. */
  public Ready poll() {
    return poll(Long.MAX_VALUE);
  }

  /** Like {@link #poll()}, but stops handing out entries to apply once they reach this size. */
  public Ready poll(long applyBytes) {
    state.roleState().flush();
    List<Entry> committed = log.takeCommitted(applyBytes);
    List<Long> reads =
        state.roleState() instanceof Leader leader ? leader.takeConfirmedReads() : List.of();
    return state.output.drain(committed, reads);
  }

  /**
   * Takes back the last poll's entries after this one, for a later poll. Call it before anything
   * else. That poll's reads must still wait for all of them.
   */
  public void giveBack(long applied) {
    log.giveBack(applied);
  }

  /** Whether another poll would hand out entries to apply. */
  public boolean hasUnapplied() {
    return log.hasUnapplied();
  }

  /** The size of what has yet to be applied through this index, counted until it is enough. */
  public long unappliedBytes(long through, long enough) {
    return log.unappliedBytes(through, enough);
  }

  /** Whether an entry of the current term is known to be committed. */
  public boolean hasCommittedInTerm() {
    return committedTerm() == term();
  }

  /** Reports that the save with this id, and every earlier one, is synced. */
  public void saved(long saveId) {
    state.output.saved(saveId);
  }

  /** Whether this is a leader that is not handing over. */
  public boolean canPropose() {
    return state.roleState() instanceof Leader leader && !leader.isHandingOver();
  }

  /**
   * Appends a command in the current term. The host bounds how many are uncommitted.
   *
   * @return its index, or 0 unless {@link #canPropose}
   */
  public long propose(ByteString command) {
    return canPropose() ? state.append(Entry.newBuilder().setCommand(command)) : 0;
  }

  /** Appends an entry for the host itself, if {@link #canPropose}. */
  public void note(ByteString note) {
    if (canPropose()) {
      state.append(Entry.newBuilder().setNote(note));
    }
  }

  /**
   * Asks a quorum to confirm this leader; all reads between two polls share one round. The id comes
   * back in {@link Ready#reads}, or never if the term's leadership ends first.
   *
   * @return false if this is not the leader
   */
  public boolean readIndex(long id) {
    if (state.roleState() instanceof Leader leader) {
      leader.read(id);
      return true;
    }
    return false;
  }

  /** Hands over to a voter. Proposals are refused meanwhile, for an election timeout at most. */
  public ChangeStatus transfer(String to) {
    return asLeader(leader -> leader.transfer(to));
  }

  /** Names the voter that should stand first if this leader is lost. Safety does not rest on it. */
  public void nominate(String voter) {
    if (state.roleState() instanceof Leader leader) {
      leader.nominate(voter);
    }
  }

  /** Tells followers whether this leader's host has all in order. Safety does not rest on it. */
  public void setSettled(boolean settled) {
    if (state.roleState() instanceof Leader leader) {
      leader.setSettled(settled);
    }
  }

  /** Whether the leader that this replica is, or is in touch with, has said so. */
  public boolean isSettled() {
    return state.roleState().isSettled();
  }

  /**
   * How far the shard is known to have committed, even beyond this replica's log. It is empty until
   * a leader has said.
   */
  public OptionalLong shardsCommit() {
    if (role() == RaftRole.LEADER) {
      return OptionalLong.of(log.commit());
    }
    return state.announcedCommit < 0
        ? OptionalLong.empty()
        : OptionalLong.of(Math.max(log.commit(), state.announcedCommit));
  }

  public ChangeStatus addLearner(String name) {
    return asLeader(leader -> leader.addLearner(name));
  }

  /** Makes a learner a voter, once it is proven and has caught up. */
  public ChangeStatus promote(String name) {
    return promote(name, "");
  }

  /**
   * The same, in place of a voter that is to be removed next. Until then, whatever is a quorum both
   * before and after the two steps is one, which a plain majority of all of them need not be.
   */
  public ChangeStatus promote(String name, String replaced) {
    return asLeader(leader -> leader.promote(name, replaced));
  }

  /** Removes a voter or a learner. To remove the leader, transfer first. */
  public ChangeStatus remove(String name) {
    return asLeader(leader -> leader.remove(name));
  }

  /**
   * Moves the log one entry toward a confirmed absence, or toward none if it names nobody. Call it
   * until that is already so, and again after any release.
   *
   * @param wanted has no id, and is not confirmed
   * @param mayRenew whether every replica knows of renewals
   */
  public ChangeStatus setAbsence(Absence wanted, boolean mayRenew) {
    return asLeader(leader -> leader.setAbsence(wanted, mayRenew));
  }

  /** Stands for an absence as it was last renewed, which is what a release ends. */
  public static long bindingOf(Absence absence) {
    return absence.getId() + absence.getRenewals();
  }

  /** The absence from which this replica could be released, by a write to its store. */
  public Optional<Absence> releasable() {
    Absence absence = log.membership().getAbsence();
    return Optional.of(absence).filter(_ -> proven() && state.isBound() && absence.hasStore());
  }

  public boolean isReleased() {
    return state.isReleased();
  }

  /** The members that are not logged as absent. */
  public List<String> present() {
    return Absentees.present(log.membership());
  }

  /** The members without which this replica could be proven again, were it to reboot now. */
  public List<String> excused() {
    Absence absence = log.membership().getAbsence();
    return Absentees.isFullyConfirmed(absence)
            && state.isBound()
            && log.membershipIndex() <= log.commit()
        ? absence.getAbsentList()
        : List.of();
  }

  /** The other voters, and this one, which are not excused. */
  public List<String> neededAfterReboot() {
    return log.membership().getVotersList().stream().filter(it -> !excused().contains(it)).toList();
  }

  /** Reports that the store has this replica's release, and no later generation's claim. */
  public void release(Absence absence) {
    state.release(bindingOf(absence));
    if (state.roleState() instanceof Leader leader) {
      leader.recount();
    }
  }

  public Optional<ReleaseQuery> releaseQuery() {
    return state.roleState() instanceof Recovering recovering
        ? recovering.releaseQuery()
        : Optional.empty();
  }

  /**
   * Gives the members that had a release since the last confirmed renewal, when the store was read
   * after the query was made.
   */
  public void answer(ReleaseQuery query, Set<String> released) {
    if (state.roleState() instanceof Recovering recovering) {
      recovering.answer(query, released);
    }
  }

  private ChangeStatus asLeader(Function<Leader, ChangeStatus> request) {
    return state.roleState() instanceof Leader leader
        ? request.apply(leader)
        : ChangeStatus.NOT_LEADER;
  }

  /** Names a new group's voters. Does nothing if this replica has ever known any members. */
  public void found(Collection<String> voters) {
    state.found(Members.ofVoters(voters));
  }

  /**
   * Takes the operator's word that some disks are lost. An unproven replica with no leader then
   * recovers from all the others, in two election timeouts. The word lapses unless it is repeated.
   * A proven one that is bound to a lost member is released, unless the store can do that.
   *
   * @return false if the replica has no use for it
   */
  public boolean vouch(Waiver waiver) {
    if (state.roleState() instanceof Recovering recovering) {
      recovering.vouch(waiver);
      return true;
    }
    Absence absence = log.membership().getAbsence();
    if (boundTo().stream().noneMatch(waiver.getLostList()::contains)
        || (waiver.getFromArchive() && absence.hasStore())) {
      return false;
    }
    state.observeTerm(waiver.getTerm());
    state.release(bindingOf(absence));
    return true;
  }

  /** The members that a proven replica with no leader needs, since the absent do not count. */
  private List<String> boundTo() {
    return proven() && leader() == null && state.isBound()
        ? present().stream().filter(name -> !name.equals(state.self)).toList()
        : List.of();
  }

  /**
   * Takes entries that are known to be committed, from outside the group. They must be consecutive,
   * and begin no later than just after the commit.
   *
   * @return false if it has a leader, or they are of another history
   */
  public boolean learn(List<Entry> committed) {
    return leader() == null && !removed() && state.learn(committed);
  }

  /** Moves on to a later term, as if a member had named it. A leader steps down. */
  public void raiseTerm(long term) {
    state.observeTerm(term);
  }

  /** Replaces what the host has said before. An unproven replica with no leader waits for it. */
  public void orient(RecoveryHints recoveryHints) {
    state.recoveryHints = recoveryHints;
  }

  /** Says whom the directory lists. That undoes or forestalls a removal from before the listing. */
  public void takeListing(Position listed) {
    state.takeListing(listed);
  }

  /** Makes the replica unproven, since another process has spoken under its name. */
  public void distrust() {
    state.distrust();
  }

  /** Whether its term, vote and provenness are on disk. */
  public boolean isHardStateSynced() {
    return state.output.isHardStateSynced();
  }

  /**
   * The members that a survey or a bound replica waits for, other than those vouched to be lost.
   */
  public List<String> awaited() {
    return state.roleState() instanceof Recovering recovering ? recovering.awaited() : boundTo();
  }

  /**
   * Whether it is unproven, and has neither a leader nor a log to adopt. It asks for a snapshot
   * meanwhile, which the host should gather but not {@link #install} until this is over: a copy of
   * one survivor's state must not pass for a second voter's memory of the group.
   */
  public boolean isSurveying() {
    return state.roleState() instanceof Recovering recovering && recovering.isSurveying();
  }

  /** The member whose log it is fetching, after a survey. */
  public Optional<String> donor() {
    return state.roleState() instanceof Recovering recovering
        ? recovering.donor()
        : Optional.empty();
  }

  /** Reports a broken link. If it led to the leader, an election need not wait for the timeout. */
  public void peerLost(String name) {
    state.peerLost(name);
  }

  /** While its disk is stalled a replica does not stand, and a leader resigns. */
  public void setStalled(boolean stalled) {
    state.stalled = stalled;
    if (stalled) {
      resign();
    }
  }

  /** A leader steps down, and tells its followers. */
  public void resign() {
    if (state.roleState() instanceof Leader leader) {
      leader.resign();
    }
  }

  public void setElectionTicks(int ticks) {
    if (ticks != state.settings.electionTicks()) {
      state.settings = state.settings.withElectionTicks(ticks);
    }
  }

  /**
   * Describes the state after every entry handed out so far. Call it at the moment when the view to
   * be streamed is taken, and send it with the last chunk. It is the same for every peer.
   */
  public RaftMessage snapshotMessage() {
    return state.message().setSnapshot(log.positionAt(log.applied())).build();
  }

  /**
   * Offers a snapshot whose data is durable here. If it is accepted, the host switches to that data
   * before applying anything more, and the next save has a {@code reset}. After a crash, the host
   * must come back with the new data if and only if that save survived.
   *
   * @return whether it is accepted; if not, the host discards the data
   */
  public boolean install(String from, RaftMessage snapshot) {
    return state.install(from, snapshot);
  }

  /**
   * Drops entries through an applied index from memory. A peer that needs them gets a snapshot, so
   * keep those after a snapshot that is being streamed.
   */
  public void compact(long index) {
    log.compact(index);
  }

  /**
   * Returns a save that makes all earlier ones needless once the host's state is durable at {@code
   * applied}, which lies from {@link #baseIndex} to {@link #appliedIndex}. Queue it behind the
   * saves polled so far. It has no id, and later saves may repeat parts of it.
   */
  public Save checkpoint(long applied) {
    return log.checkpoint(applied).setHardState(state.hardState()).build();
  }

  /** Not while a command after this entry is {@linkplain SavedState#spill spilled}. */
  public boolean canCheckpoint(long applied) {
    return !log.hasSpilledAfter(applied);
  }

  public RaftRole role() {
    return state.roleState().role();
  }

  public long term() {
    return state.term();
  }

  public long incarnation() {
    return state.settings.incarnation();
  }

  /** The leader that this replica is, or is in touch with. */
  public @Nullable String leader() {
    return state.roleState().leader();
  }

  public boolean proven() {
    return state.proven();
  }

  /**
   * Whether only a tombstone is left. The log is then empty and the applied index 0, so the host
   * empties its state as it would switch to a snapshot. It keeps stepping the replica, which
   * answers with the tombstone and starts afresh if it is added again.
   */
  public boolean removed() {
    return role() == RaftRole.REMOVED;
  }

  /** Whether this is a leader to which the previous one handed over on request. */
  public boolean ledByTransfer() {
    return state.roleState() instanceof Leader leader && leader.cameByTransfer();
  }

  /** An index from {@link #baseIndex} to {@link #lastIndex}, with its term and its members. */
  public Position positionAt(long index) {
    return log.positionAt(index);
  }

  /** The entries in {@code (after, through]}, or as many as fit, but at least one if any. */
  public List<Entry> entries(long after, long through, long maxBytes) {
    return log.slice(after, through, Math.clamp(maxBytes, 0, Integer.MAX_VALUE)).getEntriesList();
  }

  /** The index just before the first entry in memory. */
  public long baseIndex() {
    return log.baseIndex();
  }

  /** The last index handed out for applying, or installed with a snapshot. */
  public long appliedIndex() {
    return log.applied();
  }

  public long commitIndex() {
    return log.commit();
  }

  public long lastIndex() {
    return log.lastIndex();
  }

  public static long heapBytes(Entry entry) {
    return (long) entry.getSerializedSize() + RaftLog.ENTRY_OVERHEAD;
  }

  /** The heap that the entries in memory take. */
  public long logBytes() {
    return log.bytes();
  }

  /** The members in force, which may not be committed yet. Empty if none are known. */
  public Membership membership() {
    return log.membership();
  }

  public Membership committedMembership() {
    return log.membershipAt(log.commit());
  }

  /** The other members by name, or none if this is not the leader. */
  public List<PeerStatus> peers() {
    return state.roleState() instanceof Leader leader ? leader.peerStatus() : List.of();
  }
}
