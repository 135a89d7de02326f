# After a vouch, a booked lot opened again and was sold to another

**Found by** reading, and then shown by a separately run test of the operator's tools.

**How it showed.** A lot was booked to one buyer for 500 while a replica was down. The other two disks were lost, and after the vouch it was sold to another for 200.
That settlement stayed pending for ever. Likewise a new adjustment took the id of a booked one, and never settled.

**Cause.** A restore read the books and a vouch did not.

**Fix.** [One recovery](../one-recovery.md): every vouch pauses its shards' sales and refuses staff until the bookings have been given. After a recovery an
adjustment's id has the epoch in it, so it is new even if the lost one was never booked.

**Cost.** A vouch needs the bookings, and staff resume each unfinished sale after it, even when nothing was lost.

**Tests.** `LostHistoryTest.afterAVouchNothingClosesUntilTheBooksHaveBeenRead`, `VouchTest.aLotThatWasBookedAndLostIsNotSoldAgain` and `OperationsIT`.
