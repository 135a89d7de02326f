# The status showed no region's broadcasters

**Found** by reading, and listed as a known issue.

**Cause.** Each region has a pool, and the command asked only for that of no region.

**Fix.** It asks for the pool of each region that has a ledger, and adds them up. A region with broadcasters and no ledger is still left out, since only the directory's owner knows of it.

**Test.** `DrainAndVouchTest.theStatusHasTheBroadcastersOfTheLedgersRegions`.
