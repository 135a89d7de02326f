# One shard's wrong time became every sale's countdown

**Found by.** A separately run test of the clients.

**How it showed.** With two clocks of five ten minutes fast, bidders in sales whose shards had the right time saw their lots
as ended.

**Cause.** A node reported the latest time of any of its shards, and the gateway took the median of those.

**Fix.** A stream that watches one sale is told that sale's time, from its owner's beats. A node reports the median of its
shards.

**Cost.** A stream that watches several sales, or none yet, still gets one time for the cluster.

**It came back** in one run of four. A client's first `ping` went before its watches, so the pong had the cluster's time, and the next ping was up to 10 s away.
Both clients now ping again at the first state that a gateway shows, and a page that has a clock ignores pongs before that. A new page can still
be wrong for one round trip. Naming the sale in the `ping` would end that too, but older gateways refuse a field that they do not know.

**Test.** `CommandRoutingTest.aSaleHasTheTimeOfItsOwnShard`, `LotStreamTest.asksForTheTimeAgainOnceTheSaleIsShown`, and "the clock is the sale's" in `stream.test.js`.
