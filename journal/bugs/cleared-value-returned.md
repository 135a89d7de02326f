# A cleared value returned under a new id

**Found by** a separately run test of imports.

**How it showed.** Staff removed a reserve, and renumbered or re-offered the lot. The old file, with only the id corrected, put the reserve back.

**Cause.** The new id had no cells, so its blank passed for one that had never been filled.

**Fix.** [The cells follow the goods](row-landed-on-a-swapped-lot.md). Bases that only the old lot's record and history could supply are worked out as they move.

The property test then showed the same loss when a file swaps two lots: the other goods' empty cell agreed with the cleared one, so nothing noticed the edit.
A file that gives goods another number without their edited value is now refused in that case too. A step sees only its own rows, so in a longer file an edited lot's new title is enough for a refusal, which `same_goods` settles.

**Cost.** Moving a lot that was edited before 0.6.0 reads up to 200 events of its history.

**Tests.** `MovedGoodsPropertyTest`, and `FilesAndEditsApiTest.aRemovedReserveStaysRemovedUnderANewId` with the two after it.
