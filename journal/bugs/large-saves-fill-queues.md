# One admin's large saves held up bids, and killed two of three ledgers

**Found by** a separately run test of the cluster under stress.

**How it showed.** Lots of 210 KB were saved on 1,200 connections. Two ledgers ran out of memory within 20 s, and bids got `outcome_unknown`.

**Cause.** Each of twelve shards could queue 64 MB. The limits on age began at 512 commands, and 64 MB of these is about 300. Each
follower could also hold 128 MB of unapplied log for each shard.

**Fix.** `QueueRoom` gives the node's queues one budget, and commands of 4 KiB or more 8 MB until they are applied. Refusing one of
those does not narrow the lane's window for bids. That alone was not enough: the same two nodes still died, as followers, until the
logs in memory had one budget for the node too.

Putting bids ahead of saves in the queue was rejected, since entries are stamped in the order of arrival.

**Cost.** A flood of saves gets `overloaded` sooner.

**Test.** `BacklogTest.longCommandsShareOneSmallRoomOnTheNodeAndLeaveBidsTheirs`.
