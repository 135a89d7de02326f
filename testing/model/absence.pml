/*
 * A logged absence, which raft.pml includes if ABSENTEES is defined. journal/logged-absence.md
 * has the rule. Quorums do not change. An absence withholds steps, and adds one: a short survey.
 *
 * A replica may act on its release as soon as the store has it, and may release at any time. That
 * covers a store that is down or loses replies, and a release that a disk forgot.
 *
 * Bounds:  ABSENTEES (the set that may be named),
 *          NAMED (the run starts from a confirmed absence of ABSENTEES),
 *          LED (the run starts with replica 0 leading term 1, whose first entry everyone holds),
 *          RELEASERS (the set that may release; everyone if undefined),
 *          SILENT (the set that takes no step and answers nobody),
 *          NO_STALE_QUORUM (also assert that no quorum of proven replicas lacks a commit),
 *          NO_COMMANDS (a leader logs only its first entry and changes, which stand for commands),
 *          LEAVE (there is no store, and replica 0 is the leaver; see leave.pml),
 *          KEEP (the absence is never changed),
 *          RENEW (a confirmed absence may be renewed twice, which binds the released again),
 *          TWIN (replica 0 is started elsewhere, and later its first machine comes back, proven),
 *          TWO_LOSSES (replica 0 goes back, and replica 1 is emptied too).
 * Broken rules, each of which must fail:
 *          COUNT_ACK, COUNT_VOTE, GIVE_ACK, GIVE_VOTE, UNSYNCED_LEADER, UNCONFIRMED,
 *          CONFIRM_BY_QUORUM, END_AT_ONCE, END_UNCOMMITTED, RENAME_AT_ONCE, CHANGE_CONFIRMED,
 *          NO_STORE, OWN_RELEASE, READ_EARLY, ABSENT_SURVEYS, SKIP_PRESENT, NO_CLAIM, ONE_WORD,
 *          STORE_FORGETS, RENEWAL_UNCONFIRMED, ONE_RENEWAL,
 *          BOTH_REBOOTED (a release is no obstacle if every present member is unproven),
 *          RETURNER (an absent replica does without present ones that have no release).
 * Goals, each of which must be reached: see absence-goals.pml.
 */

#ifndef RELEASERS
#define RELEASERS EVERYONE
#endif

#ifndef SILENT
#define SILENT 0
#endif
#define IS_RUNNING(n) !HAS(SILENT, n)

/* Fails as soon as an election could lose a commit, so that the bounds need not allow for one. */
#ifdef NO_STALE_QUORUM
hidden byte stale;
inline checkQuorums() {
  for (i : 1 .. made) {
    stale = 0;
    for (j : 0 .. REPLICAS - 1) {
      stale = stale | (r[j].proven && !HOLDS(LAST(j), i) -> BIT(j) : 0)
    }
    assert(!HAS(sealed, i) || !QUORUM(stale, entry[i].voters))
  }
}
#else
#define checkQuorums() skip
#endif

#define PRESENT(e) (entry[e].members & ~entry[e].absent)
#define RELEASED(e) entry[entry[e].absence].released
#ifdef RENEW
#define RELEASED_AT(e, n) \
  (n == 0 -> RELEASED(e) : entry[entry[e].absence].releasedAgain[n >> 1])
#define RELEASED_NOW(e) RELEASED_AT(e, entry[e].renewals)
#if defined(ONE_RENEWAL)
#define COUNTS(e, n) (n >= entry[e].renewalsConfirmed && n <= entry[e].renewals)
#elif defined(RENEWAL_UNCONFIRMED)
#define COUNTS(e, n) (n >= entry[e].renewals)
#else
#define COUNTS(e, n) (n >= entry[e].renewalsConfirmed)
#endif
#define RELEASED_SINCE(e) \
  ((COUNTS(e, 0) -> RELEASED(e) : 0) | (COUNTS(e, 1) -> RELEASED_AT(e, 1) : 0) | \
   (COUNTS(e, 2) -> RELEASED_AT(e, 2) : 0))
#define IS_RENEWING(e) (entry[e].renewals != entry[e].renewalsConfirmed)
#define setRenewals(all, confirmedOnes) \
  entry[made].renewals = all; entry[made].renewalsConfirmed = confirmedOnes
#define inheritRenewals() setRenewals(entry[TIP].renewals, entry[TIP].renewalsConfirmed)
#define confirmRenewals(is) \
  entry[made].renewalsConfirmed = (is -> entry[made].renewals : entry[made].renewalsConfirmed)
#else
#define RELEASED_NOW(e) RELEASED(e)
#define RELEASED_SINCE(e) RELEASED(e)
#define IS_RENEWING(e) false
#define setRenewals(all, confirmedOnes) skip
#define inheritRenewals() skip
#define confirmRenewals(is) skip
#endif
#ifdef LEAVE
#include "leave.pml"
#define BINDS(n) (n == 0)
#else
#include "no-leave.pml"
#define BINDS(n) !HAS(entry[LAST(n)].absent, n)
#define RELEASE_STEPS STEP(MAY_RELEASE, release())
#endif
#define IS_BOUND(n) \
  (entry[LAST(n)].absent != 0 && BINDS(n) && \
   (!HAS(RELEASED_NOW(LAST(n)), n) || IS_FENCED(n)))
#define SHUNNED(n) (IS_BOUND(n) -> entry[LAST(n)].absent : 0)

/* ---- What a bound replica withholds. ---- */

#ifdef COUNT_ACK
#define COUNTED_ACKS(leader, e) entry[e].acked
#else
#define COUNTED_ACKS(leader, e) (entry[e].acked & ~SHUNNED(leader))
#endif

#ifdef COUNT_VOTE
#define COUNTED_VOTES r[ME].heard
#else
#define COUNTED_VOTES (r[ME].heard & ~SHUNNED(ME))
#endif

#ifdef GIVE_ACK
#define MAY_ACK(leader) true
#else
#define MAY_ACK(leader) !HAS(SHUNNED(ME), leader)
#endif

#ifdef GIVE_VOTE
#define MAY_BACK(candidate) true
#else
/* A newer log with another absence, or with none, shows that this one is over. */
#define MAY_BACK(candidate) \
  (!HAS(SHUNNED(ME), candidate) || entry[r[candidate].log].absent == 0 || \
   entry[r[candidate].log].absence != entry[LAST(ME)].absence)
#endif

/* Released or not, a leader with an absence in its log commits only what it has synced. */
#ifdef UNSYNCED_LEADER
#define HAS_SYNCED(leader, e) true
#else
#define HAS_SYNCED(leader, e) (entry[LAST(leader)].absent == 0 || HAS(entry[e].acked, leader))
#endif

/* ---- An earlier generation. Every message carries the generations that its sender knows. ---- */

#ifdef TWIN
Replica first;  /* replica 0 as it was left on its first machine */
byte moves;     /* 1 once it has started elsewhere, and 2 once the first machine is back */
byte informed;  /* replicas that know of the later generation */
byte informing; /* entries that they made */
byte outdated;  /* entries that the first machine made after its return */
byte claimed;   /* absences for which the later generation has written a claim */

#define IS_OUTDATED(n) (n == 0 && moves == 2)
#define HEEDS(a, b) !((IS_OUTDATED(a) && HAS(informed, b)) || (IS_OUTDATED(b) && HAS(informed, a)))
#define HEEDS_ENTRY(e) \
  !((IS_OUTDATED(ME) && HAS(informing, e)) || (HAS(informed, ME) && HAS(outdated, e)))
#define IS_MEANT_FOR_ME(e) (ME != 0 || HAS(informing, e))
#define tell(from, to) informed = informed | (HAS(informed, from) << (to))
#define readEntry(e) informed = informed | (HAS(informing, e) << ME)
#define markEntry() \
  informing = informing | (HAS(informed, ME) << made); \
  outdated = outdated | (IS_OUTDATED(ME) << made)
#define claim(e) claimed = claimed | ((ME == 0) << entry[e].absence)
#ifdef NO_CLAIM
#define IS_FENCED(n) false
#else
#define IS_FENCED(n) (IS_OUTDATED(n) && HAS(claimed, entry[LAST(n)].absence))
#endif

inline move() {
  restart();
  first.term = r[0].term; first.log = r[0].log; first.voted = r[0].voted;
  moves = 1; informed = BIT(0);
  wipe(); distrust()
}

inline comeBack() {
  restart();
  r[0].term = first.term; r[0].log = first.log; r[0].voted = first.voted; r[0].proven = 1;
  first.term = 0; first.log = 0; first.voted = 0;
  moves = 2; informed = informed & ~BIT(0)
}

#define TWIN_STEPS \
  STEP(ME == 0 && moves == 0, move()) \
  STEP(ME == 0 && moves == 1, comeBack()) \
  STEP(moves == 1 && r[ME].role == LEADER && !HAS(informed, ME), tell(0, ME))
#else
#define HEEDS(a, b) true
#define HEEDS_ENTRY(e) true
#define IS_MEANT_FOR_ME(e) true
#define tell(from, to) skip
#define readEntry(e) skip
#define markEntry() skip
#define claim(e) skip
#define IS_FENCED(n) false
#define TWIN_STEPS
#endif

/* ---- The log: named, confirmed, withdrawn, ended. Each waits for the last to commit. ---- */

#define AWAITS_CONFIRMATION(e) (entry[e].absent != 0 && !entry[e].confirmed)
#define AWAITS_PLEDGES(e) (AWAITS_CONFIRMATION(e) || IS_RENEWING(e))

/* A leader's `heard` is the proven members that have synced the last change. */
#define WOULD_PLEDGE(t, e) \
  (AWAITS_PLEDGES(tip[t]) && entry[e].change == entry[tip[t]].change && \
   HAS(PRESENT(e), ME))

inline inheritAbsence() {
  entry[made].change = entry[TIP].change;
  entry[made].absence = entry[TIP].absence;
  entry[made].absent = entry[TIP].absent;
  entry[made].confirmed = entry[TIP].confirmed;
  inheritRenewals();
  markEntry()
}

inline logChange(newVoters, newMembers, isConfirmed) {
  extend(newVoters, newMembers);
#ifdef CHANGES
  entry[made].former = (entry[made].change == made -> entry[made].former : entry[made].voters);
#endif
  entry[made].change = made;
  entry[made].confirmed = isConfirmed;
  r[ME].heard = 0
}

#ifdef CHANGE_CONFIRMED
#define STAYS_CONFIRMED entry[made].confirmed
#else
#define STAYS_CONFIRMED 0
#endif
inline changeMembers(newVoters, newMembers) {
  logChange(newVoters, newMembers, STAYS_CONFIRMED);
  commitFor(ME)
}

inline setConfirmed(isConfirmed) {
  logChange(entry[TIP].voters, entry[TIP].members, isConfirmed);
  confirmRenewals(isConfirmed);
  commitFor(ME)
}

#ifdef RENEW
inline renew() {
  logChange(entry[TIP].voters, entry[TIP].members, 1);
  entry[made].renewals++;
  commitFor(ME)
}
#define RENEW_STEPS \
  STEP(MAY_APPEND && SETTLED && entry[TIP].confirmed && entry[TIP].renewals < 2, renew())
#else
#define RENEW_STEPS
#endif

/* Naming nobody ends the absence. */
inline name(set) {
  logChange(entry[TIP].voters, entry[TIP].members, 0);
  entry[made].absent = set;
  entry[made].absence = (set == 0 -> 0 : made);
  setRenewals(0, 0);
  commitFor(ME)
}

#ifdef KEEP
#define MAY_EDIT false
#else
#define MAY_EDIT MAY_APPEND
#endif

#ifdef RENAME_AT_ONCE
#define MAY_RENAME true
#else
#define MAY_RENAME !entry[TIP].confirmed
#endif
#define MAY_NAME(set) \
  (MAY_EDIT && SETTLED && MAY_RENAME && ((set) & ~ABSENTEES) == 0 && !HAS(set, ME) && \
   QUORUM(~(set), entry[TIP].voters))

#ifdef CONFIRM_BY_QUORUM
#define ALL_PLEDGED true
#else
#define ALL_PLEDGED ((PRESENT(TIP) & ~r[ME].heard) == 0)
#endif
#define MAY_CONFIRM (MAY_EDIT && SETTLED && AWAITS_PLEDGES(TIP) && ALL_PLEDGED)

#define MAY_WITHDRAW (MAY_EDIT && SETTLED && entry[TIP].confirmed)

#if defined(END_AT_ONCE)
#define MAY_END (MAY_EDIT && SETTLED && entry[TIP].absent != 0)
#elif defined(END_UNCOMMITTED)
#define MAY_END (MAY_EDIT && r[ME].commit != 0 && AWAITS_CONFIRMATION(TIP))
#else
#define MAY_END (MAY_EDIT && SETTLED && AWAITS_CONFIRMATION(TIP))
#endif

/* ---- The store. ---- */

#define MAY_RELEASE (HAS(RELEASERS, ME) && r[ME].proven && IS_BOUND(ME) && !IS_FENCED(ME))
inline release() {
#ifdef RENEW
  if
  :: entry[LAST(ME)].renewals == 0 -> RELEASED(LAST(ME)) = RELEASED(LAST(ME)) | BIT(ME)
  :: else ->
     entry[entry[LAST(ME)].absence].releasedAgain[entry[LAST(ME)].renewals >> 1] =
       RELEASED_NOW(LAST(ME)) | BIT(ME)
  fi;
#else
  RELEASED(LAST(ME)) = RELEASED(LAST(ME)) | BIT(ME);
#endif
  if
  :: r[ME].role == LEADER -> commitFor(ME)
  :: else
  fi
}

#ifdef STORE_FORGETS
#define MAY_FORGET HAS(entry[0].released, ME)
#else
#define MAY_FORGET false
#endif

/* ---- The short survey. `doubted` is those that answered it as unproven, itself included. ---- */

#ifdef RETURNER
#define MAY_BE_SKIPPED EVERYONE
#define MAY_RETURN \
  (!IS_PRESENT && r[ME].doubted == BIT(ME) && (r[ME].heard & PRESENT(BEST)) != 0 && \
   (RELEASED_SINCE(BEST) & ~r[ME].heard) == 0)
#else
#define MAY_BE_SKIPPED ABSENTEES
#define MAY_RETURN false
#endif
#define IS_EXCUSED r[ME].excused
#define forgetSurvey(n) r[n].doubted = 0; r[n].excused = 0; forgetDisks(n); forgetAsking(n)

#ifdef UNCONFIRMED
#define IS_IN_FORCE (entry[BEST].absent != 0)
#else
#define IS_IN_FORCE entry[BEST].confirmed
#endif

#ifdef ABSENT_SURVEYS
#define IS_PRESENT true
#else
#define IS_PRESENT HAS(PRESENT(BEST), ME)
#endif

#ifdef SKIP_PRESENT
#define ALL_ANSWERED QUORUM(r[ME].heard, entry[BEST].voters)
#else
#define ALL_ANSWERED ((PRESENT(BEST) & ~r[ME].heard) == 0)
#endif

#ifdef READ_EARLY
byte readAtStart[REPLICAS];
#define noteStart() readAtStart[ME] = entry[0].released
#else
#define noteStart() skip
#endif

#if defined(LEAVE)
#define NONE_RELEASED IS_UNRELEASED
#elif defined(NO_STORE)
#define NONE_RELEASED true
#elif defined(BOTH_REBOOTED)
#define NONE_RELEASED \
  ((PRESENT(BEST) & ~r[ME].doubted) == 0 || (RELEASED(BEST) & r[ME].doubted & PRESENT(BEST)) == 0)
#elif defined(OWN_RELEASE)
#define NONE_RELEASED !HAS(RELEASED(BEST), ME)
#elif defined(READ_EARLY)
#define NONE_RELEASED ((readAtStart[ME] & r[ME].doubted) == 0)
#else
#define NONE_RELEASED ((RELEASED_SINCE(BEST) & r[ME].doubted & PRESENT(BEST)) == 0)
#endif

/* This guard only withholds, and only TWO_LOSSES needs it, so the other searches do without. */
#ifdef TWO_LOSSES
byte emptied; /* replicas whose disks never held the absence while proven */
byte heardEmptied[REPLICAS];
#define noteDisk(n) heardEmptied[ME] = heardEmptied[ME] | (emptied & (BIT(n) | BIT(ME)))
#define forgetDisks(n) heardEmptied[n] = 0
#define markEmptied(is) emptied = (ME == 1 && is -> BIT(1) : emptied & ~BIT(ME))
#else
#define noteDisk(n) skip
#define forgetDisks(n) skip
#define markEmptied(is) skip
#endif
#if defined(TWO_LOSSES) && !defined(ONE_WORD)
#define IS_SECONDED \
  ((r[ME].heard & ~r[ME].doubted) != 0 || \
   QUORUM(r[ME].heard & ~heardEmptied[ME], entry[BEST].voters))
#else
#define IS_SECONDED true
#endif

inline noteAnswer(n) {
  r[ME].doubted = r[ME].doubted | BIT(ME) | (r[n].proven -> 0 : BIT(n));
  r[ME].excused = 0;
  noteDisk(n);
  tell(n, ME); tell(ME, n)
}

#define MAY_EXCUSE \
  (r[ME].role == SURVEYING && !r[ME].excused && (ASKED & ~r[ME].heard) != 0 && IS_IN_FORCE && \
   ((IS_PRESENT && ALL_ANSWERED && IS_SECONDED && NONE_RELEASED) || MAY_RETURN))
inline excuse() {
  claim(BEST);
  r[ME].excused = 1
}

/* An old disk holds any earlier part of this log. Late appends supply those that diverge. */
#define MAY_GO_BACK(e) (MAY_LOSE_DATA && e != r[ME].log && HOLDS(r[ME].log, e))
inline goBack(e) {
  restart(); wipe(); distrust();
  r[ME].log = e; r[ME].term = entry[e].term
}

inline beginLed() {
  made = 1; highest = 1; tip[1] = 1; sealed = BIT(1);
  entry[1].term = 1; entry[1].path = 3;
  entry[1].voters = entry[0].voters; entry[1].members = entry[0].members;
  entry[1].absent = entry[0].absent; entry[1].confirmed = entry[0].confirmed;
  r[0].role = LEADER; r[0].commit = 1;
  for (i : 0 .. REPLICAS - 1) {
    r[i].term = 1; r[i].log = 1; r[i].voted = 1
  }
}

#include "absence-goals.pml"

#define ABSENCE_STEPS \
  STEP(MAY_NAME(BIT(0)), name(BIT(0))) \
  STEP(MAY_NAME(BIT(1)), name(BIT(1))) \
  STEP(MAY_NAME(BIT(2)), name(BIT(2))) \
  STEP(SIZE(ABSENTEES) > 1 && MAY_NAME(ABSENTEES), name(ABSENTEES)) \
  STEP(REPLICAS > 3 && MAY_NAME(BIT(REPLICAS - 1)), name(BIT(REPLICAS - 1))) \
  STEP(MAY_CONFIRM, setConfirmed(1)) \
  STEP(MAY_WITHDRAW, setConfirmed(0)) \
  STEP(MAY_END, name(0)) \
  RENEW_STEPS \
  RELEASE_STEPS \
  STEP(MAY_FORGET, entry[0].released = entry[0].released & ~BIT(ME)) \
  STEP(MAY_EXCUSE, excuse()) \
  TWIN_STEPS \
  GOAL_STEPS
