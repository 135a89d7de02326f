package gavel.consensus;

import static gavel.consensus.RaftLog.RECENCY;

import gavel.protocol.Epoch;
import gavel.protocol.raft.Absence;
import gavel.protocol.raft.Fetch;
import gavel.protocol.raft.Membership;
import gavel.protocol.raft.Position;
import gavel.protocol.raft.RaftMessage;
import gavel.protocol.raft.RecoveryHints;
import gavel.protocol.raft.Survey;
import gavel.protocol.raft.SurveyReply;
import gavel.protocol.raft.Waiver;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Proves a replica without a leader.
 *
 * <p>Whatever an earlier start of this replica promised, it promised to some other member. So it
 * asks every member, in rounds, until two rounds in a row are answered by the same incarnations. No
 * member lost its memory between those rounds, so the second shows every term and entry that the
 * forgotten promises can still help to win or commit. The replica adopts the highest term and the
 * most up-to-date log.
 *
 * <p>A voter whose removal has yet to commit can still win, so it counts as a member.
 *
 * <p>It can do without those that a confirmed absence names, since the bound have promised them
 * nothing. That holds only if each unproven member that answers is bound, and was never released. A
 * leaver is released as it is proven, so its last round has each fellow note the leave as used.
 *
 * <p>An old disk may name members that have all gone, or so few that all their disks may be old. So
 * the replica first waits for its host's recovery hints, and never takes the word of so few.
 */
final class Recovering implements RoleState {
  private record Answer(String from, long incarnation, boolean proven, SurveyReply holdings) {
    Position last() {
      return holdings.getLast();
    }

    boolean knowsMembers() {
      return Members.known(last().getMembership());
    }
  }

  private static final Comparator<Answer> USEFULNESS =
      Comparator.comparing(Answer::last, RECENCY)
          .thenComparing(answer -> !answer.holdings().getIsTombstone())
          .thenComparing(Answer::knowsMembers);

  /** In election timeouts. A command that has given up must not take effect some other day. */
  private static final int WAIVER_LIFE = 30;

  private final RaftState state;
  private final RaftLog log;
  private final LogFetch fetch;
  // An old disk may name the wrong members, so anyone who is mentioned or who asks is asked too.
  private final Set<String> contacts = new TreeSet<>();
  private Map<String, Answer> earlier = new TreeMap<>();
  private Map<String, Answer> answers = new TreeMap<>();
  private long round;
  private long nextAsk;
  private Waiver waiver = Waiver.getDefaultInstance();
  private long waiverEnds;
  // For a lost member's answer.
  private long deadline;
  private @Nullable Answer donor;
  private @Nullable ReleaseQuery query;
  // This replica's own, which this round's questions name.
  private Absence leave = Absence.getDefaultInstance();

  Recovering(RaftState state) {
    this.state = state;
    log = state.log;
    fetch = new LogFetch(state);
    startRound();
  }

  @Override
  public RaftRole role() {
    return RaftRole.RECOVERING;
  }

  @Override
  public void enter() {
    tick();
  }

  /** The term rises first, so that whoever is proven or elected with this one's help takes it. */
  void vouch(Waiver given) {
    state.observeTerm(given.getTerm());
    waiverEnds = state.now() + (long) WAIVER_LIFE * state.settings.electionTicks();
    if (!given.equals(waiver)) {
      waiver = given;
      contacts.addAll(given.getHoldersList());
      startRound();
    }
  }

  List<String> awaited() {
    return silent(newest()).stream().filter(name -> !isLost(name)).toList();
  }

  boolean isSurveying() {
    return donor == null;
  }

  /** The member whose log it is fetching. */
  Optional<String> donor() {
    return Optional.ofNullable(donor).map(Answer::from);
  }

  private void startRound() {
    leave = answers.isEmpty() ? Absence.getDefaultInstance() : leaveIn(newest());
    earlier = answers;
    answers = new TreeMap<>();
    donor = null;
    query = null;
    round = state.nextSurveyRound();
    deadline = state.now() + state.settings.electionTicks();
  }

  private Absence leaveIn(Answer answer) {
    return Absentees.leaveOf(answer.last().getMembership(), state.self);
  }

  /** The answers of the other present members. */
  private Stream<Answer> fellows(Membership members) {
    return answers.values().stream()
        .filter(it -> !it.from().equals(state.self))
        .filter(it -> Absentees.present(members).contains(it.from()));
  }

  @Override
  public void tick() {
    if (state.now() >= waiverEnds) {
      waiver = Waiver.getDefaultInstance();
    }
    if (donor == null) {
      endRoundIfAnswered();
    } else if (fetch.timeOut()) {
      startRound();
    }
  }

  @Override
  public void peerLost(String name) {
    if (donor != null && donor.from().equals(name)) {
      startRound();
    }
  }

  @Override
  public void flush() {
    if (donor != null) {
      fetch.flush(donor.from(), donor.last(), round);
      return;
    }
    if (state.now() < nextAsk) {
      return;
    }
    nextAsk = state.now() + state.settings.heartbeatTicks();
    contacts.addAll(Members.all(own().last().getMembership()));
    contacts.addAll(unsettledVoters(newest()));
    contacts.addAll(Members.all(state.recoveryHints.getListed().getMembership()));
    Survey.Builder survey = Survey.newBuilder().setRound(round);
    if (leave.hasLeaver()) {
      survey.setLeave(leave.getNamed());
    }
    for (String contact : contacts) {
      if (!contact.equals(state.self) && !answers.containsKey(contact)) {
        state.send(contact, state.message().setSurvey(survey));
      }
    }
    if (state.now() >= deadline) {
      fetchAhead();
    }
  }

  /**
   * A member is away, and the others have little to do. This fetch names no entries, so it gets
   * only a snapshot, and only if this log is too short to be continued.
   */
  private void fetchAhead() {
    Fetch.Builder ahead = Fetch.newBuilder().setAfter(log.lastIndex());
    answers.values().stream()
        .max(USEFULNESS)
        .filter(newest -> RECENCY.compare(newest.last(), own().last()) > 0)
        .ifPresent(newest -> state.send(newest.from(), state.message().setFetch(ahead)));
  }

  @Override
  public void receive(String from, RaftMessage message) {
    switch (message.getBodyCase()) {
      case SURVEY, VOTE_REQUEST -> contacts.add(from);
      case SURVEY_REPLY -> {
        SurveyReply reply = message.getSurveyReply();
        if (reply.getRound() == round && donor == null) {
          answers.putIfAbsent(
              from, new Answer(from, message.getIncarnation(), message.getProven(), reply));
          contacts.addAll(Members.all(reply.getLast().getMembership()));
          endRoundIfAnswered();
        }
      }
      case FETCH_REPLY -> {
        if (donor != null && message.getFetchReply().getRound() == round) {
          fetch.receive(message.getFetchReply());
          adopt(donor);
        }
      }
      case SNAPSHOT -> {
        // The log may have been replaced.
        if (donor != null) {
          takeFrom(donor);
        }
      }
      default -> {}
    }
  }

  private Answer own() {
    return new Answer(state.self, state.settings.incarnation(), false, state.holdings().build());
  }

  private Answer newest() {
    Answer newest = own();
    for (Answer answer : answers.values()) {
      if (USEFULNESS.compare(answer, newest) > 0) {
        newest = answer;
      }
    }
    return newest;
  }

  /**
   * The voters from before the newest log's last change of members, if they may yet elect one who
   * lacks that change. See journal/bugs/survey-skips-an-uncommitted-removal.md.
   */
  private List<String> unsettledVoters(Answer newest) {
    Position before = newest.holdings().getBeforeChange();
    List<String> voters = before.getMembership().getVotersList();
    Position listed = state.recoveryHints.getListed();
    boolean isListed =
        listed.getIndex() > asListed(before)
            && listed
                .getMembership()
                .getVotersList()
                .equals(newest.last().getMembership().getVotersList());
    // A log that ends in the same term is a prefix of the newest, so it has the same last change.
    boolean isCommitted =
        answers.values().stream()
            .filter(it -> it.last().getTerm() == newest.last().getTerm())
            .filter(it -> it.last().getIndex() > before.getIndex())
            .anyMatch(it -> !it.holdings().hasBeforeChange());
    // Of an even number, the removed one and those who have forgotten their votes are no quorum.
    boolean isOutvoted =
        voters.size() % 2 == 0
            && answers.values().stream()
                .filter(it -> voters.contains(it.from()) && !it.from().equals(state.self))
                .map(Answer::last)
                .allMatch(it -> it.getTerm() == state.term() && it.getIndex() > before.getIndex());
    // A vouch's term is above any that a forgotten vote can win.
    return isListed || isCommitted || isOutvoted || waiver.getTerm() > 0 ? List.of() : voters;
  }

  /** Those whose answers count. */
  private Set<String> asked(Answer newest) {
    Set<String> asked = new TreeSet<>(Members.all(newest.last().getMembership()));
    asked.addAll(unsettledVoters(newest));
    return asked;
  }

  private Set<String> silent(Answer newest) {
    Set<String> silent = asked(newest);
    Position listed = state.recoveryHints.getListed();
    if (listed.getIndex() > asListed(newest.last())) {
      silent.addAll(Members.all(listed.getMembership()));
    }
    silent.addAll(waiver.getHoldersList());
    silent.removeAll(answers.keySet());
    silent.remove(state.self);
    return silent;
  }

  /** The directory lifts an index to its term's epoch, since a vouch may have shortened the log. */
  static long asListed(Position position) {
    return Epoch.lift(position.getIndex(), Epoch.of(position.getTerm()));
  }

  private boolean isLost(String name) {
    return waiver.getLostList().contains(name);
  }

  /** A lost or absent member has one timeout in which to answer, in case it can after all. */
  private boolean isAnswered(Answer newest) {
    return silent(newest).stream()
        .allMatch(name -> (isLost(name) || isExcusable(newest, name)) && state.now() >= deadline);
  }

  private boolean isExcusable(Answer newest, String name) {
    Membership members = newest.last().getMembership();
    return waiver.equals(Waiver.getDefaultInstance())
        && members.getAbsence().getConfirmed()
        && Absentees.isAbsent(members, name)
        && Absentees.binds(members, state.self);
  }

  private List<String> unproven(Membership members) {
    return Absentees.present(members).stream()
        .filter(name -> !answers.containsKey(name) || !answers.get(name).proven())
        .toList();
  }

  /** One unproven disk is not believed alone. */
  private boolean mayRelyOnAbsence(Membership members) {
    List<String> unproven = unproven(members);
    return (!members.getAbsence().hasLeaver()
            || fellows(members).allMatch(it -> it.holdings().getHonoursLeave()))
        && unproven.stream().allMatch(name -> Absentees.binds(members, name))
        && (unproven.size() < Absentees.present(members).size()
            || Members.isQuorum(members, name -> holdsAbsence(name, members)));
  }

  private boolean holdsAbsence(String name, Membership members) {
    return answers.containsKey(name)
        && answers.get(name).last().getMembership().getAbsence().getId()
            == members.getAbsence().getId();
  }

  Optional<ReleaseQuery> releaseQuery() {
    return Optional.ofNullable(query);
  }

  void answer(ReleaseQuery asked, Set<String> released) {
    endRoundIfAnswered();
    if (donor != null || !asked.equals(query)) {
      return;
    }
    if (unproven(newest().last().getMembership()).stream().anyMatch(released::contains)) {
      startRound();
    } else {
      takeFrom(newest());
    }
  }

  private void endRoundIfAnswered() {
    if (donor != null) {
      return;
    }
    query = null;
    answers.put(state.self, own());
    Answer newest = newest();
    Membership members = newest.last().getMembership();
    if (!newest.knowsMembers() || !isAnswered(newest)) {
      // A laggard may have caught up since it answered, so that the removed voter is not needed.
      boolean awaitsOnlyRemoved = awaited().stream().noneMatch(it -> Members.includes(members, it));
      if (state.now() >= deadline && awaitsOnlyRemoved && !unsettledVoters(newest).isEmpty()) {
        startRound();
      }
      return;
    }
    if (!hasRecoveryHints(newest.last()) || !reachesTheArchive(newest.last())) {
      if (state.now() >= deadline) {
        startRound();
      }
      return;
    }
    boolean skipsAbsent = !silent(newest).stream().allMatch(this::isLost);
    if (leave.getId() != leaveIn(newest).getId()) {
      startRound();
      nextAsk = 0;
    } else if (newest.holdings().getIsTombstone()
        || !Members.includes(members, state.self)
        || !(skipsAbsent
            ? mayRelyOnAbsence(members)
            : mostVotersRemember(members) || quorumIsLost(members))) {
      // Nothing can be adopted yet. The next round waits for its turn.
      startRound();
    } else if (!sameIncarnations(asked(newest))) {
      startRound();
      nextAsk = 0;
    } else if (skipsAbsent && members.getAbsence().hasStore()) {
      query =
          new ReleaseQuery(
              state.settings.incarnation(),
              round,
              members.getAbsence(),
              Absentees.present(members),
              newest.last().getTerm());
    } else {
      takeFrom(newest);
    }
  }

  private void takeFrom(Answer newest) {
    donor = newest;
    query = null;
    fetch.begin(newest.last());
    adopt(newest);
  }

  /**
   * A new group has no past that could be forgotten, and an operator's word replaces recovery
   * hints.
   */
  private boolean hasRecoveryHints(Position newest) {
    if (!waiver.equals(Waiver.getDefaultInstance())) {
      return true;
    }
    boolean seconded =
        Members.all(newest.getMembership()).stream()
            .anyMatch(member -> !member.equals(state.self) && remembers(member));
    RecoveryHints hints = state.recoveryHints;
    boolean mayAllBeOld =
        !seconded || Members.all(newest.getMembership()).size() <= hints.getMinority();
    return (newest.getIndex() == 0 && (seconded || state.isFounding()))
        || (hints.getAsked() && (!mayAllBeOld || hints.getMayBeAlone()));
  }

  /** Only a vouch that does without the archive gives up what that holds. */
  private boolean reachesTheArchive(Position newest) {
    RecoveryHints hints = state.recoveryHints;
    if (waiver.getTerm() > 0 && !waiver.getFromArchive()) {
      return true;
    }
    return (hints.getArchiveRead() || !waiver.getFromArchive())
        && RECENCY.compare(newest, hints.getArchived()) >= 0;
  }

  private boolean remembers(String member) {
    return answers.containsKey(member) && answers.get(member).knowsMembers();
  }

  /** If most voters are blank, the group has moved on from them or has lost its data. */
  private boolean mostVotersRemember(Membership members) {
    return Members.isQuorum(members, this::remembers);
  }

  /** Whether the operator has named so many that a loss of commits is accepted. */
  private boolean quorumIsLost(Membership members) {
    return !Members.isQuorum(members, voter -> !isLost(voter));
  }

  private boolean sameIncarnations(Set<String> members) {
    for (String member : members) {
      Answer before = earlier.get(member);
      Answer after = answers.get(member);
      if (after != null
          && !member.equals(state.self)
          && (before == null || before.incarnation() != after.incarnation())) {
        return false;
      }
    }
    return true;
  }

  /** Finishes if the log has caught up with the donor's. */
  private void adopt(Answer from) {
    if (RECENCY.compare(log.last(), from.last()) < 0) {
      return;
    }
    state.found(from.last().getMembership());
    state.prove(fellows(from.last().getMembership()).findAny().isPresent() ? leave.getId() : 0);
    state.follow().hurry();
  }
}
