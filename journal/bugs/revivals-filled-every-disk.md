# Reviving the cold past filled every disk

**Found by** a separately run test.

**How it showed.** Erasing one dealer, one late bid in each past sale, a vouch with adjustments, or `gavel resend` stopped the ledgers for lack of room. A restart did not help.

**Cause.** Nothing bounded what was revived. No sale could retire during an erasure, and every booked adjustment revived its sale.

**Fix.** [A budget in bytes](../revival-budget.md). In format 7 sales retire during an erasure, and adjustments are compared in the pack.

**Cost.** A request that is over its share gets 503, and a long erasure or resend waits for room.

**Test.** `RevivalBudgetTest` has one case for each of the four.
