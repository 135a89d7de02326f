# Old disks revived shards that were made after the backup

**Found by** a separately run test of the operator's tools.

**How it showed.** A cluster grew from three nodes to five after its backup, and was restored while the two new ones were down. Staff entered the lost sales again.
One of the two, or both, then returned on their old folders. The books charged the lost history's bidder for lots that were open or sold to another, and the status said healthy.

**Cause.** The restored directory gave new shards the numbers that the lost ones had. A founder that already had a log of that number kept it, won the election with it, and had its
token lifted into the new epoch, past the receiver's fence. The jump in a restored shard's index guards only shards that are in the backup.

**Fix.** The directory's policy and each pulse name the last restore. Nodes on its two sides take nothing for a replica from each other, and the directory takes no report from the
older side. A node that has taken part in any shard stops and sets its folder aside when its copy of the directory crosses a restore, or a node of its own cluster says that it has.

**Cost.** An old disk that used to be overwritten in place now needs one more start, and is kept. After a restore, an empty node joins only once it has copied the directory.
Each message between ledgers costs two more map lookups. A ledger of a release before 0.4.0 can take no part in a cluster that this one restored.

**Two regressions,** both caught by `OperationsIT`, which I had not run and have not changed. `gavel up` ended when such a ledger stopped; it now starts that ledger once more.
And an empty node that had copied the old directory first crossed to the new side without telling its links, so it was ignored for good; it now sends a pulse on each.

**A gap,** found by a separately run test of this fix. Nodes that returned while still on 0.3.0 copied the new directory, and took that for their side once upgraded, so the lots were
sold twice after all. A node none of whose logs has committed anything since the restore now counts as from before it, whatever its copy says. One old log is not enough: a stray
of 0.3.0 could have left that on every sound node.

That did not end it. The test's script, rerun, showed that the strays had done just that before they were upgraded, and the copies on the sound nodes became the new shards. A link that
begins with no pulse, or with one of an older format, now counts as from before every restore.

**Tests.** `RestoreDivideTest`, which is the first to restore inside the simulator. Three of its cases fail without the fix, and one each without the two halves of the gap closed. One guards the first wrong turn below.
The case of the empty node passes without its pulse too, for no reason that I found, so only `OperationsIT` shows that, and not in every run.

**Wrong turns.** None was built.

- Stop any node that hears of a later restore. A rehearsal that reaches the real nodes would then stop them all.
- Refuse to lift a shard that has not formed. A fresh founder raises the term by itself, so the old log wins in the new epoch all the same.
- Never use a number twice. Shard numbers are dense, and the lost ones are not known.

**In 0.5.0.** [Cluster ids](../cluster-id.md) replaced this fix: such a node cannot link to a restored cluster, and keeps its data. `RestoreTest` and `GainingAnIdTest` replaced `RestoreDivideTest`.
