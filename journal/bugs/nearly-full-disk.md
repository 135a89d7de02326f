# A node with a nearly full disk kept its shards and refused every bid

**Found by** a separately run test of the core.

**How it showed.** With room for the log but not for a compaction, a node answered `overloaded` for as long as it was watched. It logged
nothing, and the status said healthy.

**Cause.** RocksDB treats a compaction without room as a soft error, notes it in its own log, and later stops writes. Only the log's
syncs counted toward a disk's health.

**Fix.** Any background error of RocksDB stops the node. For a database that stalls with no error, nodes say in their pulses when
theirs is behind, and an owner that has been so for 2 s resigns if a quorum without it is not.

**Cost.** A node stops at each start until room is made.

**Tests.** `RocksDatabaseTest.aCompactionThatFailsIsReported` and `DiskHealthTest`.

**Wrong turns.** Counting every such database as a stalled disk would leave no owner, since replicas compact together. The first test never
failed a compaction: RocksDB moved its files of one key each without reading them.
