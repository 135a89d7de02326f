# With TLS, a backlog of settlements killed the bundled receiver at every start

**Found by** a separately run test of access and deployment.

**How it showed.** 3,600 lots closed together in 12 shards. The receiver ran out of heap three times in 80 s, and 3,558 lots stayed unsettled. Plain HTTP was fine.

**Cause.** Each owner opened up to 256 connections a shard, and the receiver accepted 16,384. A class histogram with 500 idle TLS connections showed
76 KB of heap for each, nearly all of it byte arrays. 3,072 of them are 233 MB of a 256 MB heap.

**Fix.** A ledger keeps at most 256 connections in all. Further calls wait for one, and their timeout starts when they get it. The receiver accepts one
connection for each 256 KB of its heap, about 1,000, and closes the rest at once. Those calls are tried again like any other failure.

**Cost.** A ledger has 256 calls open where it had 256 a shard, so a slow receiver is worked through more slowly by a ledger that owns several busy shards.
With four or more ledgers in a backlog at once, a health check or a reader may find the receiver's connections all taken.

**Tests.** `WebhookSinkTest.aBacklogOfManyShardsWaitsForAConnection`. The receiver's own limit has `ConnectionsTest`.

**Other ways.** A larger heap only moves the limit, since connections grew with the shards. Netty's server holds less for an idle connection, but would still need a limit. The receiver moved to it later, [for another reason](strangers-filled-the-receiver.md).
