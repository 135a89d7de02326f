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

**Still open: the flood makes other bids late.** In four runs of four, on a shared machine with 1.5 to 3 times more work than cores, another sale of the shard
had no decision for 3.5 to 5.5 s and got one or two `outcome_unknown`. No node died. In the one run whose logs were read, no ledger's thread was held up.
With 60 connections instead of 1,200, as many saves were stored, none was refused, and the longest wait was 1.2 s. So the wait grows with the saves that are
refused. The likely cause, not traced, is that a bid queues behind them in the gateway or on its link, before the owner can refuse them. No fix was tried, and no quiet machine.
