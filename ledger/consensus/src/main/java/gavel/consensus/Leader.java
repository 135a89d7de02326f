package gavel.consensus;

import gavel.protocol.raft.Absence;
import gavel.protocol.raft.Entry;
import gavel.protocol.raft.Membership;
import gavel.protocol.raft.Position;
import gavel.protocol.raft.RaftMessage;
import gavel.protocol.raft.Signal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Commits entries, confirms reads and changes the members, for one term. It is always a voter. */
final class Leader implements RoleState {
  private record Read(long id, long round, long index) {}

  private final RaftState state;
  private final RaftLog log;
  private final boolean byTransfer;
  private final long electedAt;
  private final long firstIndex;
  private final Map<String, Peer> peers = new TreeMap<>();
  private final Deque<Read> reads = new ArrayDeque<>();
  private long round;
  // The round that a read or other news needs. Heartbeats go on until a peer has answered it.
  private long neededRound = 1;
  private long nextHeartbeat;
  private boolean progressed;
  private long countedSynced;
  // The commit index at the last heartbeat: a peer that holds this much is keeping up.
  private long recentCommit;
  private @Nullable Peer transferTarget;
  private long transferDeadline;
  private long nextTakeOver;
  private @Nullable String leaving;
  private String nominee = "";
  private boolean settled;

  /** Takes the last indexes of the voters' logs that are known to be a part of its own. */
  Leader(RaftState state, boolean byTransfer, Map<String, Long> logEnds) {
    this.state = state;
    this.byTransfer = byTransfer;
    log = state.log;
    electedAt = state.now();
    firstIndex = log.lastIndex() + 1;
    logEnds.forEach((voter, end) -> peers.put(voter, new Peer(state, voter, end + 1)));
  }

  @Override
  public RaftRole role() {
    return RaftRole.LEADER;
  }

  @Override
  public void enter() {
    Entry.Builder first = Entry.newBuilder();
    if (firstIndex == 1) {
      // So that a replica which copies the log from the start learns the founders too.
      first.setMembership(log.membership());
    }
    state.append(first);
    trackMembers();
  }

  @Override
  public String leader() {
    return state.self;
  }

  @Override
  public boolean objectsTo(String preCandidate) {
    return true;
  }

  @Override
  public void termRaised() {
    state.follow();
  }

  boolean cameByTransfer() {
    return byTransfer;
  }

  boolean isHandingOver() {
    return transferTarget != null;
  }

  List<PeerStatus> peerStatus() {
    return peers.values().stream().map(Peer::status).toList();
  }

  @Override
  public void tick() {
    if (state.now() - electedAt >= state.settings.electionTicks()
        && state.excusedTicks() == 0
        && !hasLiveQuorum(log.membership())) {
      resign();
    } else if (state.now() >= transferDeadline) {
      transferTarget = null;
    }
  }

  /** Says so, because followers that still hear this leader would otherwise wait out a timeout. */
  void resign() {
    for (String peer : peers.keySet()) {
      state.send(peer, state.message().setResign(Signal.getDefaultInstance()));
    }
    state.follow();
  }

  @Override
  public void receive(String from, RaftMessage message) {
    Peer peer = peers.get(from);
    if (peer != null
        && message.getTerm() == state.term()
        && (message.hasAppendReply() || message.hasHeartbeatReply())) {
      peer.receive(message);
      progressed = true;
      if (!isHandingOver()) {
        peer.readmitIfUnproven();
      }
    }
  }

  @Override
  public void coalesceHeartbeats(Consumer<String> to) {
    peers.keySet().forEach(to);
  }

  @Override
  public void takeCoalesced(String from, long incarnation) {
    Peer peer = peers.get(from);
    if (peer != null) {
      peer.takeCoalesced(incarnation);
    }
  }

  /** If that follower saw the link break too, only a heartbeat will win it back. */
  @Override
  public void peerLost(String name) {
    Peer peer = peers.get(name);
    if (peer != null) {
      peer.forgetCoalesced();
    }
  }

  @Override
  public void flush() {
    if (progressed || countedSynced != log.synced()) {
      advanceCommit();
    }
    for (Peer peer : peers.values()) {
      peer.sendEntries(peer.isCatchingUp() && !hasCurrentQuorum());
    }
    if (state.now() >= nextHeartbeat || (!reads.isEmpty() && reads.getLast().round() > round)) {
      sendHeartbeats();
    }
    if (transferTarget != null
        && Math.min(transferTarget.match(), log.commit()) == log.lastIndex()
        && state.now() >= nextTakeOver) {
      nextTakeOver = state.now() + state.settings.heartbeatTicks();
      state.send(transferTarget.name, state.message().setTakeOver(Signal.getDefaultInstance()));
    }
  }

  private void advanceCommit() {
    progressed = false;
    countedSynced = log.synced();
    long index = reachedByQuorum(log.synced(), Peer::provenMatch);
    if (log.membership().hasAbsence()) {
      // A survey that skips the absent finds a released leader's commits only on its own disk.
      index = Math.min(index, log.synced());
    }
    // Counting replicas commits only entries of this term; earlier ones follow from those.
    if (index >= firstIndex) {
      log.commitThrough(index);
    }
    if (leaving != null && log.membershipIndex() <= log.commit()) {
      state.reportRemoval(leaving);
      leaving = null;
    }
  }

  private void sendHeartbeats() {
    round++;
    if (state.now() >= nextHeartbeat) {
      nextHeartbeat = state.now() + state.settings.heartbeatTicks();
      recentCommit = log.commit();
    }
    for (Peer peer : peers.values()) {
      if (!peer.isQuiet(neededRound)) {
        peer.sendHeartbeat(round, nominee, settled);
      }
    }
  }

  void read(long id) {
    neededRound = round + 1;
    reads.addLast(new Read(id, round + 1, Math.max(log.commit(), firstIndex)));
  }

  List<Long> takeConfirmedReads() {
    if (reads.isEmpty()) {
      return List.of();
    }
    long confirmed = reachedByQuorum(round, Peer::provenRound);
    List<Long> ids = new ArrayList<>();
    while (!reads.isEmpty()
        && reads.getFirst().round() <= confirmed
        && reads.getFirst().index() <= log.applied()) {
      ids.add(reads.removeFirst().id());
    }
    return ids;
  }

  void nominate(String voter) {
    if (!voter.equals(nominee)) {
      nominee = voter;
      neededRound = round + 1;
    }
  }

  @Override
  public boolean isSettled() {
    return settled;
  }

  void setSettled(boolean now) {
    if (now != settled) {
      settled = now;
      neededRound = round + 1;
    }
  }

  ChangeStatus transfer(String to) {
    if (to.equals(state.self) || (transferTarget != null && transferTarget.name.equals(to))) {
      return ChangeStatus.ALREADY_SO;
    }
    if (!Members.isVoter(log.membership(), to)) {
      return ChangeStatus.INVALID;
    }
    if (isBusy()) {
      return ChangeStatus.BUSY;
    }
    if (!isKeepingUp(peer(to))) {
      return ChangeStatus.NOT_READY;
    }
    transferTarget = peer(to);
    transferDeadline = state.now() + state.settings.electionTicks();
    return ChangeStatus.STARTED;
  }

  ChangeStatus addLearner(String name) {
    if (name.isEmpty()) {
      return ChangeStatus.INVALID;
    }
    if (Members.includes(log.membership(), name)) {
      return ChangeStatus.ALREADY_SO;
    }
    return change(Members.withLearner(log.membership(), name));
  }

  ChangeStatus promote(String name, String replaced) {
    if (Members.isVoter(log.membership(), name)) {
      return ChangeStatus.ALREADY_SO;
    }
    if (!Members.includes(log.membership(), name)) {
      return ChangeStatus.INVALID;
    }
    if (!isBusy() && !isKeepingUp(peer(name))) {
      return ChangeStatus.NOT_READY;
    }
    Membership.Builder next = Members.withVoter(log.membership(), name).toBuilder();
    if (Members.isVoter(log.membership(), replaced)) {
      next.setJoining(name).setLeaving(replaced);
    }
    return change(next.build());
  }

  ChangeStatus remove(String name) {
    if (name.equals(state.self)) {
      return ChangeStatus.INVALID;
    }
    if (!Members.includes(log.membership(), name)) {
      return ChangeStatus.ALREADY_SO;
    }
    ChangeStatus result = change(Members.without(log.membership(), name));
    if (result == ChangeStatus.STARTED) {
      leaving = name;
    }
    return result;
  }

  /**
   * Takes one step: renews or withdraws what is confirmed, names the absent or nobody, or confirms.
   */
  ChangeStatus setAbsence(Absence wanted, boolean mayRenew) {
    Membership members = log.membership();
    if (wanted.getAbsentList().contains(state.self)
        || (wanted.getAbsentCount() > 0) != (wanted.hasStore() || wanted.hasLeaver())) {
      return ChangeStatus.INVALID;
    }
    Absence logged = members.getAbsence();
    if (!Absentees.areAlike(logged, wanted) || isSpent(logged)) {
      Membership next =
          Absentees.with(members, toName(logged, wanted), state.random.nextLong() | 1);
      if (!hasLiveQuorum(next, voter -> !Absentees.isAbsent(next, voter))) {
        return ChangeStatus.NOT_READY;
      }
      if (mayRenew
          && logged.getConfirmed()
          && logged.hasStore()
          && Absentees.areAlike(logged, wanted)) {
        return renew();
      }
      return change(logged.getConfirmed() ? members : next);
    }
    if (!members.hasAbsence() || Absentees.isFullyConfirmed(logged)) {
      return ChangeStatus.ALREADY_SO;
    }
    if (isBusy()) {
      return ChangeStatus.BUSY;
    }
    if (!Absentees.present(members).stream().allMatch(this::hasSyncedMembership)) {
      return ChangeStatus.NOT_READY;
    }
    state.append(Entry.newBuilder().setMembership(Absentees.confirmed(members, true)));
    return ChangeStatus.STARTED;
  }

  /** With a withdrawal and a new absence, a reboot in between would need the absent. */
  private ChangeStatus renew() {
    if (isBusy()) {
      return ChangeStatus.BUSY;
    }
    state.append(Entry.newBuilder().setMembership(Absentees.renewed(log.membership())));
    return ChangeStatus.STARTED;
  }

  /** A leave is confirmed only once, since a new member would lack the note that it was used. */
  private boolean isSpent(Absence logged) {
    return isAnyoneReleased()
        || (logged.hasLeaver()
            && !logged.getConfirmed()
            && logged.getNamed().getIndex() != log.membershipIndex());
  }

  /** A leave that is spent ends, so that a leaver which is back is not bound again. */
  private Absence toName(Absence logged, Absence wanted) {
    if (!wanted.hasLeaver()) {
      return wanted;
    }
    var here = Position.newBuilder().setIndex(log.lastIndex() + 1).setTerm(state.term());
    return Absentees.areAlike(logged, wanted)
        ? Absence.getDefaultInstance()
        : wanted.toBuilder().setNamed(here).build();
  }

  private boolean isAnyoneReleased() {
    Membership members = log.membership();
    return state.isReleased()
        || (members.hasAbsence()
            && peers.values().stream()
                .anyMatch(it -> it.hasReleased(Raft.bindingOf(members.getAbsence()))));
  }

  private boolean hasSyncedMembership(String name) {
    long synced = name.equals(state.self) ? log.synced() : peer(name).provenMatch();
    return synced >= log.membershipIndex();
  }

  /** What the absent have acknowledged may count now. */
  void recount() {
    progressed = true;
  }

  /** Every change withdraws the confirmation of an absence. */
  private ChangeStatus change(Membership next) {
    if (isBusy()) {
      return ChangeStatus.BUSY;
    }
    if (Members.isJoint(log.membership()) && !Members.mayFollowJoint(log.membership(), next)) {
      // Their quorums might not meet, so a plain majority of all the voters comes in between.
      ChangeStatus first = change(Members.plain(log.membership()));
      return first == ChangeStatus.STARTED ? ChangeStatus.BUSY : first;
    }
    if (!hasLiveQuorum(next)) {
      return ChangeStatus.NOT_READY;
    }
    state.append(Entry.newBuilder().setMembership(Absentees.confirmed(next, false)));
    recount();
    trackMembers();
    return ChangeStatus.STARTED;
  }

  /** Single steps are safe only one at a time, and after a commit in this term. */
  private boolean isBusy() {
    return isHandingOver() || log.commit() < Math.max(firstIndex, log.membershipIndex());
  }

  private boolean isKeepingUp(Peer peer) {
    return peer.isLive() && peer.match() >= Math.max(recentCommit, log.membershipIndex());
  }

  private void trackMembers() {
    List<String> members = Members.all(log.membership());
    peers.keySet().retainAll(members);
    for (String name : members) {
      if (!name.equals(state.self)) {
        peers.computeIfAbsent(name, _ -> new Peer(state, name, log.lastIndex()));
      }
    }
  }

  private boolean hasCurrentQuorum() {
    return hasLiveQuorum(
        log.membership(), voter -> voter.equals(state.self) || !peer(voter).isCatchingUp());
  }

  private boolean hasLiveQuorum(Membership members) {
    return hasLiveQuorum(members, _ -> true);
  }

  private boolean hasLiveQuorum(Membership members, Predicate<String> among) {
    return Members.isQuorum(
        members, voter -> among.test(voter) && (voter.equals(state.self) || peer(voter).isLive()));
  }

  private long reachedByQuorum(long own, ToLongFunction<Peer> reached) {
    return Members.reachedByQuorum(
        log.membership(),
        voter -> voter.equals(state.self) ? own : reached.applyAsLong(peer(voter)));
  }

  private Peer peer(String name) {
    return Objects.requireNonNull(peers.get(name));
  }
}
