# One full disk of three stopped every change to a past sale

**Found by** a separately run test of [the budget for revived sales](../revival-budget.md), before any release had it.

**How it showed.** Another program filled one ledger's disk. Every adjustment of a past sale got 503, and no erasure ended, for as long as that ledger ran. The status was healthy.

**Cause.** Each revival needed room on the fullest disk.

**Fix.** A share's first sale needs room only on most of the shard's disks. Further ones still go by the fullest, so bulk work proceeds one sale at a time and cannot be what fills it.

**What remains.** Those first sales can stop a ledger whose disk is all but full, as any bid can. The status does not show a refusal for room.

**Test.** `RevivalBudgetTest.oneFullDiskStopsNoChangeToThePast`.
