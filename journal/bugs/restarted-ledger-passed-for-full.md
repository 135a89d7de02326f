# A ledger that had just started passed for full

**Found by** the simulator's seed 217, in which one follower restarts again and again and no bidder may see an error.

**How it showed.** A late bid on a past sale got 503, "the ledgers have no room to change another past sale yet", with a terabyte free on every disk.

**Cause.** [The budget for revivals](../revival-budget.md) is the least room that any member has named in a heartbeat. A ledger's first heartbeats went before its first look at the disk, and named none. RocksDB's first answer was zeros too, since it measures in the background, so a real ledger named none for a second. One that died in that second would have stopped its shards' revivals until it came back.

**Fix.** The database measures the disk as it opens, and the node reads that before it sends anything. I did not make an unmeasured ledger say nothing, since a full one would then have let sales in at each restart.

**Cost.** Two system calls at a start.

**Test.** `RevivalBesideARestartTest` fails without the fix 45 ms after a restart. `RocksDatabaseTest.theDisksSpaceIsKnownFromTheStart` covers the real database.
