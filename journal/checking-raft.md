# Checking the Raft core

**Problem.** Recovery from old disks is new protocol, and its simpler forms fail only on long, narrow
schedules. A passing test says little unless it would have failed with the rule taken out.

## The storm

A seeded run of the real core under random faults. With 100,000 seeds for each size, none failed:

| Replicas | Commits | Elections | Snapshots | Changes of members | Disks wiped or rolled back |
|---|---|---|---|---|---|
| 3 | 3,701,489 | 440,860 | 367,580 | 341,721 | 1,102,282 |
| 5 | 2,246,047 | 284,473 | 275,830 | 150,604 | 1,626,365 |

Earlier it found one bug, the duel in [fast-failover.md](fast-failover.md).

## Breaking rules on purpose

`experiments/raft-mutations/run.py` breaks 15 rules, one at a time. Scripted tests notice all 15.
**The storm notices only 6** in 5,000 seeds for each size: trusting any disk, letting the unproven
vote, ignoring the echo, and the three that act before a sync. It misses "ask once", "ask a quorum"
and the unspent vote, which are the reason for the protocol. The guess had been that the storm would
be the main evidence for recovery. It is evidence for the ordinary code around it.

Jamming single links, and failing as soon as a proven quorum lacks a commit, were added to sharpen
it. They caught no further rule, and the one rule that earlier seeds had caught by luck (asking the
old disk's members) slipped out.

The exercise also found two holes in the scripts. Nothing tested that an earlier term's entry is not
committed by counting. And the test for an old disk's members passed with the rule broken, because
the tombstones happened to answer first.

## The model

So the recovery rule's evidence is the scripts and `testing/model/check`. Its nine safe searches cover 0.7 to
15.6 million states each, and all 17 searches took 2 min 52 s, four at a time on a busy 32-core
machine. The bounds and omissions are in [docs/consensus.md](../docs/consensus.md). They are small.

It has no message queues. A log is a node in a tree of all entries ever made, any leader's entry may
arrive anywhere at any later time, and votes and acknowledgements outlive their sender's memory. A
rollback needs no step of its own, because a wipe followed by late appends reaches any older log.

Even so, three replicas with two terms and two entries had not finished at 24 million states. Two
dead values were the cause: an unproven replica's vote, and readmissions that could no longer commit.
Clearing them brought it to 4.1 million. Five replicas with two faults and two entries had still not
finished at 29 million, so that bound is split in two: two faults with one entry, or one with two.

| Broken rule | States to a counterexample |
|---|---|
| No recovery: a wiped disk votes | 94 |
| The vote is not spent | 47,699 |
| Readmitted before the entry commits | 24,128 |
| Ask a quorum | 396,458 |
| Ask once | 694,453 |
| Overlapping changes of members | 47,804 |
| A witness of the log index | 16,010 |
| A witness that only counts syncs | 2,042,245 |

The last one passed at first, wrongly. To fool a count, the abandoned history must have more syncs
than the new one, and the bounds left no room for that. A real node's other shards run the count up
for free; with a step for that, the search finds the loss. A bound that hides a known bug may hide an
unknown one, which is why each broken rule runs within bounds that the sound rule passes.
