# A sold re-offer outlived its overruled void

**Found by** reading, and then by a separately run test of the operator's tools.

**How it showed.** The books have lot 1 sold to Ann. Another history voids it and sells 1-R to Bob. A restore, or a vouch that clears the conflict, overruled the void but left 1-R sold, and both were charged.

**Cause.** A sold re-offer was taken back only during a vouch's hold, for fear of a delivery under way. Since a re-offer [waits for its void](reoffer-booked-before-its-void.md), there can be none.

**Fix.** It is always taken back. There is no cost.

**Test.** `OverruledTailTest.aSoldReofferGoesWithItsVoidThoughNothingIsHeld`.

**A wrong guess.** `gavel resend` did not keep a re-offer behind its void, and that was thought to matter only if the ledgers were lost between the two deliveries.
[A refused void was enough](resent-reoffer-overtook-its-void.md).
