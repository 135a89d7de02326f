# A resend skipped the bookings that a recovery had kept for lost lots

**Found by** a separately run test of the recoveries.

**How it showed.** A booked lot was lost in a restore and not entered again. The receiver then lost its disk. After `gavel resend` nothing was unsettled, but that lot was never booked again.

**Cause.** The resend walked only the lots of sales that exist. A lost lot's booking is kept apart from them.

**Fix.** It walks a sale's kept bookings first and its lots after, so a lot that is entered between two steps is not missed. The sale may not exist, or may be entered
before the delivery, so such a settlement is marked, and counts as unsettled only in its shard.

**Cost.** One more read of the store for each delivered settlement. A second resend before the first is delivered queues kept bookings again; the receiver ignores the copies.

**Tests.** `LostHistoryTest.theBookingsOfALostSaleAreSentAgain` and `aResendInStepsSendsEachKeptBookingAndEachLotOnce`.
