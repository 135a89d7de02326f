/* What the others take from leave.pml, for searches in which nobody leaves. */

#define askToUse(n) skip
#define forgetAsking(n) skip
#define loseNote() skip
#define newIncarnation() skip
#define noteReadmits(e) skip
#define releaseIfReadmits(e) skip
#define settleLeave() skip
