# An early crowd used up the time for a later jam

**Found by** a separately run test, which jammed two gateways for 33 s while no lot was due, and later for 6 s across each of three ends.

**How it showed.** The later jams moved no end, and 8 and 3 of 120 timely bids got `closed` in two runs. Without the early jam none did.

**Cause.** The allowance of 30 s was the shard's, and ran down whenever the shard had an open lot.

**Fix.** Each sale has its own allowance, which runs down only while one of its ends is within 2 s or its hammer waits. Only those sales get gaps.
Charging the shard only while something was due would have been less work. But in a busy shard something is always due, and one house's closes would have used up another's time.

**Cost.** While most doors are jammed, each review lists the sales that are due, and each of those gets a gap a second. A hammer in a sale that had none waiting forces a review.

**Tests.** `DoorsTest.aJamWithNoLotDueUsesUpNothing` and `oneSaleDoesNotUseUpAnothersTime`, `JammedDoorsTest.anEarlyCrowdLeavesTheWholeAllowanceForTheEnd`, and `LiveHammerTest.aHammerWaitsForJammedDoorsThoughTheyWereJammedLongBefore`.

**What remains.** Jams that really hold one sale for 30 s leave it nothing for ten minutes. Without such a bound a stranger could hold it for ever.
