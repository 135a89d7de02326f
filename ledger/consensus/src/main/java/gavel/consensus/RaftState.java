package gavel.consensus;

import static gavel.consensus.Invariant.check;
import static gavel.consensus.RaftLog.RECENCY;

import gavel.protocol.Epoch;
import gavel.protocol.raft.Append;
import gavel.protocol.raft.Entry;
import gavel.protocol.raft.Fetch;
import gavel.protocol.raft.FetchReply;
import gavel.protocol.raft.HardState;
import gavel.protocol.raft.HeartbeatReply;
import gavel.protocol.raft.Membership;
import gavel.protocol.raft.Position;
import gavel.protocol.raft.RaftMessage;
import gavel.protocol.raft.RecoveryHints;
import gavel.protocol.raft.Survey;
import gavel.protocol.raft.SurveyReply;
import gavel.protocol.raft.UsedLeaves;
import gavel.protocol.raft.VoteReply;
import gavel.protocol.raft.VoteRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/** The state that outlasts a role, and the rules that hold in every role. */
final class RaftState {
  private static final int PLEDGE_HEARTBEATS = 3;

  /** A vote that takes longer may never be synced, and the others may manage without it. */
  private static final int PLEDGE_TIMEOUTS = 20;

  final RaftLog log;
  final RaftOutput output;
  final RandomGenerator random;
  final String self;
  RaftSettings settings;
  boolean stalled;
  // The commit index in a leader's last append, or -1. Safety does not rest on it.
  long announcedCommit = -1;
  RecoveryHints recoveryHints = RecoveryHints.getDefaultInstance();

  // When each peer may next be listed as needing a snapshot.
  private final Map<String, Long> snapshotQuietUntil = new HashMap<>();
  // Stronger candidates that have had this replica's pre-vote, in this term and with no leader.
  private final Set<String> favourites = new HashSet<>();
  private HardState state;
  private RoleState roleState = new Removed();
  private long now;
  private long surveyRound;
  private long excusedUntil;
  private long votedAt;
  private boolean founding;

  RaftState(RaftSettings settings, SavedState saved, long applied, RandomGenerator random) {
    this.settings = settings;
    this.random = random;
    self = settings.self();
    log = saved.log;
    log.open(applied);
    log.commitThrough(saved.commit);
    output = new RaftOutput(log);
    state = saved.hardState;
    if (saved.distrusted) {
      update(state.toBuilder().setProven(false));
    }
    found(saved.founders);
  }

  void start() {
    if (!state.getRemoved()) {
      Follower follower = follow();
      if (!proven() || log.membership().getVotersCount() == 1) {
        follower.hurry();
      }
    }
  }

  RoleState roleState() {
    return roleState;
  }

  HardState hardState() {
    return state;
  }

  long term() {
    return state.getTerm();
  }

  boolean proven() {
    return state.getProven();
  }

  /** Ticks since the start. */
  long now() {
    return now;
  }

  /** How much longer a member has asked for silence not to be counted. */
  long excusedTicks() {
    return Math.max(0, excusedUntil - now);
  }

  int favourites() {
    return favourites.size();
  }

  long nextSurveyRound() {
    return ++surveyRound;
  }

  boolean isBound() {
    return Absentees.binds(log.membership(), self) && !isReleased();
  }

  boolean isReleased() {
    return log.membership().hasAbsence()
        && Raft.bindingOf(log.membership().getAbsence()) == state.getReleased();
  }

  /** Whether this replica gives that one no vote or acknowledgement, and counts none from it. */
  boolean shuns(String name) {
    return Absentees.isAbsent(log.membership(), name) && isBound();
  }

  void release(long binding) {
    if (isBound() && Raft.bindingOf(log.membership().getAbsence()) == binding) {
      update(state.toBuilder().setReleased(binding));
    }
  }

  boolean mayStand() {
    return proven() && !stalled && Members.isVoter(log.membership(), self);
  }

  void become(RoleState next) {
    check(roleState.role().mayBecome(next.role()), "the move between roles is legal");
    roleState = next;
    next.enter();
  }

  /** Becomes a follower that has a whole election timeout to hear from a leader. */
  Follower follow() {
    Follower follower = new Follower(this);
    become(follower);
    return follower;
  }

  void tick() {
    now++;
    roleState.tick();
  }

  void peerLost(String name) {
    favourites.remove(name);
    roleState.peerLost(name);
  }

  /** Whether this start has been told that the group is new. */
  boolean isFounding() {
    return founding;
  }

  void found(Membership voters) {
    founding |= Members.known(voters);
    if (Members.known(voters) && log.lastIndex() == 0 && !Members.known(newest().getMembership())) {
      log.restartAt(Position.newBuilder().setMembership(voters).build());
    }
  }

  void voteForSelfInNextTerm() {
    update(state.toBuilder().setTerm(term() + 1).setVote(self));
  }

  /**
   * A forgotten start of this replica may have voted in this term, so the vote counts as spent. It
   * may also have honoured any leave so far.
   *
   * @param usedLeave the id of its own leave, if a fellow has noted that as used, or else 0
   */
  void prove(long usedLeave) {
    useLeaves(log.last().toBuilder().clearMembership().build(), 0);
    update(state.toBuilder().setProven(true).setVote(self));
    release(usedLeave);
  }

  /** Call for each entry that a leader makes or sends. */
  void noteLeaveUsedBy(Entry entry) {
    if (entry.getReadmit().hasLeave()) {
      useLeaves(entry.getReadmit().getLeave(), entry.getReadmit().getIncarnation());
    }
  }

  /** Returns whether the leave that was named there is this incarnation's to use. */
  private boolean useLeaves(Position through, long incarnation) {
    UsedLeaves used = UsedLeaves.newBuilder().setThrough(through).setBy(incarnation).build();
    if (RECENCY.compare(through, state.getUsedLeaves().getThrough()) > 0) {
      update(state.toBuilder().setUsedLeaves(used));
    }
    return used.equals(state.getUsedLeaves());
  }

  /** Goes on as a new start would that cannot trust its disk. */
  void distrust() {
    if (!state.getRemoved()) {
      update(state.toBuilder().setProven(false));
      settings = settings.withIncarnation(random.nextLong() | 1);
      output.dropMessages();
      follow().hurry();
    }
  }

  long append(Entry.Builder entry) {
    Entry made = entry.setIndex(log.lastIndex() + 1).setTerm(term()).build();
    log.add(made);
    noteLeaveUsedBy(made);
    return log.lastIndex();
  }

  RaftMessage.Builder message() {
    return RaftMessage.newBuilder()
        .setTerm(term())
        .setIncarnation(settings.incarnation())
        .setProven(proven());
  }

  RaftMessage.Builder replyTo(RaftMessage request) {
    return message().setEcho(request.getIncarnation());
  }

  void send(String to, RaftMessage.Builder message) {
    output.send(to, message.build());
  }

  void wantSnapshot(String peer) {
    snapshotQuietUntil.values().removeIf(until -> until <= now);
    if (snapshotQuietUntil.putIfAbsent(peer, now + settings.electionTicks()) == null) {
      output.wantSnapshot(peer);
    }
  }

  boolean isForThisStart(RaftMessage message) {
    return message.getEcho() == settings.incarnation();
  }

  /** Whether a message comes from a history that differs from what is committed here. */
  boolean contradicts(RaftMessage message) {
    return switch (message.getBodyCase()) {
      // A deposed leader may well hold other entries.
      case APPEND -> message.getTerm() >= term() && log.rulesOut(message.getAppend());
      case SNAPSHOT -> log.rulesOut(message.getSnapshot());
      case REMOVAL -> log.rulesOut(message.getRemoval());
      // With no leader, only these show it. A fellow's log may also be merely stale, but not one
      // that reaches into a later epoch.
      case SURVEY_REPLY -> {
        Position last = message.getSurveyReply().getLast();
        yield isInALaterEpoch(last.getTerm()) && log.rulesOut(last);
      }
      case FETCH_REPLY -> {
        Append append = message.getFetchReply().getAppend();
        yield append.getEntriesCount() > 0
            && isInALaterEpoch(append.getEntriesList().getLast().getTerm())
            && log.rulesOut(append);
      }
      default -> false;
    };
  }

  private boolean isInALaterEpoch(long term) {
    return Epoch.of(term) > Epoch.of(log.termAt(log.commit()));
  }

  void step(String from, RaftMessage message) {
    if (contradicts(message)) {
      return;
    }
    switch (message.getBodyCase()) {
      case APPEND, HEARTBEAT -> hearLeader(from, message);
      case BUSY_TICKS -> {
        if (roleState.role() == RaftRole.LEADER || from.equals(roleState.leader())) {
          excusedUntil = Math.max(excusedUntil, now + message.getBusyTicks());
          roleState.receive(from, message);
        } else if (roleState instanceof Candidate && isForThisStart(message)) {
          roleState.receive(from, message);
        }
      }
      case TAKE_OVER, RESIGN -> {
        if (message.getTerm() == term()) {
          roleState.receive(from, message);
        }
      }
      case APPEND_REPLY, HEARTBEAT_REPLY, VOTE_REPLY, SURVEY_REPLY, FETCH_REPLY -> {
        if (isForThisStart(message)) {
          observeTerm(message.getTerm());
          roleState.receive(from, message);
        }
      }
      case VOTE_REQUEST -> {
        reportRemoval(from);
        answerVote(from, message);
      }
      case SURVEY -> {
        reportRemoval(from);
        answerSurvey(from, message);
        roleState.receive(from, message);
      }
      case FETCH -> answerFetch(from, message);
      case REMOVAL -> acceptRemoval(message.getRemoval());
      // A snapshot means nothing without its data, and an unknown body comes from a later version.
      case SNAPSHOT, BODY_NOT_SET -> {}
    }
  }

  void observeTerm(long seen) {
    if (seen > term()) {
      update(state.toBuilder().setTerm(seen).clearVote());
      roleState.termRaised();
    }
  }

  private void hearLeader(String from, RaftMessage message) {
    if (state.getRemoved()) {
      if (message.getHeartbeat().getMembershipIndex() <= state.getTombstone().getIndex()) {
        return;
      }
      update(state.toBuilder().setRemoved(false));
      follow();
    }
    if (message.getTerm() < term()) {
      send(from, replyTo(message).setHeartbeatReply(HeartbeatReply.getDefaultInstance()));
      return;
    }
    observeTerm(message.getTerm());
    check(roleState.role() != RaftRole.LEADER, "a term has one leader");
    if (roleState.role() != RaftRole.FOLLOWER) {
      follow();
    }
    favourites.clear();
    roleState.receive(from, message);
  }

  void answerVote(String from, RaftMessage message) {
    VoteRequest request = message.getVoteRequest();
    if (!request.getPreVote()) {
      observeTerm(message.getTerm());
    }
    boolean granted =
        proven()
            // A newer log with another absence, or with none, shows that this one is over.
            && !(shuns(from) && request.getAbsence() == log.membership().getAbsence().getId())
            && message.getTerm() >= term()
            && compareWithOwnLog(request) >= 0
            && (request.getPreVote()
                ? !stalled && !roleState.objectsTo(from)
                : state.getVote().isEmpty() || state.getVote().equals(from));
    if (granted && !request.getPreVote()) {
      // Saving it again for each repeated request would hold up the answers to its heartbeats.
      if (state.getVote().isEmpty()) {
        update(state.toBuilder().setVote(from));
        votedAt = now;
      } else {
        pledge(from, message);
      }
      follow().votedFor(from);
    } else if (granted && !outranks(from, request)) {
      favourites.add(from);
    }
    VoteReply.Builder reply =
        VoteReply.newBuilder()
            .setPreVote(request.getPreVote())
            .setGranted(granted)
            .setAskedTerm(message.getTerm())
            .setLast(log.last());
    send(from, replyTo(message).setVoteReply(reply));
    if (!granted) {
      roleState.receive(from, message);
    }
  }

  /** Tells a candidate that asks again that its vote is only waiting for the disk. */
  private void pledge(String candidate, RaftMessage request) {
    if (!output.isHardStateSynced()
        && !stalled
        && now - votedAt < (long) PLEDGE_TIMEOUTS * settings.electionTicks()) {
      output.sendAtOnce(
          candidate,
          RaftMessage.newBuilder()
              .setIncarnation(settings.incarnation())
              .setEcho(request.getIncarnation())
              .setBusyTicks(PLEDGE_HEARTBEATS * settings.heartbeatTicks())
              .build());
    }
  }

  /** Of two candidates, the stronger has the newer log, or else the earlier name. */
  boolean outranks(String rival, VoteRequest request) {
    int order = compareWithOwnLog(request);
    return order < 0 || (order == 0 && self.compareTo(rival) < 0);
  }

  /** Positive if the candidate's log is more up to date than this replica's. */
  int compareWithOwnLog(VoteRequest request) {
    Position theirs =
        Position.newBuilder()
            .setIndex(request.getLastIndex())
            .setTerm(request.getLastTerm())
            .build();
    return RECENCY.compare(theirs, log.last());
  }

  /** The end of the log, or the tombstone if that is newer. */
  private Position newest() {
    return tombstoneIsNewest() ? state.getTombstone() : log.last();
  }

  private boolean tombstoneIsNewest() {
    return RECENCY.compare(state.getTombstone(), log.last()) > 0;
  }

  SurveyReply.Builder holdings() {
    var reply = SurveyReply.newBuilder().setLast(newest()).setIsTombstone(tombstoneIsNewest());
    if (!tombstoneIsNewest() && log.membershipIndex() > log.commit()) {
      reply.setBeforeChange(log.positionAt(log.membershipIndex() - 1));
    }
    return reply;
  }

  private void answerSurvey(String from, RaftMessage message) {
    Survey survey = message.getSurvey();
    boolean honours = survey.hasLeave() && useLeaves(survey.getLeave(), message.getIncarnation());
    SurveyReply.Builder reply = holdings().setRound(survey.getRound()).setHonoursLeave(honours);
    send(from, replyTo(message).setSurveyReply(reply));
  }

  private void answerFetch(String from, RaftMessage message) {
    Fetch fetch = message.getFetch();
    Position last = fetch.getLast();
    FetchReply.Builder reply = FetchReply.newBuilder().setRound(fetch.getRound());
    if (fetch.getAfter() < log.baseIndex()) {
      wantSnapshot(from);
    } else if (fetch.getAfter() < last.getIndex() && log.holds(last.getIndex(), last.getTerm())) {
      int bytes =
          settings.maxAppendBytes() * Math.clamp(fetch.getAppends(), 1, settings.maxInflight());
      reply.setAppend(log.slice(fetch.getAfter(), last.getIndex(), bytes));
    } else {
      // No entries are wanted, or that log is gone and the asker will survey again.
      return;
    }
    send(from, replyTo(message).setFetchReply(reply));
  }

  /** Tells a replica that it is no member, if that is committed and nothing later undoes it. */
  void reportRemoval(String name) {
    Position settled = state.getRemoved() ? state.getTombstone() : log.positionAt(log.commit());
    if (settled.getIndex() > 0
        && !Members.includes(settled.getMembership(), name)
        && !Members.includes(log.membership(), name)) {
      send(name, message().setRemoval(settled));
    }
  }

  /**
   * With no leader to call it back, a replica that a stale removal has met comes back by itself.
   */
  void takeListing(Position listed) {
    recoveryHints = recoveryHints.toBuilder().setListed(listed).build();
    if (state.getRemoved() && isListedAfter(state.getTombstone())) {
      update(state.toBuilder().setRemoved(false));
      follow().hurry();
    }
  }

  private boolean isListedAfter(Position removal) {
    Position listed = recoveryHints.getListed();
    return Members.includes(listed.getMembership(), self)
        && listed.getIndex() > Recovering.asListed(removal);
  }

  private void acceptRemoval(Position position) {
    // A newer log than the sender's may have added this replica since.
    if (state.getRemoved() || RECENCY.compare(position, newest()) < 0 || isListedAfter(position)) {
      return;
    }
    update(
        HardState.newBuilder()
            .setTerm(Math.max(term(), position.getTerm()))
            .setVote(self)
            .setTombstone(position)
            .setRemoved(true));
    log.restartAt(Position.getDefaultInstance());
    // What this start has acknowledged is no longer true of it.
    settings = settings.withIncarnation(random.nextLong() | 1);
    become(new Removed());
  }

  /**
   * A snapshot holds only committed entries, so it is good whoever sent it and however long ago.
   */
  boolean install(String from, RaftMessage message) {
    if (!message.hasSnapshot() || state.getRemoved() || contradicts(message)) {
      return false;
    }
    observeTerm(message.getTerm());
    Position position = message.getSnapshot();
    boolean needed =
        position.getIndex() > log.commit() && !log.holds(position.getIndex(), position.getTerm());
    if (needed) {
      check(roleState.role() != RaftRole.LEADER, "a leader holds every committed entry");
      log.restartAt(position);
      if (roleState instanceof Candidate) {
        follow();
      }
    }
    log.commitThrough(position.getIndex());
    roleState.receive(from, message);
    return needed;
  }

  boolean learn(List<Entry> committed) {
    Entry first = committed.getFirst();
    if (first.getIndex() > log.commit() + 1 || committed.stream().anyMatch(log::rulesOut)) {
      return false;
    }
    observeTerm(committed.getLast().getTerm());
    log.merge(committed);
    log.commitThrough(committed.getLast().getIndex());
    if (roleState instanceof Candidate) {
      follow();
    }
    return true;
  }

  private void update(HardState.Builder next) {
    if (next.getTerm() > term()) {
      favourites.clear();
    }
    state = next.build();
    output.save(state);
  }
}
