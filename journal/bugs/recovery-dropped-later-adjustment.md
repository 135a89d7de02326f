# A recovery dropped the adjustment that stood

**Found by** reading, and then by a separately run test of the operator's tools.

**How it showed.** A rehearsal adjusts a lot at the real receiver, the live cluster takes that booking, and staff adjust the lot again. After a restore, Gavel invoiced the rehearsal's buyer while the books charged the right one.

**Cause.** An [earlier fix](adjustment-below-booked-close.md) raised the new adjustment's sequence above the rehearsal's epoch, but not its id. A recovery ordered adjustments by id.

**Fix.** It orders them by sequence, as the receiver does. A new id also follows the lot's highest, in whatever epoch. Without that, its number could repeat, and giving the books again could drop it. There is no cost.

**Tests.** `OverruledTailTest.anAdjustmentOutranksOneThatALaterEpochBooked` and `ofBookedAdjustmentsTheHighestSequenceStandsWhateverItsId`.
