# A resend could book a recovered re-offer before its first offer's end

**Found by** reading, when [closed lots could first be offered again](../striking-a-bid.md#a-passed-lot-and-the-books).

**How it showed.** Lot 900 passed, or its sale was cancelled, and 900-R was sold. A recovery found both in the books, which do not link them. A later resend then sent the re-offer's charge at once.
Until it ended, the books could have two buyers for the goods, or a charge with no sign that lot 900 had closed.

**Cause.** A re-offer waited only along the links in the ledgers. Lost voids had a rule of their own, and other closes had none.

**Fix.** A closed lot's re-offer always has the id `ID-R`, so the id is the link. A recovered charge for such an id waits for the close and any cancellation of each lot that the id was made from, and a resend queues those with it.
If the lots are unrelated, that costs one round trip.

Widening the rule for voids, by which every charge of the sale waits, was rejected. Each charge would read every passed lot, and a cancelled sale would wait for its own cancellation.

**Test.** `ResentDisputesTest.aLostReofferWaitsForThePassOrCancellationBeforeIt`.
