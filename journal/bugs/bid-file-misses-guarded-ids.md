# A file of bids could not name a lot or client that 0.5.0 had stored with an apostrophe

**Found by** a separately run attempt to break the fixes to imports. Those fixes brought it.

**How it showed.** The sale had lot `'100`. After the upgrade a row for `'100` was refused as not in the sale.

**Cause.** The reader now takes the apostrophe off. Catalogues and lists of bidders looked for the stored spelling, and files of bids did not.

**Fix.** `Respellings.asStored` gives a row the stored id if the sale lacks the plain one. The checks for a crossing edit and for an end that is not yet final use it too, or they would have passed over such a lot.

**Test.** `FilesAfterUpgradeTest.aFileOfBidsFindsALotAndAClientThatKeptTheirApostrophes`.
