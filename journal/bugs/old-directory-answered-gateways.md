# After a restore, gateways took routes from the old directory

**Found by** a separately run test of the core.

**How it showed.** After a restore, two of the old ledgers were powered up on their old disks, against the runbook. They ran 0.3.0, or did not know the restored node's address, so nothing stopped them,
and they elected an owner of the old directory. Every other new sale was placed by it, and written to the new owner of that shard's number. Once the old nodes were stopped, those sales and their receipts were 404.

**Cause.** Tokens fence shards' owners, but a lane put its questions for the directory to any node that beat.

**Fix.** A beat names the restore that the node's directory follows. A lane takes that from the owners with the latest epoch, and neither asks nor believes a node from before it.

**Rejected.** Keeping the highest restore that any node ever named. One beat of a rehearsal would then shut the real directory out for good, even after a vouch had outranked it.

**Cost.** One field in each beat. After a restore, a node that has no directory yet is not asked.

**What is left.** A gateway that has heard no owner of the restored cluster since it started cannot know of it. That is the [assumption](../../docs/promises.md#disks-and-nodes) about former members on old disks.

**Test.** `RestoredSideTest`. The finder's script, which showed both forms in two runs of two, passed once for each.

**In 0.5.0.** [Cluster ids](../cluster-id.md) replaced `RestoredSide`. A gateway keeps to one cluster, and a pinned one does so from its start. The tests are in `RestoreTest`.
