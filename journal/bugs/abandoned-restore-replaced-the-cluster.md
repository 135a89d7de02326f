# One node on an abandoned restore replaced the cluster

**Found by** a separately run test of the core.

**How it showed.** A restore was run on two machines. One became the cluster, and the other machine joined it on an empty folder. Later that machine was started on its own restored folder.
If that had the later epoch, the sound majority set its folders aside, every receipt since the restore was lost, and the status said healthy. With the same epoch, the node was proven with
a state that differed from its fellows'.

**Cause.** A side of a restore was named by its epoch alone, and the later one always won.

**Fix.** The directory's policy records when the restore was run, and pulses state it. Two restores of one epoch ignore each other. So does a cluster that has seen the caller begin a life since
the caller's restore, which shows that the restore was passed over. The restored node, if it is alone, stops and says why. Nothing is set aside, because it cannot know which history the operator wants.

**Cost.** If the lost cluster is started again after a restore, with a node under the restored node's name, the restored node does not run until that cluster is stopped.

**Test.** `RestoreDivideTest.aNodeOnAnAbandonedRestoreStopsAndTheOthersGoOn`.

**What remained in 0.4.0.** A later restore still wins if its node has begun no life in the cluster since, because a wanted restore looks the same: `soAreDisksThatStillMakeUpTheOldDirectory` pins that.
It also wins if it was made by an earlier build, which recorded no time. The test for abandonment compares two readings of that node's clock.

**A regression,** found by a separately run test of the fix. A wanted restore looks abandoned to old disks if its node once booted with a fast clock, or ran in the old cluster after the restore was written.
Old ledgers that are started against the runbook then keep running, and a lone restored node stops until they are stopped. Gateways took routes from them and lost sales, until they
[asked only the restored directory](old-directory-answered-gateways.md). With that, the finder's script lost nothing in two runs. The fix stays, since the bug that it ends wiped a sound majority.

**In 0.5.0.** [Cluster ids](../cluster-id.md) replaced this fix and ended what remained, with its regression. The tests are now in `RestoreTest`.
