# A resent booking of a lost lot stayed in conflict for good

**Found by** reading, and then shown on real processes.

**How it showed.** A recovery kept the booking of a lost lot. Books of another history were put back, with that lot sold to someone else, and `gavel resend` met a conflict. No `gavel vouch --bookings` cleared it.

**Cause.** Only a lot could be overruled. The second booking was kept beside the first, whose copy stayed in the outbox. Nothing recorded which kept bookings had a copy there, so a kept adjustment
did not wait for its close either, and could be booked on top of the other history's.

**Fix.** The shard notes each kept booking whose copy is pending. Such a booking gives way to another body, with the adjustments after it, also if its lot was entered meanwhile. With no copy pending, the other body
is refused, as for a lot. A kept adjustment waits for its close, and a second resend no longer queues a second copy.

**Cost.** One more record for each pending copy of a kept booking. Each booking that overrules one reads the shard's outbox.

**Tests.** `ResentLostLotsTest.aKeptBookingGivesWayToTheBooksThatRefuseItsCopy` and its two neighbours.
