# A conflict that a resend met never cleared

**Found by** reading.

**How it shows.** Two copies of the books have confirmed different bodies for one id, and the cluster resends to the other one. The copy gets 422 for ever, and `gavel vouch --bookings` says that the booking differs.

**Cause.** Only what is undelivered gives way to the books, and the lot knows nothing of the copy in the outbox.

**Fix.** A booking with another body first makes the lot take up its pending copies. The usual rule then applies.

**Cost.** Each such booking reads the shard's outbox. It did not cover [a lot that is still lost](kept-booking-stayed-in-conflict.md).

**Test.** `OverruledTailTest.aConflictThatAResendMeetsIsCleared`.
