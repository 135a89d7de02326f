/*
 * A shard is restored from the archive alone, while its old machines may run at any moment.
 * Each group of replicas is one process here, since raft.pml covers what happens inside one.
 * A log is its number of closes. The replacements' watch for a still archive is left out,
 * because no charge rests on it.
 *
 * Once the restored shard's hold has ended, it has every close that the old owner ever settles.
 *
 * Options that break a rule: LIST_FIRST, COMPARE_FIRST and NO_COMPARE. GOAL shows that a hold ends.
 */
byte archived, booked, restored;
bool fenced, released;

active proctype oldOwner() {
  byte closed;
  bool shutOut;
  do
  :: closed < CLOSES && !shutOut ->
     closed++;
#ifdef LIST_FIRST
     shutOut = fenced;
     archived = closed;
#else
     archived = closed;
     shutOut = fenced;
#endif
     if
     :: !shutOut -> booked = closed
     :: else
     fi
  od
}

/* At any step the command may die, or the replacements be emptied, and all is run again. */
#define MAY_DIE if :: runs < RUNS -> goto again :: skip fi

active proctype replacements() {
  byte runs;
  bool whole;
again:
  atomic { runs++; released = false; restored = 0 }
  restored = archived;
  MAY_DIE;
#ifdef COMPARE_FIRST
  whole = archived <= restored;
  fenced = true;
#else
  fenced = true;
  MAY_DIE;
  whole = archived <= restored;
#endif
#ifdef NO_COMPARE
  whole = true;
#endif
  MAY_DIE;
  /* Otherwise it stays held until it is given the bookings. */
  released = whole;
  MAY_DIE
}

active proctype books() {
  if
  :: atomic { released && booked > restored -> assert(booked <= restored) }
#ifdef GOAL
  :: released && booked > 0 -> assert(false)
#endif
  fi
}
