/*
 * A rule that never let anything happen would be safe. So each goal fails an assertion in a state
 * that must be reachable, and the search must find it.
 */

#define HAS_COMMITTED (r[ME].role == LEADER && r[ME].commit != 0)

#if defined(GOAL_TARGET)
/* Both survivors were unproven, one on a bad disk, and commit again. Run with SILENT=4. */
byte reproven;
#define noteProof() \
  reproven = reproven | (r[ME].doubted == 3 && damaged == BIT(ME) -> 1 : reproven << 1 & 2)
#define IS_GOAL (reproven == 3 && HAS_COMMITTED && r[ME].term == 2)
#elif defined(GOAL_RETURN)
/* The hard case: the other two end the absence. Run with SILENT=2. */
#define noteProof() skip
#define IS_GOAL (HAS_COMMITTED && entry[r[ME].commit].absent == 0)
#elif defined(GOAL_RENEWED)
/* A replica that had a release is proven without the absent, once a renewal has outdated that. */
bit wasExcused;
#define noteProof() wasExcused = wasExcused | (r[ME].excused && HAS(entry[0].released, ME))
#define IS_GOAL wasExcused
#elif defined(GOAL_LEFT)
/* The leaver is proven without replica 2, and commits with it before replica 1 hears any more. */
bit wasExcused;
#define noteProof() wasExcused = wasExcused | r[ME].excused
#define IS_GOAL (wasExcused && HAS_COMMITTED && r[ME].term == 2 && r[1].term == 1)
#else
#define noteProof() skip
#define IS_GOAL false
#endif

#define GOAL_STEPS STEP(IS_GOAL, assert(false))
