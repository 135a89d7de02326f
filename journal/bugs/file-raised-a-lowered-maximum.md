# A file of bids raised a maximum that staff had lowered

**Found by** a separately run test of imports.

**How it showed.** Staff lowered a maximum from 2,000 to 200. The same file came again with one more row, and the client bought for 1,100.

**Cause.** Nothing remembered which rows had been placed, so an old row was a raise like any other.

**Fix.** In format 5 each row goes through [the one merge](../weighing-cells.md), against the client's standing bid. A row that would undo a lowering or a strike is refused by itself, as `edited_meanwhile`.
Lowering records the old figure too, since that bid may have been entered by hand.

**Rejected.** Counting any difference from the last file as an edit, as for lots. Clients raise their own maximums, and a struck 4,000 is usually followed by the right 400.

**Cost.** A record for each placed row, and two more reads for each row. A bidder's own bid does not pass this way.

**Tests.** `FilesAndEditsApiTest.aFileOfBidsDoesNotRaiseALoweredMaximum`, `FilesAndEditsApiTest.norOneThatWasEnteredByHand`.
