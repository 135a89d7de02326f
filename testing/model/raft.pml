/*
 * Gavel's Raft: elections, commits, changes of members, and recovery from empty and old disks.
 * testing/model/check lists the bounds that are checked; docs/consensus.md says what is abstracted away.
 *
 * Every entry ever made is a node in one tree, so a log is the id of its last entry (0 = empty).
 * Sets of replicas and of entries are bit masks. There are no message queues: whatever a leader
 * ever appended can arrive anywhere at any later time, and a vote or an acknowledgement still
 * counts after its sender has forgotten it.
 *
 * Bounds:  REPLICAS, VOTERS (the rest start as learners), TERMS, ENTRIES,
 *          FAULTS (restarts in a run; unlimited if undefined),
 *          STANDERS, VICTIMS (the sets that may stand and may fail; everyone if undefined),
 *          ONE_ORDER (a survey is answered from the highest replica down, and in no other order),
 *          OTHER_ORDER (likewise from the lowest up),
 *          CHANGES (allow promotion, removal and tombstones),
 *          GROW (the set that founds the group and adds the others; then disks may go back),
 *          WITNESS (replica 0's disk is copied and swapped, and a witness judges it),
 *          VOUCH (an operator names each wiped disk as lost, so a survey may end without it),
 *          ABSENTEES (the set that may be logged as absent; see absence.pml).
 * Broken rules, each of which must fail:
 *          NO_RECOVERY, UNSPENT_VOTE, EARLY_READMIT, ASK_QUORUM, ASK_ONCE, OVERLAPPING_CHANGES,
 *          WITNESS_INDEX, WITNESS_COUNT, WAIVE_ANY, OWN_WORD, WORD_OF_TWO, SKIP_REMOVED.
 */

#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define QUORUM(set, of) (2 * SIZE((set) & (of)) > SIZE(of))
#define EVERYONE (BIT(REPLICAS) - 1)
#define ME (_pid - 1)

#ifndef STANDERS
#define STANDERS EVERYONE
#endif
#ifndef VICTIMS
#define VICTIMS EVERYONE
#endif

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2
#define SURVEYING 3

typedef Entry {
  byte term;
  byte path;    /* itself and everything before it */
  byte voters;
  byte members; /* voters and learners */
#if defined(CHANGES) || defined(ABSENTEES)
  byte change;  /* the entry that made these members, or this absence */
#endif
#ifdef CHANGES
  byte former;  /* the voters before that */
#endif
  byte acked;   /* proven replicas that told its leader they had synced it */
#ifdef ABSENTEES
  unsigned absence : 3; /* the entry that named the absent */
  unsigned confirmed : 1;
  byte absent;
  byte released; /* in the store: who is no longer bound by the absence that this entry named */
#endif
#ifdef RENEW
  unsigned renewals : 2;
  unsigned renewalsConfirmed : 2;
  byte releasedAgain[2]; /* as `released`, after the first and second renewals */
#endif
}

typedef Replica {
  /* On disk. */
  unsigned term : 3;
  unsigned log : 3;
  unsigned tombstone : 3;
  unsigned voted : 1;
  unsigned proven : 1;
  /* In memory. */
  unsigned role : 2;
  unsigned commit : 3; /* a leader's newest commit */
  unsigned best : 3;   /* the newest log that a survey has seen */
#ifdef CHANGES
  unsigned least : 3;  /* the oldest among the others' */
#endif
#ifdef ABSENTEES
  unsigned excused : 1; /* the store has let this survey do without the absent */
  byte doubted;
#endif
  byte heard;          /* votes, or answers to a survey's second round */
  byte unsteady;       /* restarted between a survey's rounds */
  byte fresh;          /* entries made since an unproven start: any may be its readmission */
}

Entry entry[ENTRIES + 1];
Replica r[REPLICAS];
byte made;           /* entries so far */
byte tip[TERMS + 1]; /* the last entry of each term's leader, synced there or not */
byte sealed;         /* entries that their own leader committed */
byte damaged;        /* replicas that lost data and are not yet proven again */
byte faults;
byte highest;        /* the highest term so far */
hidden byte i, j;

#define HOLDS(log, e) HAS(entry[log].path, e)
#define NEWER(a, b) (entry[a].term > entry[b].term || (entry[a].term == entry[b].term && (a) > (b)))
#define LAST(n) (r[n].role == LEADER -> tip[r[n].term] : r[n].log)
#define NEWEST(n) (NEWER(r[n].tombstone, LAST(n)) -> r[n].tombstone : LAST(n))

/* The promise: an entry that was committed is in the log of every later leader. */
inline checkNothingIsLost() {
  for (i : 1 .. made) {
    for (j : 1 .. made) {
      assert(!(HAS(sealed, i) && entry[j].term > entry[i].term) || HOLDS(j, i))
    }
  }
}

#ifdef WITNESS
#include "witness.pml"
#else
#define synced() skip
#endif

#define TIP tip[r[ME].term]
#define BEST r[ME].best
#ifdef ABSENTEES
#include "absence.pml"
#else
#include "no-absence.pml"
#endif

/* Drops what a role kept in memory. */
inline forget() {
  if
  :: r[ME].role == LEADER ->
     for (i : 1 .. made) {
       entry[i].acked = (entry[i].term == r[ME].term -> 0 : entry[i].acked);
       for (j : 0 .. REPLICAS - 1) {
         r[j].fresh = r[j].fresh & ~(entry[i].term == r[ME].term -> BIT(i) & ~sealed : 0)
       }
     }
  :: else
  fi;
  r[ME].role = FOLLOWER; r[ME].commit = 0; r[ME].best = 0; r[ME].heard = 0; r[ME].unsteady = 0;
  forgetSurvey(ME)
#ifdef CHANGES
  ; r[ME].least = 0
#endif
}

inline raise(seen) {
  if
  :: seen > r[ME].term -> r[ME].term = seen; r[ME].voted = 0; synced()
  :: else
  fi
}

inline follow(later) {
  r[ME].log = LAST(ME);
  forget();
  raise(later)
}

inline store(e) {
  if
  :: !HOLDS(r[ME].log, e) -> r[ME].log = e; synced()
  :: else
  fi
}

/* ---- Elections. Pre-votes and leases only withhold these steps, so they are left out. ---- */

/* Voters are alike until one has stood, so that one may as well be replica 0. */
#if defined(WITNESS) || defined(TWIN) || defined(TWO_LOSSES) || defined(LEAVE)
#define IN_TURN true
#elif defined(NAMED)
#define IN_TURN (highest > 0 || ME == 0 || HAS(ABSENTEES, ME))
#else
#define IN_TURN (highest > 0 || ME == 0)
#endif
#define MAY_STAND(t) \
  (IN_TURN && HAS(STANDERS, ME) && t > r[ME].term && t <= highest + 1 && t <= TERMS && \
   r[ME].proven && HAS(entry[LAST(ME)].voters, ME))
inline stand(t) {
  highest = (t > highest -> t : highest);
  follow(t);
  r[ME].voted = 1; r[ME].role = CANDIDATE; r[ME].heard = BIT(ME)
}

#define MAY_VOTE(c) \
  (r[c].role == CANDIDATE && r[ME].proven && !NEWER(LAST(ME), r[c].log) && \
   MAY_BACK(c) && HEEDS(ME, c) && \
   (r[c].term > r[ME].term || (r[c].term == r[ME].term && !r[ME].voted)))
inline vote(c) {
  follow(r[c].term);
  r[ME].voted = 1; synced();
  tell(ME, c);
  r[c].heard = r[c].heard | BIT(ME)
}

/* A candidacy has no timeout: late votes count until the term rises or a leader is heard. */
#define HAS_WON (r[ME].role == CANDIDATE && QUORUM(COUNTED_VOTES, entry[r[ME].log].voters))
inline lead() {
  assert(tip[r[ME].term] == 0); /* one leader in a term */
  for (i : 1 .. made) {
    assert(!(HAS(sealed, i) && r[ME].term > entry[i].term) || HOLDS(r[ME].log, i))
  }
  if
  :: made < ENTRIES ->
     r[ME].role = LEADER; r[ME].heard = 0; tip[r[ME].term] = r[ME].log;
     append(entry[r[ME].log].voters, entry[r[ME].log].members)
  :: else
  fi
}

/* ---- Replication. ---- */

#define MAY_APPEND (r[ME].role == LEADER && made < ENTRIES)
#ifdef NO_COMMANDS
#define MAY_PROPOSE false
#else
#define MAY_PROPOSE MAY_APPEND
#endif
inline append(newVoters, newMembers) {
  extend(newVoters, newMembers);
  commitFor(ME)
}

inline extend(newVoters, newMembers) {
  made++;
  entry[made].term = r[ME].term;
  entry[made].path = entry[TIP].path | BIT(made);
  entry[made].voters = newVoters;
  entry[made].members = newMembers;
  inheritAbsence();
#ifdef CHANGES
  entry[made].change = (newMembers == entry[TIP].members && newVoters == entry[TIP].voters -> entry[TIP].change : made);
  entry[made].former = (entry[made].change == made -> entry[TIP].voters : entry[TIP].former);
#endif
  TIP = made;
  for (i : 0 .. REPLICAS - 1) {
    r[i].fresh = (r[i].proven -> 0 : r[i].fresh | BIT(made))
  }
}

inline commitFor(leader) {
  for (i : 1 .. made) {
    if
    :: entry[i].term == r[leader].term &&
       HAS_SYNCED(leader, i) &&
       QUORUM(COUNTED_ACKS(leader, i), entry[tip[r[leader].term]].voters) ->
       sealed = sealed | BIT(i);
       r[leader].commit = (i > r[leader].commit -> i : r[leader].commit);
       entry[i].acked = 0
    :: else
    fi
  }
  checkNothingIsLost(); checkQuorums()
}

/* Syncs the log of term t's leader through e, and acknowledges it. That leader does so too. */
#define MAY_ACCEPT(t, e) \
  (t <= TERMS && t >= r[ME].term && HOLDS(tip[t], e) && HEEDS_ENTRY(e) && \
   (t > r[ME].term || !HOLDS(r[ME].log, e) || \
    (r[ME].proven && (UNCOUNTED(t, e) || WOULD_PLEDGE(t, e)))))
#define UNCOUNTED(t, e) (entry[e].term == t && !HAS(sealed, e) && !HAS(entry[e].acked, ME))
hidden byte owner;
inline accept(t, e) {
  if
  :: r[ME].role != LEADER || t > r[ME].term -> follow(t)
  :: else
  fi;
  store(e); readEntry(e); noteReadmits(e);
  for (owner : 0 .. REPLICAS - 1) {
    if
    :: r[ME].proven && r[owner].role == LEADER && r[owner].term == t &&
       MAY_ACK(owner) && HEEDS(ME, owner) ->
       tell(ME, owner);
       r[owner].heard = r[owner].heard | (WOULD_PLEDGE(t, e) -> BIT(ME) : 0);
       for (i : 1 .. made) {
         entry[i].acked = entry[i].acked | (HOLDS(e, i) && UNCOUNTED(t, i) -> BIT(ME) : 0)
       }
       commitFor(owner)
    :: else
    fi
  }
}

/* ---- Changes of members: promote a learner or remove a member, one at a time. ---- */

#ifdef OVERLAPPING_CHANGES
#define SETTLED true
#elif defined(ABSENTEES)
#define SETTLED (r[ME].commit != 0 && entry[r[ME].commit].change == entry[TIP].change)
#else
#define SETTLED \
  (r[ME].commit != 0 && entry[r[ME].commit].voters == entry[TIP].voters && \
   entry[r[ME].commit].members == entry[TIP].members)
#endif
#define MAY_CHANGE(n) (MAY_APPEND && SETTLED && n != ME && HAS(entry[TIP].members, n))
#define MAY_PROMOTE(n) (MAY_CHANGE(n) && !HAS(entry[TIP].voters, n))
/* Never below the first number of voters, so that the damaged stay a minority. */
#define MAY_REMOVE(n) (MAY_CHANGE(n) && SIZE(entry[TIP].voters & ~BIT(n)) >= VOTERS)

/* The others join as learners, all in one entry to spare the search. */
#define MAY_ADD (MAY_APPEND && SETTLED && entry[TIP].members != EVERYONE)
/* Of five, they are promoted in one order, for the same reason. */
#define IS_NEXT_VOTER(n) (REPLICAS < 5 || entry[TIP].voters == BIT(n) - 1)

#ifdef GROW
#define MAY_RETIRE(e) false /* nobody is removed */
#else
#define MAY_RETIRE(e) \
  (HAS(sealed, e) && !HAS(entry[e].members, ME) && r[ME].tombstone == 0 && !NEWER(LAST(ME), e))
#endif
inline retire(e) {
  restart();
  raise(entry[e].term);
  r[ME].tombstone = e; r[ME].log = 0; r[ME].proven = 0; r[ME].voted = 0
}

/* ---- Becoming proven. ---- */

inline prove() {
  settleLeave(); noteProof(); markEmptied(false);
  forget();
  r[ME].proven = 1; r[ME].fresh = 0;
#ifndef UNSPENT_VOTE
  r[ME].voted = 1;
#endif
  damaged = damaged & ~BIT(ME); checkQuorums();
  synced()
}

/* The first way: a leader has committed an entry made since this start. */
#ifdef EARLY_READMIT
#define READMITS(e) true
#else
#define READMITS(e) HAS(sealed, e)
#endif
#define MAY_BE_READMITTED(e) \
  (HAS(r[ME].fresh, e) && READMITS(e) && IS_MEANT_FOR_ME(e) && entry[e].term >= r[ME].term)
inline readmit(e) {
  follow(entry[e].term);
  store(e); releaseIfReadmits(e);
  prove()
}

/*
 * The second way. A first round only notes incarnations, so it is taken to end just before the
 * second round's first answer. A replica that restarts after that and has yet to answer is
 * "unsteady": its answer would show another incarnation.
 */
#if defined(ONE_ORDER)
#define IS_NEXT(n) \
  (n != ME && !HAS(r[ME].heard, n) && ((EVERYONE & ~MAY_BE_SKIPPED & ~BIT(ME) & ~r[ME].heard) >> n) <= 1)
#elif defined(OTHER_ORDER)
#define IS_NEXT(n) ((EVERYONE & ~BIT(ME) & ~r[ME].heard & (BIT(n + 1) - 1)) == BIT(n))
#else
#define IS_NEXT(n) (n != ME && !HAS(r[ME].heard, n))
#endif
#define MAY_ASK(n) (!r[ME].proven && IS_NEXT(n) && IS_RUNNING(n))
inline ask(n) {
  if
  :: r[ME].role != SURVEYING ->
     r[ME].role = SURVEYING; r[ME].heard = BIT(ME); r[ME].best = NEWEST(ME)
  :: else
  fi;
  raise(r[n].term); noteAnswer(n);
#ifdef CHANGES
  r[ME].least = (r[ME].heard == BIT(ME) || NEWER(r[ME].least, NEWEST(n)) -> NEWEST(n) : r[ME].least);
#endif
  r[ME].best = (NEWER(NEWEST(n), r[ME].best) -> NEWEST(n) : r[ME].best);
  askToUse(n);
  r[ME].heard = r[ME].heard | (BIT(n) & ~r[ME].unsteady)
}

#if defined(CHANGES) && !defined(SKIP_REMOVED)
/* A voter whose removal may not have committed is asked too, unless nobody would vote for it. */
#define OUTVOTED \
  (SIZE(entry[BEST].former) % 2 == 0 && entry[r[ME].least].term == r[ME].term && HOLDS(r[ME].least, entry[BEST].change))
#define ASKED (entry[BEST].members | (HAS(sealed, entry[BEST].change) || OUTVOTED -> 0 : entry[BEST].former))
#else
#define ASKED entry[r[ME].best].members
#endif
#if defined(ASK_QUORUM)
#define ENOUGH QUORUM(r[ME].heard & ~BIT(ME), ASKED)
#elif defined(WAIVE_ANY)
#define ENOUGH (damaged != 0 || (ASKED & ~r[ME].heard) == 0)
#elif defined(VOUCH)
/* A vouch comes after the loss and starts the rounds again, which restart() has done. */
#define ENOUGH ((ASKED & ~r[ME].heard & ~damaged) == 0)
#else
#define ENOUGH ((ASKED & ~r[ME].heard) == 0 || IS_EXCUSED)
#endif
/* The members of an old log may be so few that all their disks have gone back. */
#ifdef WORD_OF_TWO
#define MAY_ALL_BE_OLD (ASKED == BIT(ME))
#else
#define MAY_ALL_BE_OLD (2 * SIZE(ASKED) < VOTERS)
#endif
#define SURVEYED (r[ME].role == SURVEYING && ENOUGH && HAS(entry[r[ME].best].members, ME) && !MAY_ALL_BE_OLD)
#ifdef OWN_WORD
#define SEEMS_ALONE (!r[ME].proven && entry[NEWEST(ME)].members == BIT(ME))
#else
#define SEEMS_ALONE false
#endif
#define MAY_FETCH(e) (SURVEYED && HOLDS(r[ME].best, e) && !HOLDS(r[ME].log, e))
#define HAS_ADOPTED (SURVEYED && !NEWER(r[ME].best, r[ME].log))

/* ---- Faults. ---- */

#ifdef NAMED
#define HAS_BEGUN true
#elif defined(GROW) && REPLICAS == 5
#define HAS_BEGUN GROWN
#else
#define HAS_BEGUN (highest > 0)
#endif
#ifdef FAULTS
#define MAY_FAIL (HAS_BEGUN && HAS(VICTIMS, ME) && faults < FAULTS)
#define countFault() faults++
#else
#define MAY_FAIL (HAS_BEGUN && HAS(VICTIMS, ME))
#define countFault() skip
#endif
#ifdef GROW
#define IS_FULL(e) (e <= made && HAS(sealed, e) && entry[e].voters == EVERYONE)
#define GROWN (IS_FULL(4) || IS_FULL(5))
#else
#define GROWN true
#endif
#ifdef TWO_LOSSES
#define MAY_LOSE_DATA MAY_FAIL
#else
#define MAY_LOSE_DATA (MAY_FAIL && GROWN && 2 * SIZE(damaged | BIT(ME)) < VOTERS)
#endif

/* A new incarnation. A leader's unsynced entries are gone from it, but not from the network. */
inline restart() {
  forget(); noteStart(); newIncarnation();
  r[ME].fresh = 0;
#ifndef ASK_ONCE
  for (i : 0 .. REPLICAS - 1) {
    if
    :: r[i].role == SURVEYING && !HAS(r[i].heard, ME) ->
#if defined(CHANGES) || defined(GROW)
       r[i].unsteady = r[i].unsteady | BIT(ME)
#else
       if
       :: HAS(MAY_BE_SKIPPED, ME) -> r[i].unsteady = r[i].unsteady | BIT(ME)
       :: else -> /* That survey needs this replica, so it can only start again. */
          r[i].role = FOLLOWER; r[i].heard = 0; r[i].best = 0; r[i].unsteady = 0; forgetSurvey(i)
       fi
#endif
    :: else
    fi
  }
#endif
  skip
}

inline distrust() {
#ifndef NO_RECOVERY
  r[ME].proven = 0;
  r[ME].voted = 0; /* unread until prove() sets it */
#endif
  synced()
}

/* This covers rollbacks too: late appends can refill the empty disk with any older log. */
inline wipe() {
  r[ME].term = 0; r[ME].log = 0; r[ME].tombstone = 0; r[ME].voted = 0;
  damaged = damaged | BIT(ME); markEmptied(true); loseNote()
}

/* ---- Every step that a replica can take, for every replica, entry and term. ---- */

#define STEP(guard, action) :: d_step { IS_RUNNING(ME) && (guard) -> action; skip }

#ifdef CHANGES
#define CHANGE_STEPS(n) \
  STEP(n < REPLICAS && MAY_PROMOTE(n), changeMembers(entry[TIP].voters | BIT(n), entry[TIP].members)) \
  STEP(n < REPLICAS && MAY_REMOVE(n), \
       changeMembers(entry[TIP].voters & ~BIT(n), entry[TIP].members & ~BIT(n)))
#elif defined(GROW)
#define CHANGE_STEPS(n) \
  STEP(n == 0 && MAY_ADD, changeMembers(entry[TIP].voters, EVERYONE)) \
  STEP(n < REPLICAS && MAY_PROMOTE(n) && IS_NEXT_VOTER(n), \
       changeMembers(entry[TIP].voters | BIT(n), entry[TIP].members))
#else
#define CHANGE_STEPS(n)
#endif

#define REPLICA_STEPS(n) \
  STEP(n < REPLICAS && MAY_VOTE(n), vote(n)) \
  STEP(n < REPLICAS && MAY_ASK(n), ask(n)) \
  CHANGE_STEPS(n)

#if TERMS > 2
#define THIRD_TERM_STEP(e) STEP(MAY_ACCEPT(3, e), accept(3, e))
#else
#define THIRD_TERM_STEP(e)
#endif
#ifdef ABSENTEES
#define OLD_DISK_STEP(e) STEP(MAY_GO_BACK(e), countFault(); goBack(e))
#else
#define OLD_DISK_STEP(e)
#endif

#define ENTRY_STEPS(e) \
  STEP(MAY_ACCEPT(1, e), accept(1, e)) \
  STEP(MAY_ACCEPT(2, e), accept(2, e)) \
  THIRD_TERM_STEP(e) \
  OLD_DISK_STEP(e) \
  STEP(MAY_BE_READMITTED(e), readmit(e)) \
  STEP(MAY_FETCH(e), store(e)) \
  STEP(MAY_RETIRE(e), retire(e))

proctype replica() {
  do
  STEP(MAY_STAND(1), stand(1))
  STEP(MAY_STAND(2), stand(2))
  STEP(MAY_STAND(3), stand(3))
  STEP(HAS_WON, lead())
  ABSENCE_STEPS
  STEP(MAY_PROPOSE, append(entry[TIP].voters, entry[TIP].members))
  STEP(r[ME].unsteady != 0, forget())
  STEP(HAS_ADOPTED || SEEMS_ALONE, prove())
  REPLICA_STEPS(0) REPLICA_STEPS(1) REPLICA_STEPS(2)
#if REPLICAS > 3
  REPLICA_STEPS(3) REPLICA_STEPS(4)
#endif
  ENTRY_STEPS(1) ENTRY_STEPS(2)
#if ENTRIES > 2
  ENTRY_STEPS(3)
#endif
#if ENTRIES > 3
  ENTRY_STEPS(4)
#endif
#if ENTRIES > 4
  ENTRY_STEPS(5)
#endif
  /* A process crashes. Only a leader has unsynced entries; in others a crash enables nothing. */
  STEP(MAY_FAIL && r[ME].role == LEADER, countFault(); restart())
  /* A machine reboots. */
  STEP(MAY_FAIL && r[ME].proven, countFault(); restart(); distrust())
#ifdef WITNESS
  STEP(MAY_COPY, copyDisk())
  STEP(OTHER_SHARDS_MAY_SYNC, syncOtherShards())
  STEP(MAY_SWAP, countFault(); restart(); swapDisk())
#else
  STEP(MAY_LOSE_DATA, countFault(); restart(); wipe(); distrust())
#endif
  od
}

init {
  atomic {
#ifdef GROW
    entry[0].path = 1; entry[0].voters = GROW; entry[0].members = GROW;
#else
    entry[0].path = 1; entry[0].voters = BIT(VOTERS) - 1; entry[0].members = EVERYONE;
#endif
#ifdef NAMED
    entry[0].absent = ABSENTEES; entry[0].confirmed = 1;
#endif
    for (i : 0 .. REPLICAS - 1) {
      r[i].proven = 1;
      run replica()
    }
#ifdef LED
    beginLed()
#endif
  }
}
