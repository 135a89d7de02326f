# Placement by load: replicas move, not only owners

## The problem

A separately run test put two busy sales on the same three of six ledger nodes, with each trio on one core. Nothing moved in 85 s. That trio's core was 99% busy
and the other's 20 to 27%, and 81 to 83% of bids were decided within 3 s. Load moved only owners, but a follower used about 85% as much CPU as its owner.
Beside one hot sale, a quiet one had a receipt p99 of 184 ms on the owner's node, 147 ms on a follower's, and 19 ms elsewhere.

The floor for parting is the time needed to tell a load from a storm, and then three moves of a replica.

## The rules

A follower works about 85% as hard as an owner, so a node's load counts every shard that it holds. A node is **busy** once that has stayed above
5,000 commands a second for 10 s, and a shard is busy from 500. A shorter storm moves nothing.

| On a busy node | What happens to it |
|---|---|
| A quiet shard with open lots | Its replica moves first, to a node that would stay under 4,000 commands a second, if there is one |
| A busy shard that the node follows | Its replica moves to a node that would then carry at most 80% of this one's load |
| A busy shard that the node owns | It is handed to an idler replica, and then moves as a follower |
| A shard that is over 60% of the node's load | It stays, since it would be as heavy anywhere |

A replica stays in its cell, and never moves so that its shard is less well spread over zones. To part two sales fully, each zone therefore needs two nodes.
No hand-over for load or counts begins within 5 s of the end of one of the shard's lots, or while a hammer is falling. Counts stay uneven for five to ten minutes
after the load has gone, so that a lull moves nothing back. Two sales in one shard cannot be parted.

With a preferred zone, owners return a minute after that zone does, or 10 s for a busy shard. A shard that has no replica there stays where it is.

## The options

Only the chosen side of each was built.

| Choice | Taken | Why not the other |
|---|---|---|
| An average of the load, or its least value | The least of five windows of 2 s | The old average over 10 s was said to ignore a storm of 3 s, and its test used 7,000 commands a second. At 38,000 it moved an owner after 2 s. An average is a product of height and length, and a minimum is not |
| Commands or CPU | Commands | They belong to a shard, so the effect of a move can be worked out. CPU would suit machines of unlike sizes better |
| Weigh a follower at 0.85 when moving replicas | At 1 | The plan for replicas then does not depend on who owns them, so the two planners cannot chase each other |
| Move a busy owner's replica directly | Hand over first, then move it as a follower | A move ends whenever its copy does, which may be as the lot closes. Holding it there leaves four voters, two of them in one zone |
| Quiet neighbours strictly first | First, but only to nodes that no busy shard is about to take | On six nodes, thirty quiet replicas would cross over, and the busy sale would then land on them |
| Move sales between shards | Not attempted | |

## Why it comes to rest

- A node gives work up by its **lowest** recent figure, and takes work by its **highest**. A busy replica moves only if the target ends under 80% of the source.
- Counts, and the sheltering of quiet shards, fill a node only to 4,000 commands a second, and relief starts at 5,000. So neither makes work for the other.
- For that limit, a sustained load is remembered for five to ten minutes. Without the memory, counts would refill a hot trio in each lull between lots.
- A new owner of the directory remembers nothing. It sees the present load in its second report, before it starts to balance.

## What I got wrong

- **Owners moved when they need not have.** After the first replica had moved, its shard had an idle successor, and was handed over a moment before the next move would have relieved its node anyway.
  The toy cluster counted three transfers too many. An owner now stays while a busy shard of its node is moving.
- **A learner restarted the quiet period,** which would have put a minute between a shard's first move and its hand-over. Only voters do now.

## On real processes

The same test, with its gateways and load on two cores instead of three, on a machine that other work kept at a load average of 28 to 110. Each row is one run of 85 s,
so the times say little. Ten seconds of each is the wait for a storm to end.

| Bids a second | Parted after | Changes of owner | Errors |
|---|---|---|---|
| 12,000 | 16.4 s | 0 | None in the last 15 s; the rest was not recorded |
| 24,000 | 18.5 s | 0 | None, in 2,040,001 bids |
| 45,000 | 26.8 s | 0 | Until then, up to 33,000 `overloaded` a second, and 4,318 `outcome_unknown` in the first 4 s. None from 27 to 30 s |

One trio now carries 24,000 a second, so only the last row shows parting under overload, where each move took 4 to 6 s. In that run's last 15 s, one trio's core was full again
with one sale, and 42,394 bids were turned away. The cause was not established.

## A preferred zone

Across three regions, receipts took 147 ms from an owner in the farthest, and 36 ms from one beside the bidders. The preference is a fact in the directory's policy.
A flag on each node would need restarts, and nodes could disagree. Choosing by where bids come from would need no operator, but bids do not say where their bidders are.

It is a filter on a shard's successors, so the rules for counts and load did not change. One case needed more: two busy sales on one node of the zone. An owner's replica
does not move, and its only successors are outside. So it may leave the zone exactly while the plan for replicas has a place for that one, and is recalled afterwards.
Letting load always win would send owners a region away to save 15% of a node's CPU.

On three real ledger nodes under bids, six sales gathered in the preferred zone with no error. That took 52 s, since the cluster was in its first quiet minute. The gain has not been timed across regions.

## What remains

- The thresholds are fixed, whatever a node's cores, and watchers are not counted as load.
- A busy shard whose lots end less than 5 s apart is never handed over for load. Its followers still move.
- A quiet shard's move is not held back if its lot turns hot while the copy is under way. Nor is a drain's.
