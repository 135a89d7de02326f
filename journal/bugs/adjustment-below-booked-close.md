# An adjustment of an overruled close never took effect in the books

**Found by** a separately run test that followed the runbook to the letter. The bug was never released.

**How it showed.** A rehearsal had booked a lot at the real receiver. `gavel vouch --bookings` closed it as booked, and staff adjusted it to the real buyer.
Gavel said `settled`, but the books went on charging the rehearsal's buyer.

**Cause.** The books let the highest sequence stand. The recovered close kept the rehearsal's, from a later epoch, and the adjustment took the sale's next, which was 2.

**Fix.** A sale's count is raised to the sequence of every booking that it takes.

**Cost.** None. The adjustment's id still names the live epoch, which matters only if a second recovery compares it with an adjustment that the rehearsal booked.

**Test.** `OverruledTailTest.anAdjustmentOutranksACloseThatALaterEpochBooked`.
