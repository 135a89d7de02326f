# An abandoned shard tied an archive to the cluster before

**Found by** a separately run test of the operator's tools.

**How it showed.** A cluster with an abandoned shard was restored, and later replaced its `archive` secret. It was healthy, but its archive could not be restored.

**Cause.** A restore reads the parent's plan and runs for any shard that has no run of its own. An abandoned shard never gets one.

**Fix.** The directory is loaded first, and its abandoned shards are not looked for.

**Test.** `ArchiveRestoreTest.anAbandonedShardNeedsNothingOfTheClusterBefore`.
