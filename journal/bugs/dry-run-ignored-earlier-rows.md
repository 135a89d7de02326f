# A dry run of clients' bids ignored earlier rows

**Found by** a separately run test, as a newcomer.

**How it showed.** A dry run accepted three rows, and the import two.

**Cause.** It judged each row against the sale as it stood.

**Fix.** [It now also plays the file on a copy of the sale](../rehearsing-bids.md).

**Cost.** A dry run takes one more read, which is made off the ledger's own thread.

**Tests.** `CarelessFilesApiTest.aDryRunOfBidsHeedsEarlierRowsAndSavesNothing` and `ScratchStoreTest`.
