package gavel.consensus;

import gavel.protocol.raft.Absence;
import gavel.protocol.raft.Append;
import gavel.protocol.raft.AppendReply;
import gavel.protocol.raft.Entry;
import gavel.protocol.raft.Heartbeat;
import gavel.protocol.raft.RaftMessage;
import gavel.protocol.raft.Readmit;
import java.util.ArrayDeque;
import java.util.Deque;

/** A leader's view of one other member, and the flow of entries to it. */
final class Peer {
  private static final long NEVER = Long.MIN_VALUE / 2;

  private static final int CATCH_UP_WINDOW = 2;

  final String name;
  private final RaftState state;
  private final RaftLog log;
  // The last index of each unacknowledged append.
  private final Deque<Long> inflight = new ArrayDeque<>();
  private long next;
  // While probing, only empty appends are sent, to find where the two logs meet.
  private boolean probing;
  private long waitingSince;
  private long heardAt = NEVER;
  private int catchUpWindow = CATCH_UP_WINDOW;
  // How far behind it was when its catching up was last judged, and when that was.
  private long lag;
  private long lagAt = NEVER;
  // For while the quorum needs it, with the last append of the window that is being timed, or 0.
  private final CatchUpWindow urgentWindow;
  private long timedIndex;
  private long timedAt;

  // All of these are true of one incarnation only.
  private long incarnation;
  private boolean proven;
  private long match;
  // The most that it has acknowledged without withholding its support.
  private long givenMatch;
  private long released;
  // In its last reply. Safety does not rest on it.
  private boolean withholds;
  private long applied;
  private long round;
  private long readmitIndex;
  private long usedLeave;
  private long coalescedAt = NEVER;

  Peer(RaftState state, String name, long next) {
    this.state = state;
    this.name = name;
    this.next = next;
    log = state.log;
    urgentWindow = new CatchUpWindow(state, CATCH_UP_WINDOW);
  }

  long match() {
    return match;
  }

  /** How far this peer counts toward a commit. */
  long provenMatch() {
    return counts() ? givenMatch : 0;
  }

  /** The last heartbeat round for which this peer counts toward confirming the leader. */
  long provenRound() {
    return counts() ? round : 0;
  }

  boolean isLive() {
    return counts() && !withholds && isActive();
  }

  private boolean counts() {
    return proven && !state.shuns(name);
  }

  boolean hasReleased(long absence) {
    return released == absence;
  }

  private boolean isActive() {
    return state.now() - heardAt < state.settings.electionTicks();
  }

  PeerStatus status() {
    return new PeerStatus(
        name, Members.isVoter(log.membership(), name), match, applied, proven, isActive());
  }

  void receive(RaftMessage reply) {
    if (reply.getIncarnation() != incarnation) {
      incarnation = reply.getIncarnation();
      proven = false;
      match = 0;
      givenMatch = 0;
      released = 0;
      applied = 0;
      round = 0;
      readmitIndex = 0;
      forgetCoalesced();
    }
    proven |= reply.getProven();
    withholds = reply.getWithheld();
    heardAt = state.now();
    if (reply.hasHeartbeatReply()) {
      if (!reply.getWithheld()) {
        round = Math.max(round, reply.getHeartbeatReply().getRound());
      }
      released = reply.getHeartbeatReply().getReleased();
      applied = reply.getHeartbeatReply().getApplied();
      probeIfStuck();
    } else if (reply.getAppendReply().getAccepted()) {
      accepted(reply.getAppendReply().getIndex());
      if (!reply.getWithheld()) {
        givenMatch = Math.max(givenMatch, reply.getAppendReply().getIndex());
      }
    } else {
      refused(reply.getAppendReply());
    }
  }

  void takeCoalesced(long itsIncarnation) {
    if (itsIncarnation == incarnation) {
      coalescedAt = state.now();
      heardAt = state.now();
    }
  }

  void forgetCoalesced() {
    coalescedAt = NEVER;
  }

  /**
   * Whether coalesced heartbeats will do for it, since it has answered this round and applied
   * everything.
   */
  boolean isQuiet(long neededRound) {
    return state.now() - coalescedAt < state.settings.coalescedTicks()
        && provenRound() >= neededRound
        && Math.min(givenMatch, applied) == log.lastIndex();
  }

  /** Logs this incarnation's readmission, once. It does not count toward committing that. */
  void readmitIfUnproven() {
    if (!proven && readmitIndex == 0) {
      Readmit.Builder readmit = Readmit.newBuilder().setReplica(name).setIncarnation(incarnation);
      Absence leave = Absentees.leaveOf(log.membership(), name);
      usedLeave = leave.getId();
      if (leave.hasLeaver()) {
        readmit.setLeave(leave.getNamed());
      }
      readmitIndex = state.append(Entry.newBuilder().setReadmit(readmit));
    }
  }

  private void accepted(long index) {
    Invariant.check(index <= log.lastIndex(), "a follower acknowledges only the leader's entries");
    if (index < match) {
      return;
    }
    match = index;
    waitingSince = state.now();
    next = probing ? match + 1 : Math.max(next, match + 1);
    probing = false;
    while (!inflight.isEmpty() && inflight.getFirst() <= match) {
      inflight.removeFirst();
    }
    widenIfNotGaining();
    if (timedIndex != 0 && match >= timedIndex) {
      timedIndex = 0;
      urgentWindow.measured(state.now() - timedAt);
    }
  }

  /** Over a long link, a narrow window may carry less than the leader logs. */
  private void widenIfNotGaining() {
    if (next > log.commit()) {
      catchUpWindow = CATCH_UP_WINDOW;
      lagAt = NEVER;
    } else if (state.now() - lagAt >= state.settings.electionTicks()) {
      if (lagAt != NEVER && log.commit() - match >= lag) {
        catchUpWindow = Math.min(2 * catchUpWindow, state.settings.maxInflight());
      }
      lag = log.commit() - match;
      lagAt = state.now();
    }
  }

  private void refused(AppendReply reply) {
    if (reply.getIndex() <= match || (probing && reply.getIndex() != next - 1)) {
      return;
    }
    probing = true;
    inflight.clear();
    next = Math.max(match, log.lastAtOrBelow(reply.getHintIndex(), reply.getHintTerm())) + 1;
    probe();
  }

  /** The peer answers heartbeats but acknowledges nothing, so a message may have been lost. */
  private void probeIfStuck() {
    if (givenMatch < log.lastIndex()
        && state.now() - waitingSince >= 2L * state.settings.heartbeatTicks()) {
      probe();
    }
  }

  private void probe() {
    waitingSince = state.now();
    if (next <= log.baseIndex()) {
      // Asking about the base notices an installed snapshot whose acknowledgement was lost.
      probing = true;
      inflight.clear();
      state.wantSnapshot(name);
    }
    long previous = Math.max(next - 1, log.baseIndex());
    send(log.slice(previous, previous, 0));
  }

  /** Whether it has yet to be sent entries that are committed. */
  boolean isCatchingUp() {
    return next <= log.commit();
  }

  /** {@code isNeeded} says that nothing can commit until it has caught up. */
  void sendEntries(boolean isNeeded) {
    long before = next;
    while (!probing
        && log.baseIndex() < next
        && next <= log.lastIndex()
        && inflight.size() < window(isNeeded)) {
      if (inflight.isEmpty()) {
        waitingSince = state.now();
      }
      Append.Builder append = log.slice(next - 1, log.lastIndex(), state.settings.maxAppendBytes());
      next += append.getEntriesCount();
      inflight.addLast(next - 1);
      send(append);
    }
    if (isNeeded && timedIndex == 0 && next > before) {
      timedIndex = next - 1;
      timedAt = state.now();
    }
  }

  /** What is already committed is sent a little at a time, so that new entries go first. */
  private int window(boolean isNeeded) {
    int most = state.settings.maxInflight();
    if (!isCatchingUp()) {
      return most;
    }
    return isNeeded ? urgentWindow.appends() : Math.min(most, catchUpWindow);
  }

  private void send(Append.Builder append) {
    state.send(name, state.message().setAppend(append.setCommit(log.commit())));
  }

  void sendHeartbeat(long newRound, String successor, boolean settled) {
    long commit = Math.min(match, log.commit());
    Heartbeat.Builder heartbeat =
        Heartbeat.newBuilder()
            .setRound(newRound)
            .setSuccessor(successor)
            .setUnsettled(!settled)
            .setCommit(commit)
            .setReadmitted(!proven && readmitIndex != 0 && readmitIndex <= commit)
            .setUsedLeave(proven ? 0 : usedLeave)
            .setMembershipIndex(log.membershipIndex());
    state.send(name, state.message().setEcho(incarnation).setHeartbeat(heartbeat));
  }
}
