# One slow answer backdated a Java client's bids

**Found by** a separately run test of [the fix before it](java-bid-dated-before-what-it-read.md).

**How it showed.** One read took 4 s to come back. A bid that was made 3.5 s after a change of title then got `lot_changed`.

**Cause.** That fix dated a bid by its sale's recent answers alone, however slow they had been, and ignored the client's better estimate.

**Fix.** The bid takes the later of the two dates.

**Test.** `BidDatesTest.aSlowAnswerAboutItsSaleDoesNotBackdateABid`.
