/* What raft.pml takes from absence.pml, for searches in which no absence is logged. */

#include "no-leave.pml"

#define IS_RUNNING(n) true
#define MAY_BACK(candidate) true
#define MAY_ACK(leader) true
#define COUNTED_VOTES r[ME].heard
#define COUNTED_ACKS(leader, e) entry[e].acked
#define HAS_SYNCED(leader, e) true
#define HEEDS(a, b) true
#define HEEDS_ENTRY(e) true
#define IS_MEANT_FOR_ME(e) true
#define WOULD_PLEDGE(t, e) false
#define IS_EXCUSED false
#define MAY_BE_SKIPPED 0
#define ABSENCE_STEPS

#define changeMembers(newVoters, newMembers) append(newVoters, newMembers)
#define inheritAbsence() skip
#define checkQuorums() skip
#define forgetSurvey(n) skip
#define markEmptied(is) skip
#define noteAnswer(n) skip
#define noteProof() skip
#define noteStart() skip
#define readEntry(e) skip
#define tell(from, to) skip
