package gavel.consensus;

import gavel.protocol.raft.Append;
import gavel.protocol.raft.AppendReply;
import gavel.protocol.raft.Heartbeat;
import gavel.protocol.raft.HeartbeatReply;
import gavel.protocol.raft.RaftMessage;
import gavel.protocol.raft.Survey;
import org.jspecify.annotations.Nullable;

/** Copies the leader's log, and decides when the leader has been gone for long enough. */
final class Follower implements Conduct {
  private static final long NOTHING_TO_ACKNOWLEDGE = -1;

  /** A winner is heard from by then. After a split vote, the next one may need this replica. */
  private static final int VOTE_LEASE_HEARTBEATS = 3;

  private record Refused(String from, RaftMessage preVote) {}

  private final Replica replica;
  private final RaftLog log;
  private @Nullable String leader;
  private long leaderIncarnation;
  private String heir = "";
  // The leader, or the candidate just voted for. Until the lease ends, others' pre-votes fail.
  private @Nullable String backed;
  private long leaseEnd;
  private long deadline;
  private long toAcknowledge = NOTHING_TO_ACKNOWLEDGE;
  private @Nullable Refused refused;

  Follower(Replica replica) {
    this.replica = replica;
    log = replica.log;
    restartTimer();
  }

  @Override
  public Role role() {
    return Role.FOLLOWER;
  }

  @Override
  public @Nullable String leader() {
    return leader;
  }

  @Override
  public boolean objectsTo(String preCandidate) {
    return replica.now() < leaseEnd && !preCandidate.equals(backed);
  }

  void votedFor(String candidate) {
    back(candidate);
    int lease = VOTE_LEASE_HEARTBEATS * replica.settings.heartbeatTicks();
    leaseEnd = Math.min(leaseEnd, replica.now() + lease);
  }

  private void back(String name) {
    backed = name;
    // One heartbeat short, so that it has ended when the first follower's timeout asks about it.
    leaseEnd = replica.now() + replica.settings.electionTicks() - replica.settings.heartbeatTicks();
    restartTimer();
  }

  private void restartTimer() {
    deadline = replica.now() + replica.excusedTicks() + replica.settings.electionTicks() + turn();
  }

  /** Voters stand one after another, the heir and then by name, so as not to split the vote. */
  private int turn() {
    int ahead = 0;
    for (String voter : log.membership().getVotersList()) {
      boolean earlier = voter.equals(heir) || voter.compareTo(replica.self) < 0;
      if (earlier && !voter.equals(backed) && !replica.self.equals(heir)) {
        ahead++;
      }
    }
    return ahead * replica.settings.heartbeatTicks();
  }

  /** There is no leader to wait for, so only this replica's turn delays it. */
  void hurry() {
    leader = null;
    leaseEnd = 0;
    deadline = Math.min(deadline, replica.now() + (replica.proven() ? turn() : 0));
    tick();
  }

  @Override
  public void tick() {
    if (leader == null && replica.now() < leaseEnd && !replica.outbox.isHardStateSynced()) {
      // The vote has not left yet, so its candidate has had no chance to win.
      leaseEnd++;
      deadline++;
    }
    if (replica.now() < deadline) {
      return;
    }
    if (!replica.proven()) {
      replica.become(new Recovering(replica));
    } else if (replica.mayStand()) {
      replica.become(Candidate.canvassing(replica));
    } else {
      leader = null;
      restartTimer();
      askWhetherRemoved();
    }
  }

  /** A replica that never stands has no other way to learn of a removal that it missed. */
  private void askWhetherRemoved() {
    for (String voter : log.membership().getVotersList()) {
      if (!voter.equals(replica.self)) {
        replica.send(voter, replica.message().setSurvey(Survey.getDefaultInstance()));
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
    // Another follower may have seen the same break a moment sooner.
    if (refused != null && replica.conduct() == this) {
      replica.answerVote(refused.from(), refused.preVote());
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
        if (replica.mayStand()) {
          replica.become(Candidate.takingOver(replica));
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
      refused = new Refused(from, request);
    } else if (replica.now() >= leaseEnd
        && replica.mayStand()
        && replica.compareWithOwnLog(request.getVoteRequest()) < 0) {
      // The one whose turn it is cannot have this vote, so there is no point in waiting.
      replica.become(Candidate.canvassing(replica));
    }
  }

  private void hear(String from, RaftMessage message) {
    leader = from;
    leaderIncarnation = message.getIncarnation();
    refused = null;
    back(from);
  }

  private void append(String from, RaftMessage message) {
    hear(from, message);
    Append append = message.getAppend();
    long previous = append.getPreviousIndex();
    // What is compacted here was committed, so it matches the leader's log.
    if (previous < log.baseIndex() || log.holds(previous, append.getPreviousTerm())) {
      log.merge(append.getEntriesList());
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
    replica.send(from, replica.replyTo(message).setAppendReply(refusal));
  }

  private void heartbeat(String from, RaftMessage message) {
    Heartbeat heartbeat = message.getHeartbeat();
    heir = heartbeat.getHeir();
    hear(from, message);
    if (replica.isForThisStart(message)) {
      log.commitThrough(heartbeat.getCommit());
      if (heartbeat.getReadmitted() && !replica.proven()) {
        replica.prove();
      }
    }
    HeartbeatReply.Builder reply =
        HeartbeatReply.newBuilder().setRound(heartbeat.getRound()).setApplied(log.applied());
    replica.send(from, replica.replyTo(message).setHeartbeatReply(reply));
  }

  /** One acknowledgement covers every append since the last poll. */
  @Override
  public void flush() {
    if (toAcknowledge != NOTHING_TO_ACKNOWLEDGE && leader != null) {
      AppendReply.Builder reply =
          AppendReply.newBuilder().setAccepted(true).setIndex(toAcknowledge);
      replica.outbox.sendOnceSynced(
          toAcknowledge,
          leader,
          replica.message().setEcho(leaderIncarnation).setAppendReply(reply).build());
    }
    toAcknowledge = NOTHING_TO_ACKNOWLEDGE;
  }
}
