# The check passed by a folder that was about to be deleted

**Found by** a separately run test.

**How it showed.** A restored cluster's own copy of a pack was damaged. The check passed without a word, and deleting the lost cluster's folder lost the sale.

**Cause.** It took any folder's copy. Nothing said when that folder could go.

**Fix.** It names the other folders that it needed, or says that it needed none.

**Cost.** None.

**Test.** `ColdStoreTest.aCheckNamesTheFolderThatHasTheOnlySoundCopy`.
