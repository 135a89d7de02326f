# A lane that lagged or kept refusing bids was given up on

**Found by.** It was a known limit. A separately run test then showed it on real processes.

**How it showed.** With 11 s of delay from one gateway to the ledgers, a bidder who retried as told from 5 s before the end
was shut out.

**Cause.** So that one lane could not hold a shard open, it was ignored when 10 s behind, or after ten gaps.

**Fix.** No lane that speaks is ignored. After ten gaps on account of a minority of lanes, the owner tells them to stand
down: they send their clients away and close new connections for a minute, so they have no more bids to refuse. Lanes are not
blamed while the owner is full or slow to commit, and at least half stay.

**Cost.** A lagging lane makes every close as late as it is. A lane of 0.3.0 does not stand down.

**Since then,** [leases](../leases.md) have replaced standing down.

**Test.** `LostLeaseTest.theBiddersOfALaggingLaneLoseNothing`,
`InTimeTest.aLaneThatAlwaysTurnsBidsAwayLosesItsLeaseAndTheLotThenCloses`,
`GatewayDrainTest.aLaneThatLosesItsLeaseSendsItsBiddersAwayUntilItRegainsIt`.
