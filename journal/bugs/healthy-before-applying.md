# A follower counted as caught up before it had applied its log

**Found by** a separately run test of replicas, by reading the code.

**How it showed.** The status of a follower with 50,000 entries to apply gave it as current. A rolling restart would then stop the next ledger, and leave shards to one that could not serve yet.

**Cause.** Only the owner's count of what a follower had logged was consulted.

**Fix.** A follower with over 256 committed entries to apply is behind.

**Cost.** A rolling restart waits for that backlog.

**Test.** `OverviewTest`, which failed before. It was not shown on real processes.
