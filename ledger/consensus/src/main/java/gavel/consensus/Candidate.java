package gavel.consensus;

import gavel.protocol.raft.RaftMessage;
import gavel.protocol.raft.VoteReply;
import gavel.protocol.raft.VoteRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Collects a quorum of pre-votes or of votes. */
final class Candidate implements RoleState {
  /** Long enough for a rival to get the same answers and sync its vote. It may also be deaf. */
  private static final int YIELD_HEARTBEATS = 6;

  private final RaftState state;
  private final boolean preVote;
  private final boolean byTransfer;
  private final Set<String> granted = new HashSet<>();
  // The votes of this term's candidacy, if it has timed out. More may be waiting for slow disks.
  private final Set<String> lateVotes = new HashSet<>();
  // Those whose votes are waiting for their disks, and until when each is believed.
  private final Map<String, Long> pledges = new HashMap<>();
  // Others who stand in this same term.
  private final Set<String> rivals = new HashSet<>();
  // The last index of each voter whose whole log is in this one.
  private final Map<String, Long> logEnds = new HashMap<>();
  private long deadline;
  private long nextAsk;
  private boolean hasYielded;
  // Including the tick under way.
  private int ticksWithQuorum = 1;

  private Candidate(RaftState state, boolean preVote, boolean byTransfer) {
    this.state = state;
    this.preVote = preVote;
    this.byTransfer = byTransfer;
    int timeout = state.settings.electionTicks();
    deadline = state.now() + timeout + state.random.nextInt(timeout);
  }

  static Candidate canvassing(RaftState state) {
    return new Candidate(state, true, false);
  }

  static Candidate takingOver(RaftState state) {
    return new Candidate(state, false, true);
  }

  @Override
  public RaftRole role() {
    return preVote ? RaftRole.PRE_CANDIDATE : RaftRole.CANDIDATE;
  }

  @Override
  public void enter() {
    Invariant.check(state.mayStand(), "only a proven voter stands");
    if (!preVote) {
      state.voteForSelfInNextTerm();
    }
    count(state.self);
  }

  /** A candidate may be about to win, so it lets only a rival in a split vote try again. */
  @Override
  public boolean objectsTo(String preCandidate) {
    return expectsToWin() || (!preVote && !rivals.contains(preCandidate));
  }

  /** Whether the votes that are being synced will make a quorum. A new term would waste them. */
  private boolean expectsToWin() {
    pledges.values().removeIf(until -> until <= state.now());
    Set<String> votes = new HashSet<>(preVote ? lateVotes : granted);
    return !votes.isEmpty() && votes.addAll(pledges.keySet()) && isQuorum(votes);
  }

  @Override
  public void tick() {
    if (!state.output.isHardStateSynced()) {
      // Nobody has been asked yet, but all will be, even if the disk counts as stalled meanwhile.
      deadline++;
    } else if (!state.mayStand()) {
      state.follow();
    } else if (expectsToWin()) {
      deadline = Math.max(deadline, state.now() + 1);
    } else if (hasQuorum()) {
      ticksWithQuorum++;
      advance();
    } else if (state.now() >= deadline) {
      canvassAgain(false);
    }
  }

  private void canvassAgain(boolean afterYielding) {
    Candidate next = canvassing(state);
    next.lateVotes.addAll(preVote ? lateVotes : granted);
    next.pledges.putAll(pledges);
    next.hasYielded = afterYielding;
    state.become(next);
  }

  @Override
  public void termRaised() {
    if (preVote && state.mayStand()) {
      state.become(canvassing(state));
    } else {
      state.follow();
    }
  }

  /** Asks again each heartbeat, because a refusal for a lease soon stops being true. */
  @Override
  public void flush() {
    if (state.now() < nextAsk) {
      return;
    }
    nextAsk = state.now() + state.settings.heartbeatTicks();
    RaftLog log = state.log;
    VoteRequest request =
        VoteRequest.newBuilder()
            .setPreVote(preVote)
            .setAbsence(log.membership().getAbsence().getId())
            .setLastIndex(log.lastIndex())
            .setLastTerm(log.termAt(log.lastIndex()))
            .build();
    for (String voter : log.membership().getVotersList()) {
      if (!granted.contains(voter)) {
        state.send(voter, state.message().setVoteRequest(request));
      }
    }
  }

  @Override
  public void receive(String from, RaftMessage message) {
    if (message.hasVoteReply()) {
      VoteReply reply = message.getVoteReply();
      if (!reply.getGranted() || reply.getAskedTerm() != state.term()) {
        return;
      }
      if (reply.hasLast()
          && state.log.holds(reply.getLast().getIndex(), reply.getLast().getTerm())) {
        logEnds.put(from, reply.getLast().getIndex());
      }
      if (reply.getPreVote() == preVote) {
        count(from);
      } else if (!lateVotes.isEmpty()) {
        countLate(from);
      }
    } else if (message.hasBusyTicks()) {
      pledges.put(from, state.now() + message.getBusyTicks());
    } else if (message.hasVoteRequest() && !preVote && message.getTerm() == state.term()) {
      noteRival(from, message.getVoteRequest());
    }
  }

  /** The vote may be split. The stronger of the two tries again early, and the other waits. */
  private void noteRival(String rival, VoteRequest request) {
    if (request.getPreVote()) {
      return;
    }
    rivals.add(rival);
    if (state.outranks(rival, request)) {
      deadline = Math.min(deadline, state.now() + state.settings.heartbeatTicks());
    }
  }

  private void count(String voter) {
    granted.add(voter);
    if (hasQuorum() && !(preVote && expectsToWin())) {
      advance();
    }
  }

  /** The term, the log and the members are still those that it stood with, so a vote holds. */
  private void countLate(String voter) {
    lateVotes.add(voter);
    if (isQuorum(lateVotes)) {
      state.become(new Leader(state, false, logEnds));
    }
  }

  /**
   * With the pre-vote won, it first lets each stronger rival call the vote, so as not to split it.
   * Then it asks again, since a rival that is still syncing its own vote would not now agree.
   */
  private void advance() {
    if (!preVote) {
      state.become(new Leader(state, byTransfer, logEnds));
    } else if (hasYielded || state.favourites() == 0) {
      state.become(new Candidate(state, false, false));
    } else if (ticksWithQuorum
        >= state.favourites() * YIELD_HEARTBEATS * state.settings.heartbeatTicks()) {
      canvassAgain(true);
    }
  }

  private boolean hasQuorum() {
    return isQuorum(granted);
  }

  private boolean isQuorum(Set<String> voters) {
    return state.mayStand()
        && Members.isQuorum(state.log.membership(), it -> voters.contains(it) && !state.shuns(it));
  }
}
