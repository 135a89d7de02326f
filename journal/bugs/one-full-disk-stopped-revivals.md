# One full disk of three stopped every change to a past sale

**Found by** a separately run test of [the budget for revived sales](../revival-budget.md), before any release had it.

**How it showed.** Another program filled one ledger's disk. Every adjustment of a past sale got 503, and no erasure ended, for as long as that ledger ran. The status was healthy.

**Cause.** Each revival needed room on the fullest disk.

**Fix.** The first sale of staff's share needs room only on most of the shard's disks.

My first fix gave that to every share. An erasure or a resend then went on one sale at a time, faster than the fullest disk gave up its packs, and two of eight seeds of `PastRecoveriesTest` filled it. Both passed without it.

**What remains.** An erasure, a resend and a late bid still wait while any ledger's disk is full, and the status does not say so. Stopping that ledger ends the wait.

**Tests.** `RevivalBudgetTest.oneFullDiskStopsNoAdjustment`. `anErasureWaitsUntilAFullDiskHasRoom` pins what remains.
