# After a power cut, two silent nodes or one unknown seed keep every shard down

**Found by** a separately run test of [the fix for old disks](old-disks-of-moved-shard.md), which brought it. **The wait stays.** It now says why, and has a harmless way out.

**How it showed.** All five ledgers reboot, and three return. Shards whose members are all back get no owner; 0.3.0 resumed them. A seed that was never set up, or
that was retired before a restore, does the same with every node back. Only the ledgers' logs said why. The only way out of the first was to name the silent nodes as lost, which
paused every sale and gave up receipts on disks that were merely switched off.

**Why the wait is needed.** Take two runs of five nodes, in which D and E are silent.

1. All lose power, and A, B and C return.
2. A and B are drained, so every shard is on C, D and E, and takes bids. A, B and C return on copies from before that.

In the second, each shard has one old disk of three, which is within the promise. A, B and C hold the same bytes in both, so they act alike, and going on would give false receipts.
A need not even be a copy: it may just have been down throughout. For the seed, let the second run be one in which that node was set up after the copies, and took the shards with two others.

A separate review found no gap in either pair of runs. [Calls from today's nodes](old-disks-of-moved-shard.md) do not help, since here those are the silent ones.

**Fix.** `gavel status` prints whom each node waits for, and which members each shard waits for. `gavel vouch --no-old-disks` is the operator saying that this is the first run.
It ends only this wait. Every member is still surveyed, so nothing is given up, no epoch begins and no sale is paused. The word lasts as long as the processes that heard it.

**Cost.** A cluster with two dead nodes after a power cut needs that one command, however large it is.

**Tests.** `FormerMembersTest` has both runs. `testing/known-issues/two_silent_nodes_stop_all.py` and `testing/known-issues/silent_seed_stops_all.py` show the wait, the status and the way out.

**Not chosen.**

| Idea | Why not |
|---|---|
| Go on when most known nodes answer | That is the second run |
| Let the count grow with the cluster, say to a fifth | The second run exists at every size, with more nodes drained. It is far less likely there, but nothing bounds it: nodes that were away have old copies of the directory with no fault of their disks |
| Excuse a seed that the disk already knew to be unknown | It may have been set up since |

**Looked at again in 0.6.0.** A node's notes of its peers do not tell the two runs apart, since they go back with a whole machine, and may not be writable. The archive does, and a cluster that has one does not wait.
