/*
 * A leave, which absence.pml includes if LEAVE is defined. Replica 0 is the leaver. It alone is
 * bound, there is no store, and it is released in the very step that proves it again. So a leave
 * must serve only once, and a fellow notes on its disk that it has.
 *
 * Here a release is never forgotten, which only adds behaviours.
 *
 * Broken rules, each of which must fail: LEAVE_REUSED, NOTE_FORGOTTEN, READMIT_UNNOTED,
 *          RESTART_RELEASES (a leaver that starts again with its witness counts the absent).
 */

byte used[REPLICAS]; /* on disk: one more than the entry through which leaves are used up */
byte usedByThis;     /* fellows whose note names the leaver's present incarnation */
byte readmits;       /* entries that readmit the leaver, and use its leave */
byte ofThis;         /* those that name its present incarnation */
byte asked;          /* the leave that the leaver's survey names */
byte noted;          /* fellows whose answers to it waited for their notes */
byte granted;        /* those of them that let it use the leave */

#define IS_UNUSED(n, e) (used[n] == 0 || NEWER(e, used[n] - 1))
inline useUp(n, e, isByThis) {
  if
  :: IS_UNUSED(n, e) -> used[n] = e + 1; usedByThis = (usedByThis & ~BIT(n)) | (isByThis << n)
  :: else
  fi
}

#ifdef LEAVE_REUSED
#define GRANTS(n) true
#else
#define GRANTS(n) (HAS(usedByThis, n) && used[n] == asked + 1)
#endif

inline askToUse(n) {
  if
  :: ME == 0 && entry[BEST].absent != 0 ->
     noted = (asked == entry[BEST].absence -> noted : 0);
     granted = granted & noted;
     asked = entry[BEST].absence;
     useUp(n, asked, 1);
     noted = noted | BIT(n);
     granted = granted | (GRANTS(n) << n)
  :: else
  fi
}

inline forgetAsking(n) {
  if
  :: n == 0 -> asked = 0; noted = 0; granted = 0
  :: else
  fi
}

#define newIncarnation() usedByThis = (ME == 0 -> 0 : usedByThis); ofThis = (ME == 0 -> 0 : ofThis)
#define loseNote() used[ME] = 0; usedByThis = usedByThis & ~BIT(ME)

#define FELLOWS (PRESENT(BEST) & ~BIT(0))
#define IS_UNRELEASED \
  (ME == 0 && asked == entry[BEST].absence && (FELLOWS & ~granted) == 0 && r[0].doubted == BIT(0))

/* A fellow may have lost its note, so it takes every leave so far to be used. */
inline settleLeave() {
  if
  :: ME == 0 && r[0].role == SURVEYING && asked == entry[BEST].absence && (noted & FELLOWS) != 0 ->
     RELEASED(BEST) = BIT(0)
#ifndef NOTE_FORGOTTEN
  :: ME != 0 -> useUp(ME, r[ME].log, 0)
#endif
  :: else
  fi
}

#define releaseIfReadmits(e) RELEASED(e) = RELEASED(e) | (ME == 0 && HAS(readmits, e))

inline noteReadmits(e) {
#ifndef READMIT_UNNOTED
  for (i : 1 .. made) {
    if
    :: ME != 0 && HOLDS(e, i) && HAS(readmits, i) -> useUp(ME, entry[i].absence, HAS(ofThis, i))
    :: else
    fi
  }
#endif
  skip
}

inline logReadmit() {
  readmits = readmits | BIT(made + 1); ofThis = ofThis | BIT(made + 1);
  append(entry[TIP].voters, entry[TIP].members)
}

#ifdef RESTART_RELEASES
#define RESTART_STEP STEP(ME == 0 && r[0].proven && IS_BOUND(0), restart(); RELEASED(LAST(0)) = BIT(0))
#else
#define RESTART_STEP
#endif
#define RELEASE_STEPS \
  RESTART_STEP STEP(MAY_APPEND && !r[0].proven && entry[TIP].absent != 0, logReadmit())
