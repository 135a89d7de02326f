# A bid that waits can be charged more than its bidder confirmed

**Found by** a separately run test of the pages' fixes. **Still open; no fix has been tried, and it has no test.**

**How it shows.** A bidder confirms £124.00 while her gateway is frozen. Staff raise the premium, the bid lands afterwards, and she owes £140.00.

**Cause.** A bid names no terms, so it takes those in force when it is applied.
