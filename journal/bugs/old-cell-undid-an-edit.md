# An unchanged catalogue undid edits to every field but the reserve

**Found by** a separately run test of imports.

**How it showed.** It put back an opening, a tax code and a seller, and listed a renumbered lot twice. After `results.csv` had been read back, it raised a lowered reserve too.

**Cause.** Only the reserve's last cell was remembered, and the export replaced even that.

**Fix.** Every field goes through [the one merge](../weighing-cells.md). It also keeps the cells that edits have replaced, and outlasts a deleted lot.
The end that a first close and gap gave counts as a cell too, so the same options do not move a lot back.

**Cost.** A file that changes a value which was set by hand is now refused until its sender says which is to stand.

**Tests.** `FilesAndEditsApiTest.theSameFileLeavesEveryEditedField`, `FilesAndEditsApiTest.anExportThatIsReadBackDoesNotReviveAnOldCell`, `FilesAndEditsApiTest.aRenumberedLotIsNotListedAgain`, `FilesAndEditsPropertyTest`, `TimetableApiTest.theSameOptionsUndoNoEndThatWasGivenByHand`.
