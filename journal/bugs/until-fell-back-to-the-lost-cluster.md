# A restore to a time fell back to the cluster before

**Found by** a separately run test of the operator's tools.

**How it showed.** A restored cluster took bids before its first snapshots were stored. A later restore with `--until` in that time lost them all, and said nothing.

**Cause.** A shard with no run early enough uses its parent cluster's. Gaps were looked for only between runs of one cluster.

**Fix.** The time from a restore to a shard's first snapshot is a gap too.

**Test.** `ArchiveRollbackTest.aTimeBeforeARestoredClustersFirstSnapshotsIsAGap`.
