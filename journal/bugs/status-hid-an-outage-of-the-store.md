# The status hid an outage of the store

**Found by** a separately run test of the archive.

**How it showed.** While a store listed but took no writes, `gavel status --check` passed ten times in ten, 86 s behind. After a restart it said 17 s behind where the truth was 57.

**Cause.** Any listing cleared the trouble, and a listing follows each failed write. A new owner counted the lag from its own start.

**Fix.** A failed segment, snapshot part or run stays in the status until such a write succeeds. A new owner counts from the stamp of the first entry that is not known to be archived, or if that has left its memory, from a time in the note.

**Tests.** `ArchiveTest.aStoreThatListsButTakesNoWritesIsInTroubleThroughout` and `theLagOutlastsARestart`.
