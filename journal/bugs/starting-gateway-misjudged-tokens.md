# A gateway that started with a fast clock called good tokens expired

**Found by** a separately run test.

**How it showed.** The first bid got a final 401 in 5 starts of 6. A gateway that was up before the ledgers gave about 80 of those.

**Cause.** The clock began with no doubt, though measuring it takes 450 ms of heartbeats. Expiry was also checked before any ledger had been heard.

**Fix.** No token is dated or refused until the revocations have been read, which follows a heartbeat. From then until the clock is measured, it is in doubt by as much as any ledger disagrees with it. Measuring takes two ledgers if the cell has two, since one only ties.

Beginning every start in doubt would have cost each gateway half a second. This costs nothing if the clocks agree, but a bad token gets 503 and not 401 until a ledger answers.

**Tests.** `WallClockCheckTest.aStartingClockIsNotMeasuredUntilTwoNodesHaveBeenHeardForLongEnough` and `RevocationFeedTest.noTokenIsCalledExpiredBeforeAnyLedgerHasBeenHeard`.
