package gavel.consensus;

import gavel.protocol.raft.RaftMessage;
import gavel.protocol.raft.VoteReply;
import gavel.protocol.raft.VoteRequest;
import java.util.HashSet;
import java.util.Set;

/** Collects a quorum of pre-votes or of votes. */
final class Candidate implements Conduct {
  /** Long enough for a rival to get the same answers and sync its vote. It may also be deaf. */
  private static final int YIELD_HEARTBEATS = 6;

  private final Replica replica;
  private final boolean preVote;
  private final boolean byTransfer;
  private final Set<String> granted = new HashSet<>();
  // The votes of this term's candidacy, if it has timed out. More may be waiting for slow disks.
  private final Set<String> lateVotes = new HashSet<>();
  // Others who stand in this same term.
  private final Set<String> rivals = new HashSet<>();
  private long deadline;
  private long nextAsk;
  private boolean hasYielded;
  // Including the tick under way.
  private int ticksWithQuorum = 1;

  private Candidate(Replica replica, boolean preVote, boolean byTransfer) {
    this.replica = replica;
    this.preVote = preVote;
    this.byTransfer = byTransfer;
    int timeout = replica.settings.electionTicks();
    deadline = replica.now() + timeout + replica.random.nextInt(timeout);
  }

  static Candidate canvassing(Replica replica) {
    return new Candidate(replica, true, false);
  }

  static Candidate takingOver(Replica replica) {
    return new Candidate(replica, false, true);
  }

  @Override
  public Role role() {
    return preVote ? Role.PRE_CANDIDATE : Role.CANDIDATE;
  }

  @Override
  public void enter() {
    Invariant.check(replica.mayStand(), "only a proven voter stands");
    if (!preVote) {
      replica.voteForSelfInNextTerm();
    }
    count(replica.self);
  }

  /** A candidate may be about to win, so it lets only a rival in a split vote try again. */
  @Override
  public boolean objectsTo(String preCandidate) {
    return !preVote && !rivals.contains(preCandidate);
  }

  @Override
  public void tick() {
    if (!replica.mayStand()) {
      replica.follow();
    } else if (!replica.outbox.isHardStateSynced()) {
      // Nobody has been asked yet. A disk slower than the timeout must still be able to win.
      deadline++;
    } else if (hasQuorum()) {
      ticksWithQuorum++;
      advance();
    } else if (replica.now() >= deadline) {
      canvassAgain(false);
    }
  }

  private void canvassAgain(boolean afterYielding) {
    Candidate next = canvassing(replica);
    next.lateVotes.addAll(preVote ? lateVotes : granted);
    next.hasYielded = afterYielding;
    replica.become(next);
  }

  @Override
  public void termRaised() {
    if (preVote && replica.mayStand()) {
      replica.become(canvassing(replica));
    } else {
      replica.follow();
    }
  }

  /** Asks again each heartbeat, because a refusal for a lease soon stops being true. */
  @Override
  public void flush() {
    if (replica.now() < nextAsk) {
      return;
    }
    nextAsk = replica.now() + replica.settings.heartbeatTicks();
    RaftLog log = replica.log;
    VoteRequest request =
        VoteRequest.newBuilder()
            .setPreVote(preVote)
            .setLastIndex(log.lastIndex())
            .setLastTerm(log.termAt(log.lastIndex()))
            .build();
    for (String voter : log.membership().getVotersList()) {
      if (!granted.contains(voter)) {
        replica.send(voter, replica.message().setVoteRequest(request));
      }
    }
  }

  @Override
  public void receive(String from, RaftMessage message) {
    if (message.hasVoteReply()) {
      VoteReply reply = message.getVoteReply();
      if (!reply.getGranted() || reply.getAskedTerm() != replica.term()) {
        return;
      }
      if (reply.getPreVote() == preVote) {
        count(from);
      } else if (!lateVotes.isEmpty()) {
        countLate(from);
      }
    } else if (message.hasVoteRequest() && !preVote && message.getTerm() == replica.term()) {
      noteRival(from, message.getVoteRequest());
    }
  }

  /** The vote may be split. The stronger of the two tries again early, and the other waits. */
  private void noteRival(String rival, VoteRequest request) {
    if (request.getPreVote()) {
      return;
    }
    rivals.add(rival);
    if (replica.outranks(rival, request)) {
      deadline = Math.min(deadline, replica.now() + replica.settings.heartbeatTicks());
    }
  }

  private void count(String voter) {
    granted.add(voter);
    if (hasQuorum()) {
      advance();
    }
  }

  /** The term, the log and the members are still those that it stood with, so a vote holds. */
  private void countLate(String voter) {
    lateVotes.add(voter);
    if (isQuorum(lateVotes)) {
      replica.become(new Leader(replica, false));
    }
  }

  /**
   * With the pre-vote won, it first lets each stronger rival call the vote, so as not to split it.
   * Then it asks again, since a rival that is still syncing its own vote would not now agree.
   */
  private void advance() {
    if (!preVote) {
      replica.become(new Leader(replica, byTransfer));
    } else if (hasYielded || replica.favourites() == 0) {
      replica.become(new Candidate(replica, false, false));
    } else if (ticksWithQuorum
        >= replica.favourites() * YIELD_HEARTBEATS * replica.settings.heartbeatTicks()) {
      canvassAgain(true);
    }
  }

  private boolean hasQuorum() {
    return isQuorum(granted);
  }

  private boolean isQuorum(Set<String> voters) {
    return replica.mayStand() && Members.isQuorum(replica.log.membership(), voters::contains);
  }
}
