# Files of calls and running orders undid edits, and ignored `based_on`

**Found by** a separately run test.

**How it showed.** An old file put back a corrected number and a cancelled call. A file that was checked before a colleague's save overwrote it.

**Cause.** Neither kept cells, and their writes were not numbered.

**Fix.** Both pass the gate. See [the gate](../one-gate-for-files.md).

**Cost.** A file that differs from an order set by hand needs `edits`.

**Tests.** `FileGateApiTest.anOldFileUndoesNoEdit`, `FileGateApiTest.aFileThatWasCheckedBeforeAnEditIsRefused`, `CarelessFilesApiTest.aCallThatWasBookedAndCancelledByHandIsInDoubt`.
