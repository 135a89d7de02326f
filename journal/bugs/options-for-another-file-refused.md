# One file of options refused both kinds of file

**Found by** a separately run test of imports.

**How it showed.** The manual's two example mappings, kept together, refused every catalogue and every list.

**Cause.** A mapping's field was checked even if the file lacked its column.

**Fix.** It is checked only for a column that is there.

**Tests.** `NothingDroppedTest.aMappingForAnotherKindOfFileDoesNothing`.
