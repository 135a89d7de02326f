# A restore trusted an archive that no receiver could check

**Found by** a separately run test of suspected bugs.

**How it showed.** The archive lacked its newest objects, and the receiver was not the bundled one. The restore printed a remark and succeeded, with a booked lot on offer. With the bundled receiver and a house's own, there was not even the remark.

**Cause.** What is left of such an archive is a whole one of an earlier moment. Only the operator knows whether the store is the original.

**Fix.** The restore refuses before the seal, until it has `--bookings` or the word `--whole-archive`. A check only says so, since it changes nothing.

**Cost.** One more option in such restores.

**Test.** `HouseRecoveryIT.aRestoreFromBeforeAHousesSystemsAsksForTheirBookingsAndChargesNoOtherReceiver`.
