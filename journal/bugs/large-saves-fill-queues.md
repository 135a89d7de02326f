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

## The flood still made other bids late

**How it showed.** No node died, but another sale of the shard had no decision for 3.5 to 5.5 s and got `outcome_unknown`. That was first put down to a busy machine. A quiet one showed it too.

**Cause.** Each lane forwarded up to 64 MB of saves, of which the owner had room for 8 MB. It had to read all the rest to refuse them, and bids waited behind that. The first guess was that a
bid queued in its own gateway. A bidder on a gateway that took no part in the flood waited as long, so the wait was at the ledger.

**Failed attempts.** A fixed 8 MB for each lane changed little (3.7 s), since six lanes still sent six times the owner's room. A fixed 1 MB worked (1.3 s), but would refuse
saves that an idle ledger has room for. Queueing saves in the lane was not built: short commands would overtake them.

**Fix.** `BulkWindow`: a lane has at most 8 MB of long commands waiting on one ledger, and 1 MB for 3 s after the ledger's refusal, or while the lane itself refuses more than it sends.

**A regression,** found by a separately run test of the fix. At first any refusal by the lane kept its share narrow. After one burst, 1 to 3% of steady saves that the ledger had room for went on being refused.
Widening the share with each answer ended that, and the benefit too: the longest wait was 2.3 s in three runs, against 2.1 to 2.6 s with no fix. The figures below are of the first form, which should act the same in a flood; one run of the last, on a shared machine, gave 2.0 s.

**Cost.** While a ledger is flooded, other long commands to it are refused sooner. On a quiet 32-core machine, alternated, the longest time with no decision was 4.4 and 1.6 s before, and 1.4 and 1.1 s after.
More saves were stored, not fewer. In a third pair the script hung on both builds, with no output. Bids through a flooded gateway still take about 0.7 s, and with three times more work than cores one run
of two still had `outcome_unknown`. That is the [general miss under overload](times-missed-under-overload.md).

**Test.** `BulkRoutingTest`.
