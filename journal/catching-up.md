# Catching up

**Problem.** In [the outside check](independent-check.md), a replica that had returned empty or damaged still did not count 8 s after
the outage ended, so cutting off another node cost the quorum, three times of three. A paused owner also took over a second to
replace when another node had just restarted.

The timings of each step were not kept, so this page has the reasons and only the end result.

| What was slow | Change |
|---|---|
| Snapshots were read on the owner's thread | They are read on another thread, and sent in a window |
| The receiver wrote them through RocksDB's write path | It writes table files, and has RocksDB take them in |
| A returning node rehearsed while it caught up, on the same cores | The rehearsal waits |
| Nothing was copied during an outage, when the survivors are idle | A waiting replica fetches a snapshot from one of them |
| A rehearsing node's stalls lengthened everyone's election timeout | They are not counted unless it is an owner, and the ceiling fell from 700 to 525 ms |

A planned move is no emergency, so it rests between chunks and a repair does not.

## Fetching ahead is the risky part

The snapshot must not be installed until the wait is over. A copy of one survivor's state would otherwise pass, in a survey, for a
second voter's memory, and hide the loss of another disk. Holding it had a flaw of its own, which
[a later reading](review.md#a-fetched-snapshot-could-outlive-its-sender) found.

The simulator's first model of loading made each chunk durable at once, so no seed could lose part of one. It
[now can](cluster-simulator.md).

## Result

`bench/recovery`, one run each, with one core for each ledger node.

| Run | Result |
|---|---|
| A node returns empty to 900,000 stored bids, under 8,000 a second | Proven in every shard after 4.1 s. Receipt p99 71 ms |
| The same while another node is paused for 13 s | Proven 0.1 s after that node wakes |
| A node with 2.5 million pending lots is drained, under 2,000 a second | Receipt p99 12 ms before, 15 ms during |
| Five times, an owner is paused 6 s after another node restarts | The slowest receipts took 337 to 449 ms |

In the outside check's next run, every such disk counted in time, and the longest pause cost 389 ms. That run was on faster machines.
