# A copy of the directory froze unnoticed

**Found by** a separately run test of replication.

**How it showed.** One node's disk hung. Forty seconds after a revocation, the token still got receipts in another cell, and so did a barred bidder.
The same followed when two nodes swapped addresses, so that one pulled from itself.

**Cause.** A node left its parent in the [tree of copies](../directory-copies.md) only if that was silent. An empty answer from a frozen copy counted as news.

**Fix.** The answer to each report has the owner's revision. A node that still lacks it after 1.5 s pulls from others until it has it, even if it has a replica of its own.
After 10 s it says so, and the status names it and is not healthy.

**Cost.** One number in each answer to a report. A frozen parent is tried again every 10 s, which can delay a change by up to 1.5 s and a report's period.

**Test.** `RevokingTest.copiesLeaveAParentWhoseOwnIsFrozenAndThatOneSaysSo`.
