# After an interrupted resend, a sold re-offer outlived its overruled void

**Found by** a separately run test of [the fix before it](resent-reoffer-overtook-its-void.md).

**How it showed.** Lot 1 was voided and re-offered as 9000, which Bob bought. Books of another history, with lot 1 sold to Ann, were put back. `gavel resend` was killed after its first step, and
`gavel vouch --bookings` overruled the void. The next resend booked 9000, so both were charged.

**Cause.** A resend goes 200 lots at a time, and walked only from a re-offer back to its voids. A sold re-offer is taken back only while a copy of it waits, since otherwise the books may have it.

**Fix.** Whichever lot of a chain a step reaches, it queues the closes of all of them. The rule starts with a new field of the command that precedes every resend, so older entries replay as they did.

Reading found the same result by another way. A re-offer that 0.3.0 had recovered has no sequence, so it could not take up its copy, and stayed sold. A re-offer's waiting copies are now simply dropped.

**Cost.** A chain that spans two steps may be sent twice. The receiver ignores the copies.

**Tests.** `OverruledTailTest.aStepOfAResendQueuesAVoidWithItsReoffer` and `ResentLostLotsTest.aReofferWhoseSequenceWasLostGoesWithItsVoid`.
