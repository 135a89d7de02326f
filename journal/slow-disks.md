# A slow disk, and bids that queue behind it

**Problem.** On separate machines, an outside check capped an owner's disk at 10 operations a second, so that a sync took
0.4 to 1 s. The rule was "one sync of 1 s is a stall", and most syncs ended just inside it. With five replicas the takeover
came after 3.3 s, 4.8 s or never. There were 1,900 `outcome_unknown` answers, and bids sent 3.2 s before a lot's end were
refused as closed, with no time given back. The node was also handed shards again 2 s after its stall. The simulator had
missed all this because its disks were either fast or frozen. It now has slow ones too.

## Who should own the shard

| Option | Verdict |
|---|---|
| Answer once a quorum of followers has synced, without the owner | The commit is safe, and the core already makes it so. Applying is not: the state database could get ahead of the log, which a restart takes for damage. That database is on the same slow disk, too. Not built |
| A lower stall limit | Deposes every owner in turn when all disks are slow. Not built |
| Nodes publish their sync times | An idle node's figure is stale, and the quorum must be worked out again. Not built |
| Race each entry's commit against the owner's own sync (chosen, and [since replaced](#idle-shards-never-raced)) | Needs no message. An entry that commits before it is synced here shows just what another owner would gain |

A race is lost if the sync takes 200 ms and six times as long as the commit. After 1 s of lost races in a row the node
resigns all its shards. Six is above what equal disks can do: with syncs of 0.4 to 1 s, an entry that just misses one waits
at most five times the fastest. It resigns instead of handing over, because a hand-over is no gap and would give no time back.

The node is then suspect until it has gone a minute without a 200 ms sync. The first version told only the directory, and
the new test caught an order, planned just before the report came, that gave a shard back. Owners now check an order
against the heir's own pulse.

At first one race won reset the count. Seed 300,473, on the commit before this change, showed why that is wrong: 0.8 s of slow
disk, one quick sync, a dropped link that lost the answer, and then a whole second more of slow disk before the owner
resigned. The gateway's 2.3 s ran out. The count now falls by one tick in three instead, so a disk that loses for over a
quarter of the time is replaced however its spells are spaced.

## Why the bids were late

An owner keeps three batches in flight, and stamped each as it left the queue. So a bid that arrived in time was stamped
as late as the disk was slow, and because entries kept trickling out, the log never showed a gap. A frozen disk did the same
on a small scale: a full batch may go beyond the three, and one filled every 400 ms. How the 3.2 s divided between that
queue and the gateways' retries was not established.

| Option | Verdict |
|---|---|
| Log every 20 ms whatever is in flight | A stalled or deaf owner would fill the log, and hide the gap that gives time back |
| A stamp for each command | Changes the log's format, and nodes of two versions would disagree |
| Stamp a batch with its first arrival | Accepts bids that came after the end |
| Cut a batch into entries by arrival, 20 ms each (chosen) | A batch that has not waited is logged as before. The pieces count as one batch in flight, so overload behaves as before |

If the last stamp is 2 s old, the next is the present. Otherwise stamps by arrival would hide a real outage.

## Measured

In the simulator, with writes of 0.4 to 0.95 s for 10 s, on three and five replicas. Times are simulated.

| Bids a second | Runs | Slow disks | Takeovers before | Takeovers now (median, longest) | Latest stamp before | Now |
|---|---|---|---|---|---|---|
| 1,000 | 20 | The owner's | 0 | 20 (1.0 s, 1.1 s) | 491 ms | 221 ms |
| 50 | 100 | The owner's | 0 | 100 (1.0 s, 1.1 s) | 953 ms | 586 ms |
| 1 | 100 | The owner's | 0 | 100 (2.1 s, 3.0 s) | 17 ms | 16 ms |
| 1,000 | 20 | All | 0 | 0 | 494 ms | 38 ms |
| 50 | 100 | All | 0 | 0 | 949 ms | 37 ms |
| 1 | 100 | All | 0 | 0 | 337 ms | 34 ms |

A stamp's lateness is counted from the bid's sending, with up to 20 ms of clock skew. Bids still queued at a takeover are
stamped by the next owner, inside a gap that is given back.

Then five real ledgers ran `gavel load evening` on six shared cores, with a preloaded library that made each sync sleep as
long, for 6 s. These are single runs, and none broke a promise.

| Requests a second | Slow disks | Takeover | Errors | Slowest receipt |
|---|---|---|---|---|
| 1,200 | One | 1.2 s | None | 1.0 s |
| 1,200 | All | None | 934 `outcome_unknown` | 6.1 s |
| 6,800 | One | 1.3 s | None | 3.9 s |
| 6,800 | One | 1.3 s | 599 `disconnected` | 7.1 s |

The last two were more than those cores could carry: in the last, the slowest receipt and the first errors came 9 s before
the fault. No healthy node resigned. 
## Idle shards never raced

**Problem.** In [run 40](independent-check.md), `ledger-1` kept shards 7 and 14 for 4.0 s on a capped disk, and was offered three more.

**Cause.** The guess was quiet shards, whose tick each second adds up slowly. But both were handed on within a second of their next
election, which the planner allows only for a shard without a sale. Such a shard logs nothing, so there was no entry to race, though the node's
syncs as a follower were slow throughout. It was never suspect, so it drew shards as the node with the fewest. Two of those reached it
at 38.42 s, and it resigned at 39.40 s: their first entries were very likely what caught it. The simulator's tests had only slowed the owner of a sale.

| Option | Verdict |
|---|---|
| Log an entry in every idle shard | Work on every replica for each shard, and a node that leads nothing is still not judged. Not built |
| Judge a node's own syncs against a fixed limit | Deposes everyone when all disks are slow. Not built |
| Keep the race, and add a second rule | The race also moved shards for late syncs, below. Not built |
| Sync times in the pulse, and an empty sync after 250 idle ms (chosen) | The empty sync answers the earlier objection of stale figures. It costs an idle node four syncs a second |

Sync is now compared with sync, without an entry's wait for the one before, so the multiple is four: equal disks of 0.4 to 0.95 s differ by 2.4.
A sync counts from its 200th ms, or from its start if the last was lost too, and 800 ms lose the race. So the one sync that
outlasts the others' recovery cannot. A node is suspect as soon as anything is counted, so that of two slow nodes neither is the other's heir.

In the simulator, 100 runs a row, with one slow disk of three or two of five. The time is until fast nodes own every shard, and "never" is 10 s.

| Replicas | Bids a second | The sale's owner is slow | Before (median, longest) | Now |
|---|---|---|---|---|
| 3 | 50 | Yes | 1.02 s, 1.20 s | 1.00 s, 1.02 s |
| 3 | 0 | Yes | 1.88 s, 2.59 s; 40 over 2 s | 1.16 s, 1.29 s |
| 3 | 50 | No | Never | 1.00 s, 1.04 s |
| 3 | 0 | No | Never | 1.16 s, 1.32 s |
| 5 | 50 | Yes, and another | Never | 1.00 s, 1.03 s |
| 5 | 0 | Yes, and another | Never | 1.17 s, 1.31 s |
| 5 | 50 | No | Never | 1.00 s, 1.03 s |
| 5 | 0 | No | Never | 1.16 s, 1.31 s |

No slow node got a shard back, and no healing caused an election. With all disks slow in three spells of 6 s, no token changed in 400 runs,
before or now. With the owner's disk stopped for 200 to 500 ms every 0.3 to 1.5 s, twenty times, shards moved in 57 of 400 runs before, and in none now.

Then five real ledgers with 21 shards, on six cores, with the preloaded library, slow for 6 s at a time. Each figure is one spell.

| Slow ledgers | No sale at all | `evening`, 1,000 requests a second |
|---|---|---|
| 1 and 2 | 1.24 s | 1.04 s |
| 3 and 4 | 1.05 s | 1.02 s |
| 5 and 1 | 1.14 s | 1.10 s |
| All | No change of owner | Not run |

There was no error and no violation. Three ledgers beside 18 busy loops on those cores took 1,000 requests a second for 170 s with no change of
owner.

On three one-core machines with no sale, each disk in turn was capped at 10 operations a second. Its shards had new owners after 1.14, 1.30 and
1.19 s. A bare write and sync there took 324 ms back to back and 214 ms after a pause. That is less than the 0.4 to 1 s assumed above, and not far over the limit.

## What remains

- A disk whose syncs stay just under 200 ms keeps its shards. The race of entries, which timed two syncs, could catch it.
- When all disks are slow, bids are judged fairly but screens lag, and no time is given back for that.
- A suspect node can win an election. It then loses the shard again within a second.

`SlowDiskTest` has the first, which breaks no promise. With the owner's syncs at 190 ms no bidder gets an error, and every answer comes within 1 s,
though some take over 0.5 s, which was the first guess. One sync of 1.2 s on every disk gives no error either.

## The rule in 0.7.0

A leader with a bad disk still sends heartbeats, so nobody would replace it. Nodes therefore tell each other how long their syncs take, and test their disks when idle.
A leader resigns after any of these, provided that a quorum without it would do better:

- One sync has taken 1 s.
- For 1 s, its syncs have each taken at least 200 ms, and four times as long as that quorum's.
- Its state database has taken no work for 2 s.

A node with a slow disk is given no shards for the sake of balance until it has gone a minute without a slow sync. It can still win an election.
Elections wait for votes that are being synced, so a shard finds a leader even when every disk is slow. That takes about three to eight syncs.
At over a second a sync, a bid may get 503 before it commits. Its retry gets the answer, which the owner then confirms as it does a read.
