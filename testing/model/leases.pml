/*
 * One shard's lease for one gateway lane, one lot and one bid. Some other lane is always sound, so
 * only this one can hold the lot's end back.
 *
 * The owner may grant, revoke or expire at any moment, so no threshold of health matters to safety.
 * A message is lost, arrives at once, or is kept and arrives at any later times, out of order.
 *
 * With GUEST the lane is of another cell, and may stop and start wanting the lease at any moment.
 * It then holds the lease only once a heartbeat says so that echoes its latest request.
 *
 * With BY_SALE it is a broadcaster's. Its lease covers the lot's sale only while it names that, and it
 * may stop doing so whenever it holds no bid. Otherwise the owner neither waits nor logs a gap for it.
 *
 * The promise: if the lane reads the bid before the end, while the log has its lease and it has not
 * heard otherwise, then the bid is decided before the close, or the lot is open for GAP after its loss.
 */

#define GAP 2
#define NEVER 255

byte now = 1;

/* The shard's log. */
bit logged = 1;
byte end = END, final;

/* The owner's memory. */
mtype = { NONE, HELD, REVOKED, UNREAD, OPEN, DONE };
mtype lease = HELD;
byte revokedAt, ackedAt, heardVisit, leftAt, givenAt, owners = 1;
bit committing, withGap;
byte namedAt = 1, ownedAt;

typedef Heartbeat { byte clock; bit lost; byte heldFor }
typedef Watermark { byte heartbeat, answered, turnedAwayAt; bit refusing; byte visit }
Heartbeat slowHeartbeat;
Watermark slowMark, mark;

/* The lane. */
byte lastHeartbeat, readAt, turnedAwayAt;
bit refusing;
mtype bid = UNREAD;

/* It rises as a guest leaves and returns. */
#define AWAY 1
byte visit;
bit holds = 1;

/* Whether the bid's lease still stands, and until when the lot must stay open for its bidder. */
bit covered, expired;
byte owedUntil;

/* Only an expiry may take a lease from a guest without its knowledge. */
#ifdef GUEST
#define PROMISED (logged || !expired)
#else
#define PROMISED logged
#endif

#define LOST (!logged || lease == REVOKED || (committing && revokedAt > 0))

/* One more than the visit that the owner last heard of, or 0 unless the lease is held. */
#if defined(GUEST) || defined(BY_SALE)
#define HELD_FOR ((lease == HELD && !committing) * (heardVisit + 1))
#else
#define HELD_FOR 0
#endif

inline hearHeartbeat(sentAt, isLost, forVisit) {
#if defined(OLD_GRANT)
  holds = holds || (visit != AWAY && forVisit > 0);
#elif defined(BY_SALE) && !defined(DEPOSED_GRANT)
  holds = holds || (visit != AWAY && forVisit == visit + 1 && sentAt >= lastHeartbeat);
#else
  holds = holds || (visit != AWAY && forVisit == visit + 1);
#endif
#ifdef ANY_BEAT
  refusing = isLost;
#endif
  if
  :: sentAt >= lastHeartbeat -> lastHeartbeat = sentAt; refusing = isLost
  :: else
  fi
}

inline hearVisit(said) {
  heardVisit = said;
#if defined(FORGET_AT_ONCE)
  namedAt = (said != AWAY -> now : 0);
#elif defined(BY_SALE)
  namedAt = (said != AWAY -> now : (namedAt < mark.heartbeat -> 0 : namedAt));
#endif
  leftAt = (heardVisit == AWAY -> leftAt : 0)
}

#if defined(OLD_NAMES)
#define UNNAMED (namedAt == 0 && mark.heartbeat > 0)
#elif defined(BY_SALE)
#define UNNAMED (namedAt == 0 && mark.heartbeat > ownedAt)
#else
#define UNNAMED false
#endif

inline report(into) {
  into.heartbeat = lastHeartbeat;
  into.answered = (bid == OPEN && readAt < lastHeartbeat -> readAt : lastHeartbeat);
  into.turnedAwayAt = turnedAwayAt;
  into.refusing = refusing;
  into.visit = visit
}

#ifdef IGNORE_REFUSAL
#define GAP_OWED false
#else
#define GAP_OWED (mark.turnedAwayAt > givenAt)
#endif

/* An answer to an earlier revoke says nothing of this one. */
#ifdef OLD_ANSWER
#define ACKED mark.refusing
#else
#define ACKED (mark.refusing && mark.heartbeat > revokedAt)
#endif

#if defined(RELEASE_AT_ONCE)
#define RELEASED (ackedAt > 0)
#elif defined(OLD_ANSWER)
#define RELEASED (ackedAt > 0 && mark.answered == mark.heartbeat)
#else
#define RELEASED (ackedAt > 0 && mark.answered > ackedAt)
#endif

#ifdef LEAVE_AT_ONCE
#define LEFT (leftAt > 0)
#else
#define LEFT (leftAt > 0 && mark.answered > leftAt)
#endif

#ifdef FINAL_BEFORE_COMMIT
#define SETTLED true
#else
#define SETTLED (!committing)
#endif

active proctype shard() {
  do
  :: d_step { now < TIME -> now++ }

  /* Heartbeats and watermarks. */
  :: d_step { hearHeartbeat(now, LOST, HELD_FOR) }
  :: d_step {
       slowHeartbeat.clock == 0 ->
       slowHeartbeat.clock = now; slowHeartbeat.lost = LOST; slowHeartbeat.heldFor = HELD_FOR
     }
  :: d_step {
       slowHeartbeat.clock > 0 ->
       hearHeartbeat(slowHeartbeat.clock, slowHeartbeat.lost, slowHeartbeat.heldFor)
     }
  :: d_step { report(mark); hearVisit(visit) }
  :: d_step { slowMark.heartbeat == 0 && lastHeartbeat > 0 -> report(slowMark) }
  :: d_step {
       slowMark.heartbeat > 0 ->
       mark.heartbeat = slowMark.heartbeat; mark.answered = slowMark.answered;
       mark.turnedAwayAt = slowMark.turnedAwayAt; mark.refusing = slowMark.refusing;
       hearVisit(slowMark.visit)
     }

#ifdef GUEST
  /* A guest leaves and returns once, and the owner lets it go. */
  :: d_step { visit < 2 -> visit++; holds = 0 }
  :: d_step { !committing && lease != NONE && leftAt == 0 && heardVisit == AWAY -> leftAt = now }
  :: d_step { !committing && lease != NONE && LEFT -> lease = NONE; committing = 1; withGap = GAP_OWED }
#endif

#ifdef BY_SALE
  /* It stops naming the sale, and names it again. */
#ifdef DROP_AT_ONCE
  :: d_step { visit < 2 -> visit++; holds = 0 }
#else
  :: d_step { visit < 2 && bid != OPEN -> visit++; holds = 0 }
#endif
  /* An owner that has been replaced may still answer that. */
  :: d_step { owners > 1 -> hearHeartbeat(ownedAt, 0, visit + 1) }
#endif

  /* The bid is read, and then decided or turned away. */
  :: d_step {
       bid == UNREAD && now < end && holds && !refusing && PROMISED ->
       bid = OPEN; readAt = now; covered = 1; owedUntil = NEVER
     }
  :: d_step { bid == OPEN -> bid = DONE; readAt = 0; covered = 0; owedUntil = 0 }
  :: d_step {
       bid == OPEN ->
       bid = DONE; readAt = 0; turnedAwayAt = now;
       owedUntil = (covered -> now + GAP : owedUntil); covered = 0
     }

  /* The owner grants, revokes, releases, expires, or gives time back. */
  :: d_step { !committing && lease == NONE -> lease = HELD; committing = 1 }
#if !defined(GUEST) && !defined(BY_SALE)
  :: d_step { !committing && lease == HELD -> lease = REVOKED; revokedAt = now }
#endif
  :: d_step { !committing && lease == REVOKED && ackedAt == 0 && ACKED -> ackedAt = now }
  :: d_step {
       !committing && lease == REVOKED && RELEASED ->
       lease = NONE; committing = 1;
#ifndef RELEASE_WITHOUT_GAP
       withGap = GAP_OWED
#endif
     }
  :: d_step {
       !committing && lease != NONE ->
       lease = NONE; committing = 1;
#ifdef GUEST
       expired = 1;
#endif
#ifndef EXPIRE_WITHOUT_GAP
       withGap = !UNNAMED || GAP_OWED
#endif
     }
  :: d_step { !committing && lease != NONE && GAP_OWED -> committing = 1; withGap = 1 }
  :: d_step {
       committing ->
       logged = (lease != NONE);
       if
       :: covered && !logged -> covered = 0; owedUntil = now + GAP
       :: else
       fi;
       if
       :: withGap -> end = (final == 0 && end < now + GAP -> now + GAP : end); givenAt = now
       :: else
       fi;
       if
       :: !logged -> revokedAt = 0; ackedAt = 0
       :: else
       fi;
       committing = 0; withGap = 0
     }

  /* A planned hand-over logs no gap. The successor has only the log. */
  :: d_step {
       owners < OWNERS ->
       owners++; committing = 0; withGap = 0; revokedAt = 0; ackedAt = 0; givenAt = 0;
       mark.heartbeat = 0; mark.answered = 0; mark.turnedAwayAt = 0; mark.refusing = 0;
       heardVisit = 0; leftAt = 0;
#ifdef BY_SALE
       namedAt = 0; ownedAt = now;
#endif
#ifdef LEASES_IN_MEMORY
       lease = NONE
#else
       lease = (logged -> HELD : NONE)
#endif
     }

  /* The end becomes final. */
  :: d_step {
       SETTLED && final == 0 && end <= now && (lease == NONE || (!GAP_OWED && (UNNAMED || end <= mark.answered))) ->
       final = end;
       assert(end >= owedUntil);
#ifdef NEVER_RELEASED
       /* Not a bug: it shows that the search reaches a close after a release that moved no end. */
       assert(logged || bid != DONE || givenAt > 0 || owners > 1)
#endif
#ifdef NEVER_SKIPPED
       /* Nor is this: it reaches a close that does not wait for a lane which has the lease. */
       assert(lease == NONE || end <= mark.answered)
#endif
     }
  od
}
