# A resend skipped charges that were pending when a house moved

**Found by** a separately run test of houses.

**How it showed.** A house moved to a second accounts system, which booked the pending charges and later lost its books. `gavel resend --house --since` with the time of the move left those charges in neither system, and said that all would be booked.

**Cause.** A resend chose by the time of the close, but a charge went to the address in force when it was delivered. The mistake had a twin: a lot that closed between the `PUT` and its shard's copy was booked by the first system, and resent to the second.

**Fix.** A charge now [stays with its address](charge-booked-in-two-systems.md), and `--since` compares the nearest time at which the house had that address. Only an admin's word moves a charge, and each one that is then delivered gets a row with the time of that word.
Marking the pending charges at the word itself would have been unbounded work in one entry.

**What is left.** A move under format 4 left no record of the charges that it took along, so `--since` still goes by the close for it. So it does for a charge that was pending at the word, if a recovery learns of its booking only from the books. A second test found later adjustments left out in that way too, and those now get their row.

**Tests.** `HouseIT.aResendHasTheChargesThatAnAdminMovedAndNoneThatTheFormerSystemBooked`, and `ReceiverSwitchTest.aCloseBetweenAMoveAndItsCopyIsNotResentToTheNewSystem`.
