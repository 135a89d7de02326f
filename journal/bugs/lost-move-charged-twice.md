# After a restore that lost a move, a lot was charged in both systems

**Found by** a separately run test of [the fix for two systems](charge-booked-in-two-systems.md).

**How it showed.** After a backup, a lot was booked in one system, and the house moved to another. Once the backup was restored, the lot's adjustment went to the second.

**Cause.** A lost address had only the recovery's time, so the first system's lots were taken to end with the backup.

**Fix.** The hand-over in the books has the move's revision, and revisions follow the time. A shard's copy of a lost address now has that time.

**What is left.** If the first system's address is lost too, its lots go to the newest, because an admin gives only that one again. So does a lot that closed in the moment between the `PUT` and its shard's copy. Keeping with each booking which export had it would mend the second, and was not built.

**Test.** `ReceiverSwitchTest.aRecoveredCloseFromBeforeALostMoveStaysWithItsSystem`. Its neighbour pins what is left.
