# One gateway's clock lost a timely bid

**Found by** a separately run test.

**How it showed.** The clock jumped past a token's expiry, and was mended 1.2 s later. A bid that was 300 ms early got 503 after 2.3 s, and its retry found the lot closed, 6 times of 6.

**Cause.** Each jump renews 1.5 s of doubt. The bid waited as one that may be forged does, though its signature was good.

**Fix.** [A true signature earns its sale time](../bids-that-await-a-verdict.md), also when there is no room to wait.

**Tests.** `KeyWaitApiTest.aTrueTokenThatTheClockKeptOutEarnsItsOwnSaleTime`.
