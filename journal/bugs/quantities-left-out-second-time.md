# A second import left the quantities out

**Found by** a separately run test of the pages.

**How it showed.** A catalogue was imported with "Bids are for each piece". Its next version had 10 chairs for 12, and the tick was forgotten. The buyer paid for 12.

**Cause.** An unmapped Quantity column is left out, whatever the sale's lots are.

**Fix.** If such a file lists a lot that is priced by the piece, the ledger refuses it and the answer asks about the column. `Quantity *` and a capitalised export are recognised too.

**Rejected.** Having the page remember the tick. The command would still forget, and so would a colleague's browser.

**Tests.** `QuantityApiTest.aColumnCountsOnlyIfItIsMappedOrExported`, `NothingDroppedTest.quantitiesAreFoundUnderARestyledHeading`.
