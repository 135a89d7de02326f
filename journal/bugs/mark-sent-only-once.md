# A recovery's mark was sent only once

**Found by** a separately run test of the recovery's fixes.

**How it showed.** After a restore or a vouch, a house's own receiver booked the marks and was then put back from a copy. Or it answered 422 to their currency until it was mended.
No later export had them, so every sale stayed held. After a 422 the status blamed another recovery, and told the operator to restore again.

**Cause.** An owner took 2xx, 412 and 422 for final answers to a mark. But the hold ends on what an export shows, and not on the answer.

**Fix.** The mark is sent again every 3 s until the hold ends. It has the same bytes each time, so a rival recovery's is still refused. After a 422 the status names both causes.

**Cost.** While a recovery is held, up to two calls for each shard every 3 s.

**Test.** `RecoveryIT.aReceiverThatHasLostItsMarksIsSentThemAgain`.
