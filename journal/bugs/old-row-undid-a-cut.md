# An old row undid a cut

**Found by** a separately run test of imports.

**How it showed.** Ada's commission of 500 was cut to 240, and Ben led at 260. Her limit was lifted, the book was imported again, and her old row outbid him.

**Cause.** A row was weighed only if it was above the client's bid, and a cut leaves that bid's amount as it was.

**Fix.** A row is compared with what the cut left. The amount that was cut counts as old, even if it was entered by hand.
A new amount is placed, unlike after a lowering: a cut says nothing of what the client wants, so there is no newer wish for the row to undo.

The first attempt read the cut only from the client's latest bid, and so forgot it at their next row. That row now records it.
The second kept it among the other amounts, where it looked like a lowering and put the next new amount in doubt. Cut amounts now have a list of their own.
A separately run test then showed that an online bid still erases the record, which is **open**. Writing the record when the cut is made mended that, but the bid that makes a cut then took 28 reads and writes, where `CostTest` allows 24. That fix is undone; a leaner one should fit.
`FilesAndEditsApiTest.aCutIsStillForgottenAtTheClientsNextBidOnline` pins it.

The simulator's check had the old rule, that a cut outdates no row. It now allows that only for an amount which the client bid before a cut to less.

**Tests.** `OldBookPropertyTest` and `FilesAndEditsApiTest.aCutIsFinalButANewAmountIsANewBid`.
