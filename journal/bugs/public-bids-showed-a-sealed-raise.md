# The public list of bids showed a raise, and lost prices

**Found by** a separately run test.

**How it showed.** A leader's sealed raise showed as a second line. Two waiting bids that were placed minutes apart became one.

**Cause.** Every bid that had been held was taken for part of one opening.

**Fix.** Bids are merged only if the lot's version shows nothing between them, and a line that left the price is dropped.

**Cost.** None seen.

**Tests.** `TwinTest`, which fails with this fix taken out.
