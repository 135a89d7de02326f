# What a vouch may skip, and what it must outrank

**Problem.** The first vouch told a replica only "stop waiting". The command checked that every silent node was named,
but silent to the operator is not silent to the peers. Two scripted schedules of the Raft core showed the harm:

| Schedule | Result |
|---|---|
| A and B hold a commit. A returns empty, C reboots, B is cut off from both | A and C proved each other without the commit |
| C is cut off at term 1 while A and B reach term 5. Both are wiped | All three were proven at term 1, so gateways and the receiver would refuse their owner |

Neither the storms, the simulator's seeds nor the model ever vouched, which is how both lasted. All three do now.

## Whom to wait for

The names now reach the core, which excuses only those. Three more holes were found by reasoning, and each has a test:

- The old vouch also waived "most voters must know of the group". A second disk wiped during the command then passed
  unnamed. That rule now gives way only when the named nodes leave no quorum, so a loss needs the operator's consent.
- A lagging survivor's log may not name a newer member. The operator sees that member, so the command sends the list.
- A replica kept the word for as long as it was recovering, so a command that had failed could act much later. It now
  lapses, and the command repeats it. That also covers a node that restarts in the middle.

## Tokens

A majority voted for every term that had a leader, so with a minority lost and the rest current no token can fall. But nobody
can know that the rest are current.

| Option | Verdict |
|---|---|
| Ask the gateways and the receiver for the highest token | A house's own receiver has no such request, and a gateway may be cut off. Not built |
| Add a large constant | An old disk from before an earlier vouch lands on the same number. Not built |
| Always start an epoch, as a restore does | Closed lots would get new versions in a case that loses nothing, and each try would push epochs ahead of the clock. Not built |
| Count quarter seconds since 2026, and start an epoch only if no quorum is left (chosen) | Needs the operator's clock to be roughly right. Tokens become long numbers |

The term is taken when the word arrives, not when the replica is proven. Otherwise an empty replica that has fetched part of a
log counts as one that remembers, and the others could prove themselves at the old term.

## What else the lost disks had counted

The token reaches the state machine with every entry, so the epoch needs no command of its own.

| Count | If it repeated | Now |
|---|---|---|
| Lot versions | Screens hold the higher one and ignore updates | Lifted |
| Settlement sequences | A new adjustment would lose to an older one at the receiver | Lifted |
| Receipt ids | Two bids with one id. This was missed until a run with real processes gave `s-1-1` twice. A restore did the same | Lifted |
| A shard's commit index in the directory | Changes of members would be ignored as old news | Lifted in the report |
| Directory revisions | Copies that are ahead skip the new facts, the owner's own copy among them | See below |
| Settlement ids | They are fixed on purpose | A lot that closes again is a conflict at the receiver, never a second charge |

A restore has every copy of the directory forget itself. Here that would throw away the placement of sales whose own shards are
whole. So the command waits until the directory's members have the newest copy, the next owner logs what its copy has beyond the
log, and only then are all facts renumbered. The renumbering is one entry, in proportion to the number of sales, because a copy
forgets everything at the first fact of a new epoch.

## Measured

| Check | Result |
|---|---|
| 2,000 storms each of 3 and 5 replicas, with destroyed machines and vouches | No loss, and each recovered without the lost |
| The model, 3 replicas and any number of faults; 5 replicas and two | Safe in 4,101,624 and 3,370,736 states. Excusing any silence is unsafe |
| The planted old rule | Caught at seed 59. A first patch that only excused silence took until seed 4,937, as blank disks still blocked it |
| Real processes on a shared machine, two of three disks wiped, two runs | The command took 2.8 and 5.5 s. The running gateway took bids, and the receiver new settlements |

**Since.** This left two holes: a booked lot could open again, and an old disk that was not named repeated versions. Every vouch now
starts an epoch and reads the books, as [one recovery](one-recovery.md) with a restore.
