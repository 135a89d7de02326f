# A crowd of watchers that left at once deposed the owner

**Found by** a separately run test of the cluster under stress. 300 streams with no token watched 2,000 lots each, and closed together.

**How it showed.** The owner's thread ran for 1.1 to 1.8 s in one turn, its shards failed over, and no bid was decided for about a second.

**Cause.** [Subscribing was paced](watches-stop-shard.md), and its end was not. Every lane sent one `Unwatch` for each topic at once,
480,000 in all, and the owner handled them as it read them. A gateway's link that closed also ended all its watches in one turn.

**Fix.**
- A lane ends 128 subscriptions in each tick of 50 ms. Each round that ends allows one more, so a client that watches and leaves
  without pause cannot make the backlog grow.
- A subscription that waits to end stays in the lane's table. A later watch or read takes it out of the queue, so there is no
  message in waiting that could cancel that watch. A new owner is not asked for it.
- A node ends 2,048 watches of closed links in a turn.

Pacing at the owner alone was not built: it would still read and decode every message in one turn, and would have to order them against later watches.

**Cost.** A lane that drops 50,000 topics takes 20 s over it. Until then they take room at the owner, and their updates are sent.

**Tests.** `WatchRoutingTest.aCrowdThatLeavesIsUnwatchedAFewAtATime` and the two after it, and `WatchesTest.aClosedLinksWatchesEndOverSeveralTurns`.

**A starved owner.** In one run after the fix, on a machine with three times more work than cores, the owner was still deposed:
that turn ran for 0.4 s and waited 0.9 s for a core. Lanes keep their pace while an owner waits, and it then reads everything at once. So a lane now stops while its owner's
heartbeat is late, for up to a second, and an owner whose term ends drops 2,048 watches in a turn. Both have unit tests. That run has not been repeated.

**What remains.** A starved owner can still find about 640 messages from each lane, so hundreds of lanes add up.
