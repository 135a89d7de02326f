# A log without its state folder crossed a restore

**Found by** a separately run test that restored a cluster, and then started three later nodes on their old `log/` with `state/` deleted.

**How it showed.** They joined, and the shards that had been made after the backup came back with their lost history. The books charged
its bidder for seven lots that were open.

**Cause.** A node learns its side of a restore from its copy of the directory, which is in `state/`. Without one it passed for an empty
node, and took the first side that it heard of.

**Fix.** Such a node is dated by the highest term in its logs at the start. If that is of an epoch before the restore, it stops and sets the folder aside,
as it does with its state. In the same test the three stopped once, and nobody was charged wrongly.

Treating every missing `state/` as damage was not built: a log that begins at the first entry can rebuild it.

**Test.** `RestoreDivideTest.soIsOneThatHasItsLogButHasLostItsState`.

**In 0.5.0.** [Cluster ids](../cluster-id.md) replaced this fix: such a node cannot link to a restored cluster, and keeps its data. `RestoreTest` and `GainingAnIdTest` replaced `RestoreDivideTest`.
