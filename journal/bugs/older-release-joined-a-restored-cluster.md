# Nodes of 0.3.0 were given shards of a restored cluster

**Found by** a separately run test of the core.

**How it showed.** Three nodes of the lost cluster returned on their old disks, still on 0.3.0, and the restored cluster grew. After their upgrade, a shard had no owner for good.

**Cause.** Their logs were ignored, but their reports counted once they had copied the new directory. One that owned a lost shard so had the new shard of that number recorded as formed, with the old members, and its founders were never told to found it.

**Fix.** A restored directory takes no report from a release before 0.4.0.

**Cost.** The status does not show such a node as up. The other nodes' logs name it.

**Test.** `RestoreDivideTest.norCanItJoinByCopyingTheRestoredDirectory`.

**In 0.5.0.** [Cluster ids](../cluster-id.md) replaced this fix: such a node cannot link to a restored cluster, and keeps its data. `RestoreTest` and `GainingAnIdTest` replaced `RestoreDivideTest`.
