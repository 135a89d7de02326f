# Ctrl-C during `gavel up` left nodes that `gavel down` could not stop

**Found by** a separately run test of the operator's tools.

**How it showed.** One to three nodes ran on, with no pid in `cluster.json`.

**Cause.** Pids were recorded after the last launch, and an exiting JVM did not wait for that.

**Fix.** A shutdown hook waits for a launch that is under way, in `start` and `restart` too, and `up` then stops what was launched.

**Cost.** None.

**Tests.** `MistakesIT.ctrlCDuringTheLaunchLeavesNoNode`.
