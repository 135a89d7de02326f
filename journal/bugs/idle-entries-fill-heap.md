# Four quiet days filled a ledger's heap, and unapplied entries had a budget for each shard

**Found by** a separately run test of the core, with a fast clock. The second part was found by reading.

**How it showed.** An idle node with timed lots open held about 500 MB of its 640.

**Cause.** An idle shard logs an entry a second. Each counted as its 16 to 20 encoded bytes, and took about 127 of heap. Separately, a follower
stopped taking entries only when one shard held 128 MB, so many shards together could hold more than a start can read back.

**Fix.** An entry counts as 128 bytes more than its encoding, in memory and in a start's replay. Every log is trimmed in a tick if need be, not only
the largest. The 128 MB of entries that have yet to be applied are now for the whole node.

**Cost.** None found.

**Tests.** `ReplicationTest.anEntryCountsAsTheHeapHoldsIt`.
