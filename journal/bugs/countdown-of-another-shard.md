# One shard's wrong time became every sale's countdown

**Found by.** A separately run test of the clients.

**How it showed.** With two clocks of five ten minutes fast, bidders in sales whose shards had the right time saw their lots
as ended.

**Cause.** A node reported the latest time of any of its shards, and the gateway took the median of those.

**Fix.** A stream that watches one sale is told that sale's time, from its owner's beats. A node reports the median of its
shards.

**Cost.** A stream that watches several sales, or none yet, still gets one time for the cluster.

**Still open in part.** Of four later runs that could judge the first case, one showed it again. The likely cause, not confirmed, is a first `ping` that is answered
before the watch is placed, with the cluster's time, and then kept as the client's best sample. That has no test.

**Test.** `CommandRoutingTest.aSaleHasTheTimeOfItsOwnShard`.
