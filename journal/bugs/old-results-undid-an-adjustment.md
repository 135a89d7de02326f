# Old results undid an adjustment, or took a lot that was sold again

**Found by** two separately run tests.

**How it showed.** Results named 882. Staff gave the lot to another paddle, or cancelled it and sold it again. The same file then charged 882 once more.

**Cause.** Any lot that a paddle owned was taken for one that had never been named.

**Fix.** A row is refused if an adjustment of those goods has already named its buyer. See [the gate](../one-gate-for-files.md).

**Cost.** Only an adjustment can give the lot back to that buyer.

**Tests.** `FileGateApiTest.anOldFileUndoesNoEdit`, `CarelessFilesApiTest.oldResultsDoNotTakeALotThatWasSoldAgain`.
