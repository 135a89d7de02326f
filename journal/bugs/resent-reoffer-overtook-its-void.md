# A resent re-offer was booked though its void was refused

**Found by** a separately run test of the recovery's fixes.

**How it showed.** A cluster was restored from incomplete books. It voided lot 1 and sold 1-R to Bob. Then a copy of the old books, with lot 1 sold to Ann, was put back, and `gavel resend` was run.
The void met a conflict and 1-R was booked, so both were charged.

**Cause.** A re-offer [waited for its void](reoffer-booked-before-its-void.md) only by the sequence in the lot, which had been delivered long before. Nothing knew of the void's copy.

**Fix.** A lot records the last copy of its close, and its re-offer and adjustments wait for that too. A re-offer's id may sort before its void's, and fall in an earlier step of the resend, so it
queues the void's copy itself. When the books overrule the void, the re-offer's waiting copies are taken back with it. Giving the close the copy's sequence would have been simpler, but paged
exports read that sequence as the moment of the close.

**Cost.** A resend rewrites each closed lot's record, and may send a void twice. An adjustment, even a new one, waits while a copy of its close is stuck.

It left two gaps: [an interrupted resend](resend-stopped-before-a-reoffer.md) and [a re-offer that was itself lost](lost-reoffer-was-resent-alone.md).

**Tests.** `OverruledTailTest.aResentReofferWaitsForItsVoidAndGoesWithIt`, `aResentVoidGoesFirstThoughALaterStepWouldReachIt` and `resentCopiesFollowEachOtherAsTheOriginalsDid`.
