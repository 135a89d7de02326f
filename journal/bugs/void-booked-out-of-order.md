# A voided re-offer is booked ahead of the old lot

**Found by** a separately run check of clients' histories. It is open.

**How it showed.** Lot 1 was sold, cancelled and offered again while the receiver failed its calls. 1-R was voided. The receiver booked that void first, then the sale and its cancellation. A void charges nothing, and a withdrawn 1-R waits its turn.

**Cause.** `DeliveryHolds` lets a void wait for no charge, because charges can wait for voids. If a recovery knows a void only from the books, any lot of the sale may be its re-offer, so every resent charge waits for it.

**The attempt that failed.** The void was made to wait for the old lot's close, whatever its outcome. That held it back in the case above. But after a recovery and a resend, lot 1's charge waited for the void and the void for the charge, so nothing could be sent.
A narrower rule, which waits only in a sale with no recovered void and no dispute, has not been tried.

**Tests.** `AfterSaleTest.aVoidedReofferIsStillSentAheadOfTheOldLotsCancellation` pins it. `aRecoveredVoidOfAReofferAndTheOldLotDoNotWaitForEachOther` failed with the attempt.
