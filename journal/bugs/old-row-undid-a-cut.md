# An old row undid a cut

**Found by** a separately run test of imports.

**How it showed.** Ada's commission of 500 was cut to 240, and Ben led at 260. Her limit was lifted, the book was imported again, and her old row outbid him.

**Cause.** A row was weighed only if it was above the client's bid, and a cut leaves that bid's amount as it was.

**Fix.** A row is compared with what the cut left. The amount that was cut counts as old, even if it was entered by hand.
A new amount is placed, unlike after a lowering: a cut says nothing of what the client wants, so there is no newer wish for the row to undo.

The first attempt read the cut only from the client's latest bid, and so forgot it at their next row. That row now records it.
The second kept it among the other amounts, where it looked like a lowering and put the next new amount in doubt. Cut amounts now have a list of their own.
A separately run test then showed that an online bid still erased the record of a bid that was entered by hand.
Writing the record when the cut is made mended that, but the bid that makes a cut then took 28 reads and writes, where `CostTest` allows 24, so that fix was undone.

Now each bid takes over the cut amounts of the one that it replaces, in the row that it writes anyway. That may take a read.
A flag on the lot, to say when, still gave 25, because the rival's bid read too. So the lot has 64 bits, and a cut sets its bidder's.
Cuts from before format 5 left no such record. They are found in the lot's history, by the walk that finds older lowerings.

**Cost.** One read when a bidder with that bit comes back to the lot from another. In a sale from before the upgrade, a row that raises a bid has its lot's moves read, once.

A separately run test of that raised a file's 1,500 to 2,000 online, had it cut, and bid 900 online. Every new amount was then refused, since the 1,500 looked as if staff had lowered it.
The cells now record every cut that they meet. One that they lack came after all their amounts, so the lower ones count as cut with it.
Counting all amounts under any cut would have hidden a later lowering.

**Two faults remained.** If 1,500 was entered by hand, raised to 2,000 and cut to 700, a row of 1,500 was placed, since only the lot's history has that amount.
And a second cut of the same amount was missed, so that a new row was refused. Format 6 [drops the guess](../refusing-doubtful-rows.md): after a cut a higher row is doubtful, as after a lowering.

The simulator's check had the old rule, that a cut outdates no row. It now allows that for an amount above what a cut left of one of the client's bids.

**Tests.** `OldBookPropertyTest`, `FilesAndEditsApiTest.aCutIsFinalAndPutsANewAmountInDoubt`, `anAmountEnteredByHandBeforeTheOneThatWasCutDoesNotComeBack` and `aCutOutlastsTheClientsLaterBidsOnline`, and `FilesAfterUpgradeTest.aCutFromFormat4OutlastsTheClientsNextBidOnline`.
