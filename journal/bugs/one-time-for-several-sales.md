# A stream that watched several sales got one time for all

**Found by** reading, as what remained of [another bug](countdown-of-another-shard.md).

**How it showed.** With one shard's time ten minutes from the cluster's, such a stream's countdowns for that shard's sales were ten minutes wrong.

**Cause.** A pong had room for one time, and the Java client had one clock.

**Fix.** A pong lists, in `sale_times`, each watched sale whose time is over 20 ms from its own. `LotStream.clock(sale)` follows those, from the sale's first state on. A page watches one sale, and is unchanged.

**Not chosen.** Naming the sale in the `ping`, which an older gateway would refuse.

**A regression,** found by a separately run test. The client pinged for each sale, and each ping cost a unit for each sale, so 400 sales left the stream unread for a minute. Sales now share a ping (`manySalesShareOnePing`).

**Cost.** A ping costs a unit for each 16 watched sales. A healthy cluster's pongs are as they were.

**Tests.** `StreamInputTest.aPongGivesTheTimeOfEachWatchedSaleThatDiffers` and `LotStreamTest.eachSaleHasItsOwnClock`.
