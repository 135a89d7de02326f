# A second bar in a list of bidders was ignored

**Found by** a separately run test of imports.

**How it showed.** On Stop said yes, staff approved the bidder, it said no, and then yes again. He could bid.

**Cause.** A no changes nothing, so it was never sent to the ledger. The last word on record stayed "declined", and the new yes was its echo.

**Fix.** The row carries the no, which changes only what is remembered. A decline that differs from the last cell always applies, and is never held up as doubtful.

**Tests.** `FilesAndEditsApiTest.aSecondBarCounts`.
