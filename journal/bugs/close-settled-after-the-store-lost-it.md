# A close was settled after the store had lost it

**Found by** a separately run test of the archive.

**How it showed.** A close was archived while the receiver was down. The store lost it and took no snapshots. The owner logged the loss, and delivered the close when the receiver returned.

**Cause.** How much was archived could only rise, both in `ShardArchiver` and in `Settler`.

**Fix.** A loss sets it back to nothing, and `Settler` delivers only while the archive has all that it was allowed to deliver.

**Cost.** Pending settlements also wait for the first snapshot of a new or renewed archive. A node with nothing to write still takes up to 30 s to see a loss, and may deliver meanwhile.

**Test.** `ArchiveRollbackTest.aPendingCloseThatTheStoreLostWaitsToBeArchivedAgain`.
