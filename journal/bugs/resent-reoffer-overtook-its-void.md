# A resent re-offer was booked though its void was refused

**Found by** a separately run test of the recovery's fixes.

**How it showed.** A cluster was restored from incomplete books. It voided lot 1 and sold 1-R to Bob. Then a copy of the old books, with lot 1 sold to Ann, was put back, and `gavel resend` was run.
The void met a conflict and 1-R was booked, so both were charged.

**Cause.** A re-offer [waited for its void](reoffer-booked-before-its-void.md) only by the sequence in the lot, which had been delivered long before. Nothing knew of the void's copy.

**Fix.** A lot records the last copy of its close, and its re-offer and adjustments wait for that too. A re-offer's id may sort before its void's, and fall in an earlier step of the resend, so it
queues the void's copy itself. When the books overrule the void, the re-offer's waiting copies are taken back with it. Giving the close the copy's sequence would have been simpler, but paged
exports read that sequence as the moment of the close.

**Cost.** A resend rewrites each closed lot's record, and may send a void twice. An adjustment, even a new one, waits while a copy of its close is stuck.

**Not covered.** A re-offer that was itself lost, and is known only from its booking, has no link to its void, because the webhook names none. Its copy waits for nothing, so books of another history can
charge both lots. Holding it behind every void of its sale would only delay that: once a void is overruled, nothing says which booking goes with it. Only a unit test shows this,
`OverruledTailTest.aResentReofferThatIsKnownOnlyFromItsBookingWaitsForItsVoid`, which is expected to fail.

**Tests.** `OverruledTailTest.aResentReofferWaitsForItsVoidAndGoesWithIt`, `aResentVoidGoesFirstThoughALaterStepWouldReachIt` and `resentCopiesFollowEachOtherAsTheOriginalsDid`.

**Also open,** from a separately run test of the fix: a resend goes 200 lots at a time. If it is killed after a void's step and before its re-offer's, and the books then
overrule the void, the re-offer stays sold and both lots are charged. Following `reoffered_as` would queue the chain in one step; that was not tried.
`OverruledTailTest.aStepOfAResendStillQueuesAVoidWithoutItsReoffer` is expected to fail.
