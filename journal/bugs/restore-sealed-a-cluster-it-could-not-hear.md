# A restore would seal a cluster that it could not hear

**Found by** reading, in a separately run test of the archive.

**How it showed.** It was not run before the fix. A rehearsal is meant to have another `cluster` secret and a copy of the archive. Given the real archive by mistake, it would have shut the live cluster out for good.

**Cause.** The command asks the old nodes whether they still run, and nodes with another secret cannot answer. That passed for silence.

**Fix.** If its secret is not the one that the directory records, the command also asks through the store. It creates a control object, and any node that lists the controls creates an answer. A cluster that works with another copy of the archive does not see it, so a proper rehearsal goes on.

Refusing whenever something listens on an old address would have made every proper rehearsal need `--take-over`. Watching for new segments misses a cluster with no open lot.

**Cost.** Such a restore waits 6 s longer. Nodes of 0.5.0 do not answer.

**Tests.** `ArchiveRefusalTest.aClusterAnswersThroughTheStoreWhileItRuns`, and `ArchiveIT`.
