# A feed skipped events after two abandoned recoveries

**Found by** reading the fix for one such recovery.

**How it showed.** Monday's backup was restored, that cluster was recovered again, and then Tuesday's backup was restored. A reader that had followed all this never got Tuesday's events.

**Cause.** A cursor said only where its own epoch began, and its history had branched off one epoch earlier.

**Fix.** A cursor names the start of every epoch in which the house has events. An epoch has one history, so two logs that have the same epoch at a position share all up to there, as in Raft. A binary search finds the last such position, and replaces the special case.

**Cost.** About 10 bytes in a cursor for each shard and earlier recovery. Cursors from 0.5.0 have no such list, and are judged as before.

**Test.** `EventFeedTest.aReaderThatWentThroughTwoAbandonedEpochsPassesOverNothing`.
