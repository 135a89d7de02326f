# Why a shard waits for a lost minority after reboots

Since format 6, [a logged absence](logged-absence.md) ends this wait when the faults come one after another. The argument still holds when they come together.

**The complaint.** A and B reboot with whole disks, and C never returns. Only one disk of three is gone, yet the shard refuses bids until an operator vouches.

**The argument, checked by a separate review.** Take two runs.

1. C is destroyed. A and B reboot, and their disks are current.
2. A and C commit a bid while B lags. A and B reboot, A on a copy of its disk from just before that bid. C is whole, but cut off.

Each has one bad disk, so each is within the promise. A and B hold the same bytes in both, and hear the same silence, so they must act alike. If they
go on, the second run loses a receipt. So they wait in the first. The argument stands. It uses nothing about Raft, only that a receipt needs two disks and that a
reboot may bring an old one.

**Ways round that were considered.**

| Idea | Why it fails |
|---|---|
| A timeout | The cut can last longer |
| A mark of a clean shutdown on the disk | A copy of that disk has the mark too |
| A and B compare notes on each other's last sync | B's note is as old as B's lag, and A's copy can be from that moment |
| The directory, gateways or the receiver as a witness | A receipt would have to wait for them, and they reboot too |
| Receipts only from all three disks | Then one dead node stops bids, which is the same wait, and far more often |
| A counter in hardware that cannot go back | It would work, but it is outside what Gavel can assume of a machine, and too slow for every sync |

Only dropping old disks from the promise would end the wait. The vouch is the operator saying which run this is.

## Whom a node asks first

An old disk may also name members that have all left. So before the second way, a node that no witness speaks for checks whether the cluster has moved on.
It asks [the archive](../docs/archive.md), and after a reboot waits for the answer. With no archive, it asks its seeds and the nodes in its copy of the directory, takes any newer copy, and waits for the members which that lists.
Unless the directory has an owner, it waits without limit while either of these is silent:

- A seed whose address its copy does not know, or such a node in [its notes](../docs/cli.md#a-ledgers-notes).
- Enough nodes to make a quorum, which is two with three replicas. Nodes of other [cells](../docs/cells.md), and those that hold no replica, do not count.

A replica never takes its own word that it is a shard's only member, unless the cluster keeps just one replica of each shard.
The directory's owner must confirm that, or else all the seeds, if they are enough to make up a shard.
