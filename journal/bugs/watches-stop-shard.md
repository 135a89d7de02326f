# Many watches stopped a shard, and one failover under them never ended

**Found by** a separately run test of the cluster under stress, in three forms: a killed owner with 480,000 subscriptions, 300 streams
with no token that each watched 2,000 lots, and streams that watched lots which did not exist.

**How it showed.** One bid was decided in the 30 s after the kill. Each new owner was deposed in turn, and other shards lost theirs.

**Cause.** Every lane asked a new owner for all its topics at once. The owner charged only slow reads to its turn, so it answered
100,000 quick ones in a turn of about a second, and lost its followers. Each failure was asked again at once.

**Fix.**
- `Rounds` keeps 128 rounds in flight for each lane and sale, and rests after `overloaded`. Topics that have just changed go first. One
  that is queued for a second is marked stale.
- `ReadTurns` charges every read of every shard to one budget of 3 ms a turn.
- A watch takes room only once it is confirmed, in one budget of bytes for the node. A change to a whole sale is passed to its
  watches over several turns.

After the kill, no bid now waited over 0.2 s. Beside 600,000 watches of one sale, 499,582 were served and the rest were refused and
marked stale; the longest gap between bids was 1.8 s with one change of owner, on a machine shared with seven other test runs.

**Cost.** After a failover, a lane with 2,000 quiet lots of one sale needs 16 round trips to follow them all again.

**Tests.** `WatchRoutingTest.aNewOwnerGetsManyWatchesAFewAtATimeAndLivelyOnesFirst` and `ConfirmedReadsTest`.

**Wrong turns.** Dropping every watch of a missing lot failed simulator seeds 17 and 33: a router's watcher may wait for a lot that is
created later. Those are now kept while the budget is nearly empty. And subscribing on arrival, then unsubscribing on a refusal, had a
race in which an old request's refusal undid a newer one's subscription. Subscribing with the answer has none.
