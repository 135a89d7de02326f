# A power cut within a start could tear an acknowledged frame

**Found by** reading [the repair of a failed sync](../log-safety.md#a-failed-sync-and-then-a-restart). It was never seen on a real disk.

**How it showed.** In the tests' model of a disk, a torn write at a start took the log's last batch with it. The node would be unproven after that
power cut, but power that fails twice can strike all the nodes while they start, and then no disk has the batch.

**Cause.** A start writes the last frame again, in place.

**Fix.** The frame is first copied to a file of its own, which is synced, and deleted once the rewrite is. A start that finds a whole copy finishes that rewrite.

**Cost.** Two more syncs at each start.

**Test.** `FailingDiskTest.aPowerCutWithinAStartLosesNoAcknowledgedBatch`.

**What remains.** A last frame that rots cannot be told from a torn one. The witness then names a batch that the log lacks, or is gone, so the node is
unproven either way, as for any damaged disk.
