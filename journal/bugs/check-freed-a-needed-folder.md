# The check let a lost cluster's folder go while shards still needed it

**Found by** a separately run test, on real processes.

**How it showed.** Just after a restore, `gavel restore --check` said that no past sale needed another cluster's folder. The folder was deleted, and 4 of 12 settled sales were gone.

**Cause.** A restored shard with no snapshot yet is read from its parent's folder, and the check took each shard's source for the cluster's own. Before the new cluster had archived at all, it checked the lost one, and said the same.

**Fix.** The check says to keep the folder of every source that is another cluster, and that of a sealed cluster, which no ledger runs any more.

**Cost.** None.

**Test.** `ArchiveIT.theCheckKeepsALostClustersFolderUntilEveryShardHasArchivedAnew`.
