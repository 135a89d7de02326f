# After a vouch, bids that were never committed looked like any other

**Found by** the fix for [overruled closes](vouch-commits-overruled-close.md), which left it.

**How it showed.** A survivor's log ended with a bid that no other node had. After the vouch, the lot's history showed it as accepted and leading, beside a sale to someone else.

**Cause.** One disk cannot tell such an entry from one that has a receipt, so it must keep both. Nothing said where that doubt began.

**Fix.** From format 5, an entry that is proposed while others are in flight says how far back they reach. The first entry after a vouch notes that span, and a page of a history lists its events under `unconfirmed`.
The survivor's own commit index would be more exact. But replicas differ on it, and it is lost if the first owner after the vouch falls before logging it.

**A wrong first version** marked the events themselves. The simulator's seed 10 then found a history that differed from the feed, which had already delivered them.

**Cost.** About three bytes in a busy shard's entries, and 20 in the shard's record for each vouch. The mark errs towards doubt: the last entry before any vouch has it, even if it has a receipt. The event feed and the staff pages do not show it.

**Tests.** `OverruledTailTest.aBidThatOnlyTheTailHeldIsMarkedUnconfirmed` and `theMarkReachesBackToTheLastKnownCommitAndNoFurther`.
