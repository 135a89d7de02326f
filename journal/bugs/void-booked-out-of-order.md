# A voided re-offer is booked ahead of the old lot

**Found by** a separately run check of clients' histories.  

**How it showed.** Lot 1 was sold, cancelled and offered again while the receiver failed its calls. 1-R was voided. The receiver booked that void first, then the sale and its cancellation. A void charges nothing, and a withdrawn 1-R waits its turn.

**Cause.** `DeliveryHolds` let a void wait for no charge, because charges can wait for voids. If a recovery knows a void only from the books, any lot of the sale may be its re-offer, so every resent charge waits for it.

**The attempt that failed.** The void was made to wait for the old lot's close, whatever its outcome. That held it back in the case above. But after a recovery and a resend, lot 1's charge waited for the void and the void for the charge, so nothing could be sent.

**Fix.** A void waits for the old lot's close and cancellation like any other re-offer, unless a charge could be waiting for it. That takes a void known only from the books, an open dispute, or a chain of offers with a recovered lot or a circle in it.
I added the last: a recovered `1-R` waits for any lot `1`, which could be a later offer of the same goods. The rule only reads the state, so it needs no format.

**Tests.** `AfterSaleTest.aVoidedReofferIsSentAfterTheOldLotsCancellation` failed before the fix. `aRecoveredVoidOfAReofferAndTheOldLotDoNotWaitForEachOther` failed with the first attempt.

**Narrowed later.** One lost void anywhere in a sale let all of that sale's voids go first, for good. A void now goes first only in a dispute, in a circle, or while its own chain has a lost void or an unlinked offer still to send. `AfterSaleTest.soItIsInASaleWhereARecoveryFoundTheVoidOfOtherGoods` shows that.
The rest could be ended only by letting a charge pass a lost void that seems to follow it. But staff may have entered those lots again in another order than the lost history's, and books that had the charge without the void could let a second recovery sell the goods twice. An order that costs no money is not worth that, so `thatVoidStillGoesFirst` pins it.
