package gavel.consensus;

import gavel.protocol.raft.Append;
import gavel.protocol.raft.AppendReply;
import gavel.protocol.raft.Heartbeat;
import gavel.protocol.raft.HeartbeatReply;
import gavel.protocol.raft.RaftMessage;
import gavel.protocol.raft.Survey;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Copies the leader's log, and decides when the leader has been gone for long enough. */
final class Follower implements RoleState {
  private static final long NOTHING_TO_ACKNOWLEDGE = -1;

  /** A winner is heard from by then. After a split vote, the next one may need this replica. */
  private static final int VOTE_LEASE_HEARTBEATS = 3;

  private record Refused(String from, RaftMessage preVote, long at) {}

  private final RaftState state;
  private final RaftLog log;
  private @Nullable String leader;
  private long leaderIncarnation;
  private long heardAt;
  private String successor = "";
  // The newest from this leader. Heartbeats may overtake each other when a link is replaced.
  private @Nullable Heartbeat newest;
  // The leader, or the candidate just voted for. Until the lease ends, others' pre-votes fail.
  private @Nullable String backed;
  private long leaseEnd;
  private long deadline;
  private long toAcknowledge = NOTHING_TO_ACKNOWLEDGE;
  private @Nullable Refused refused;

  Follower(RaftState state) {
    this.state = state;
    log = state.log;
    restartTimer();
  }

  @Override
  public RaftRole role() {
    return RaftRole.FOLLOWER;
  }

  @Override
  public @Nullable String leader() {
    return leader;
  }

  @Override
  public boolean objectsTo(String preCandidate) {
    return state.now() < leaseEnd && !preCandidate.equals(backed);
  }

  void votedFor(String candidate) {
    back(candidate);
    int lease = VOTE_LEASE_HEARTBEATS * state.settings.heartbeatTicks();
    leaseEnd = Math.min(leaseEnd, state.now() + lease);
  }

  private void back(String name) {
    backed = name;
    // One heartbeat short, so that it has ended when the first follower's timeout asks about it.
    leaseEnd = state.now() + state.settings.electionTicks() - state.settings.heartbeatTicks();
    restartTimer();
  }

  private void restartTimer() {
    deadline = state.now() + state.excusedTicks() + state.settings.electionTicks() + turn();
  }

  /**
   * Voters stand one after another, the successor and then by name, so as not to split the vote.
   */
  private int turn() {
    int ahead = 0;
    for (String voter : log.membership().getVotersList()) {
      boolean earlier = voter.equals(successor) || voter.compareTo(state.self) < 0;
      if (earlier && !voter.equals(backed) && !state.self.equals(successor)) {
        ahead++;
      }
    }
    return ahead * state.settings.heartbeatTicks();
  }

  /** There is no leader to wait for, so only this replica's turn delays it. */
  void hurry() {
    leader = null;
    leaseEnd = 0;
    deadline = Math.min(deadline, state.now() + (state.proven() ? turn() : 0));
    tick();
  }

  @Override
  public void tick() {
    if (leader == null && state.now() < leaseEnd && !state.output.isHardStateSynced()) {
      // The vote has not left yet, so its candidate has had no chance to win.
      leaseEnd++;
      deadline++;
    }
    if (state.now() < deadline) {
      return;
    }
    if (!state.proven()) {
      state.become(new Recovering(state));
    } else if (state.mayStand()) {
      state.become(Candidate.canvassing(state));
    } else {
      leader = null;
      restartTimer();
      askWhetherRemoved();
    }
  }

  /** A replica that never stands has no other way to learn of a removal that it missed. */
  private void askWhetherRemoved() {
    for (String voter : log.membership().getVotersList()) {
      if (!voter.equals(state.self)) {
        state.send(voter, state.message().setSurvey(Survey.getDefaultInstance()));
      }
    }
  }

  @Override
  public void termRaised() {
    leader = null;
    leaseEnd = 0;
    toAcknowledge = NOTHING_TO_ACKNOWLEDGE;
  }

  @Override
  public void peerLost(String name) {
    if (!name.equals(backed)) {
      return;
    }
    hurry();
    // Another follower may have seen the same break a moment sooner, even before the leader's last
    // messages came here.
    if (refused != null
        && state.now() - refused.at() <= state.settings.heartbeatTicks()
        && state.roleState() == this) {
      state.answerVote(refused.from(), refused.preVote());
    }
  }

  @Override
  public void receive(String from, RaftMessage message) {
    switch (message.getBodyCase()) {
      case APPEND -> append(from, message);
      case HEARTBEAT -> heartbeat(from, message);
      case SNAPSHOT -> toAcknowledge = Math.max(toAcknowledge, message.getSnapshot().getIndex());
      case RESIGN -> peerLost(from);
      case BUSY_TICKS -> restartTimer();
      case TAKE_OVER -> {
        if (state.mayStand()) {
          state.become(Candidate.takingOver(state));
        }
      }
      case VOTE_REQUEST -> afterRefusing(from, message);
      default -> {}
    }
  }

  private void afterRefusing(String from, RaftMessage request) {
    if (!request.getVoteRequest().getPreVote()) {
      // That candidate may be about to win. Standing now could start a duel.
      return;
    }
    if (objectsTo(from)) {
      refused = new Refused(from, request, state.now());
    } else if (state.now() >= leaseEnd
        && state.mayStand()
        && state.compareWithOwnLog(request.getVoteRequest()) < 0) {
      // The one whose turn it is cannot have this vote, so there is no point in waiting.
      state.become(Candidate.canvassing(state));
    }
  }

  @Override
  public boolean isSettled() {
    return leader != null && newest != null && !newest.getUnsettled();
  }

  @Override
  public boolean isQuiet() {
    return leader != null;
  }

  @Override
  public void coalesceHeartbeats(Consumer<String> to) {
    // The leader's own heartbeats then resume, and the replies tell it of the release.
    if (leader != null
        && !state.isReleased()
        && state.now() - heardAt < state.settings.coalescedTicks()) {
      to.accept(leader);
    }
  }

  /** A coalesced heartbeat keeps a leader, but makes none. */
  @Override
  public void takeCoalesced(String from, long incarnation) {
    if (from.equals(leader) && incarnation == leaderIncarnation) {
      hear(from, incarnation);
    }
  }

  private void hear(String from, long incarnation) {
    newest = from.equals(leader) ? newest : null;
    leader = from;
    leaderIncarnation = incarnation;
    heardAt = state.now();
    back(from);
  }

  private void append(String from, RaftMessage message) {
    hear(from, message.getIncarnation());
    Append append = message.getAppend();
    state.announcedCommit = append.getCommit();
    long previous = append.getPreviousIndex();
    // What is compacted here was committed, so it matches the leader's log.
    if (previous < log.baseIndex() || log.holds(previous, append.getPreviousTerm())) {
      log.merge(append.getEntriesList());
      append.getEntriesList().forEach(state::noteLeaveUsedBy);
      long matched = previous + append.getEntriesCount();
      log.commitThrough(Math.min(append.getCommit(), matched));
      toAcknowledge = Math.max(toAcknowledge, matched);
      return;
    }
    Invariant.check(previous > log.commit(), "a leader holds every committed entry");
    long hint = Math.max(log.lastAtOrBelow(previous - 1, append.getPreviousTerm()), log.commit());
    AppendReply.Builder refusal =
        AppendReply.newBuilder()
            .setIndex(previous)
            .setHintIndex(hint)
            .setHintTerm(log.termAt(hint));
    state.send(from, state.replyTo(message).setAppendReply(refusal));
  }

  private void heartbeat(String from, RaftMessage message) {
    Heartbeat heartbeat = message.getHeartbeat();
    successor = heartbeat.getSuccessor();
    hear(from, message.getIncarnation());
    newest = newest == null || heartbeat.getRound() > newest.getRound() ? heartbeat : newest;
    if (state.isForThisStart(message)) {
      log.commitThrough(heartbeat.getCommit());
      if (heartbeat.getReadmitted() && !state.proven()) {
        state.prove(heartbeat.getUsedLeave());
      }
    }
    HeartbeatReply.Builder reply =
        HeartbeatReply.newBuilder()
            .setRound(heartbeat.getRound())
            .setApplied(log.applied())
            .setReleased(state.hardState().getReleased());
    state.send(
        from, state.replyTo(message).setWithheld(state.shuns(from)).setHeartbeatReply(reply));
  }

  /** One acknowledgement covers every append since the last poll. */
  @Override
  public void flush() {
    if (toAcknowledge != NOTHING_TO_ACKNOWLEDGE && leader != null) {
      AppendReply.Builder reply =
          AppendReply.newBuilder().setAccepted(true).setIndex(toAcknowledge);
      state.output.sendOnceSynced(
          toAcknowledge,
          leader,
          state
              .message()
              .setEcho(leaderIncarnation)
              .setWithheld(state.shuns(leader))
              .setAppendReply(reply)
              .build());
    }
    toAcknowledge = NOTHING_TO_ACKNOWLEDGE;
  }
}
