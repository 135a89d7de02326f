# Bookings that the receiver lost were never sent again

**Found by** reading.

**How it showed.** With the receiver's disk lost or rolled back, lots showed as settled that were in no books.

**Cause.** A confirmed settlement left the outbox for good.

**Fix.** `gavel resend` queues each lot's settlement and adjustments again, as the same bytes. The receiver books those that it lacks.

**Cost.** An operator must run it, since a ledger cannot tell what a receiver has forgotten. A close that 0.3.0 or earlier recovered from the books has no sequence left, and is skipped.

**Later.** Since 0.5.0 the ledgers [notice such a loss](../held-charges.md#lost-books) at the bundled receiver.

**Tests.** `LostHistoryTest.whatWasSettledCanBeSentAgainAsItWas`, and `OperationsIT`, which empties the receiver.
