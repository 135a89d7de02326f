# A resend skipped closes that an earlier release had restored

**Found by** reading.

**How it showed.** After the receiver lost its disk, `gavel resend` left out every lot that a restore by 0.3.0 had closed from the books.

**Cause.** That restore dropped the booking's sequence, which is part of the body, so the same bytes could not be sent.

**Fix.** Giving the cluster the books again restores the sequences that they have. The rest go out with substitutes that keep their order: the least that each can have been, and for
the adjustment that stands, the start of the present epoch. A 422 for one of these means that the receiver still has it, and counts as settled.

The same reading found that resending a kept adjustment of a lost sale threw on the owner, which looked for its lot.

**Cost.** A receiver that still has such a booking raises a false alarm, unless its books were given first.

**Later.** That 422 could as well mean another buyer. Since 0.5.0 it is [a dispute](../held-charges.md).

**Tests.** `ReconciliationTest.whatAnEarlierFormatRecoveredIsSentAgainInItsOrder` and its neighbour; `LostHistoryTest.aKeptAdjustmentIsSentAgainThoughItsSaleIsGone`.
