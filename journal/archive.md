# A continuous archive

## The problem

Nothing took backups. A restore lost every receipt since the last manual one, loaded all shards on one node, and rebuilt the lost closes from the accounts system's bookings.
A booking has no bids, terms or links between lots, so [that merge guessed](held-charges.md), and twenty of the bugs in `bugs/` came from it.
Ledgers alone also cannot tell [old disks from today's](cluster-id.md#what-is-left). Both need a record outside the nodes.

The invariant is that **the books never hold a close that the archive lacks**. A recovery from the archive then has nothing to reconcile.

## What is archived

| Option | Verdict |
|---|---|
| Each entry's writes to the store | A restore would need no rules. But they must be copied on the node's thread for every bid, and spooled while the store is down. Hot rows are written late, so one entry's writes are not a whole step. A vouch cannot put them in a Raft log |
| A learner that archives | A survey after a power cut waits for every member, so a dead archiver would stop the cluster |
| The files in `log/` | They mix shards, hold uncommitted entries, and are reused |
| **Committed entries, read from the owner's log in memory** | Chosen. A bid does no work for it. Every release already replays old logs to the same state. The 64 MB that a node keeps for laggards is the spool, so an outage costs no memory or disk. When that overflows, the shard starts again from a snapshot |

The archiver treats entries and rows as opaque bytes.

## The objects

`ObjectNames` has the layout. No object is ever overwritten, so a write whose reply was lost is simply repeated.

- A **segment** has the new entries of all the shards that one node owns. Each start of a node writes one *stream* of them, in order. Its name has a 64-bit mask of its shards, so a reader skips the others.
- A **run** says that a shard's log goes on in some stream, after a snapshot or after an earlier run. An owner writes one as it takes over, and one with each snapshot.
  It writes it only when the archive has caught up with an entry of its own term. So the last run by name holds all that any earlier owner can have settled, and a restore needs no search.
  Runs link backwards by name, so a history that a vouch gave up is never read, though it used the same indexes.
- A **note** in the shard's own log says that the policy is in force, and how far the archive has come. A successor goes on from there with no snapshot. It is an entry with no command, so it serves the directory too.
  A note is no reason for another note, or an idle shard would never be still.

The first plan logged the policy after the first snapshot. It is logged before, so that a run's existence proves that no later owner settles unarchived closes. The price is that settlements wait for that first snapshot.

The policy names the store by a random id. Otherwise `--archive /var/archive`, on machines that do not share that folder, would pass for an archive.

## How often it writes

A busy node writes five objects a second, however many shards it owns, and after each lists a few names and [looks for the one before](bugs/archive-with-a-gap-passed-for-whole.md). It writes sooner when a settlement is waiting. An idle node lists them every 2 s.

A shard takes a snapshot when the log since its last one outweighs both that snapshot and 128 MB, and at least once a day. Once its owner has had fewer than 1,000 requests a second for 5 s,
an eighth of that snapshot and 4 MB are enough. Expired objects are deleted every six hours.

Shards are archived separately, so a house's last change may have reached a shard's archive and not the directory's. A restore keeps it, and the house's history shows it as made by `restore`.

## The seal and the claim

A writer lists the control objects after each write, and counts the write only then. A recovery writes its seal, and only then reads. So either the writer sees the seal and settles nothing, or the recovery sees the write.
A restore seals the whole cluster. A vouch writes a *fence* for each shard, below which tokens are shut out.

A restore then creates `restores/N`, which must not exist. That plan fixes the new id, the epoch, each shard's voters, and the last segment to read, since a sealed owner's last write may still arrive.
All voters of a shard therefore load the same bytes, and none needs a copy from another. [The first restore](restore.md) had rejected this, because two machines could be given different files.

| Killed | What happens next |
|---|---|
| The command, before the claim | The seal is repeated |
| After the claim, before any node has begun | The same target claims `N+1`, with a new id and epoch, and seals the cluster of `N` |
| While nodes load | The same plan is sent again |
| A node | The order is on its disk, so it loads again, and never joins empty |
| The new cluster, before a shard's first run | That shard has settled nothing, so the next restore takes it from the parent |

Shards are archived apart, so a shard may have a sale that the directory's archive lacks. Each node reports the sales that it loaded, and the directory is built once all have. That is also the barrier before any node serves.

## Old disks

The plan was to archive each shard's members, and have a recovering shard wait for them. Comparing positions is simpler and covers more: a change of members is an entry like any other, so disks that lack the archive's last entry are old, whoever the members are.
Disks that have it can be outdated only by changes that the archive has not seen. So a voter is removed only if most of the remaining ones are members in the archive. Old disks that pass the comparison then include a rolled-back majority of today's voters, which no promise covers.

If the store is silent, the shard falls back on the old rule. Waiting would be safer, but then one power cut that takes the store too would stop bids that a cluster with no archive would take.

## A vouch

Survivors take the archive's entries as committed, with `Raft.learn`, or first a snapshot. No replica is proven until the newest log reaches the archive's end.
The new owner then writes the fence, compares its log with the archive once more, and ends the hold itself. If a lost owner has archived more meanwhile, the bookings are needed after all. Had the command done that, a rerun could have released a vouch that was begun without the archive.

At first the survivors wrote the fence, before they read. A simulator seed then showed a shard that went on under its old tokens after a vouch had been begun, and so could never settle again. Only a vouch that has taken effect may shut anyone out.

## Expiry

The directory's owner keeps each run of the last seven days, each shard's run before those, and the chain behind each back to an older snapshot. It deletes the runs that are left, and then whatever old object no kept run can reach.

The simulator, with a retention of seconds, found two races in 500 seeds. A snapshot expired before its run was written, and a successor's stale note linked to an expired run. Now no run is written if what it rests on is older than half the retention.
All these times are the shards' own, so one wrong clock deletes nothing.

## Measured

The cost has [since been measured](cost-of-a-bid.md#the-storm-with-pages). So has [the restore at full size](#at-full-size). These were the first runs.

| Run | Result |
|---|---|
| Three ledgers and a folder on three shared cores, with the quick compiler, 20,000 lots and 15,000 bids. All disks destroyed under 2,000 bids a second. One run | The oldest lost receipt was 44 ms old. The restore took 6.1 s, the first receipt came after 11.6 s, and settling had caught up after 22 s. None of 28 booked lots was missing or booked twice |
| The simulator, with a store that answers within 40 ms | Every receipt that was half a second old is restored |
| Six ledgers, 2 million lots and 10 million bids | The whole script, storing them included, did not finish in the 235 s that it was given. Which step it had reached was not recorded |
| The cost, with and without an archive, run beside that on six cores each | Overloaded, and so no measure. A ledger's CPU for a bid was 89 µs with it and 109 without, at a receipt p99 of 14 s and 9 s. Second storms had a p99 of 188 and 70 ms with it, and 84 and 205 without |

Running the three side by side was a mistake. Each needs a quiet machine.

Part of the wait before settling is the bundled receiver's, which takes a new cluster only after 5 s of asking. After a restore, the first voter by name owns every shard that it is in, until owners are balanced a minute later.

## At full size

`GAVEL_CORES=2 bench/archive --running --cores 2` stored 2 million lots and 10 million bids on a quiet 32-core VM, which took six minutes and left 138 MB of archive. It then destroyed all six ledgers in a storm,
and restored onto six with two cores each. This table is the **first run**, and [a second](#after-a-lull-onto-three-sizes) followed two changes.

| Aim | Must | Goal | Result |
|---|---|---|---|
| Receipts lost | 2 s | 0.5 s | **Met.** The oldest was 67 ms old |
| Lots booked twice, or settled and then missing | None | | **Met.** None of 29, and every open lot came back |
| Serving again | 2 minutes | 30 s | **88 s**, from starting the empty nodes. Loading was 79 s of it, and settling had caught up at 93 s. The goal is missed |
| Faster with more nodes | Yes | | Not in this run. **Met** in [the second](#after-a-lull-onto-three-sizes): 32, 26 and 22 s on 3, 6 and 12 ledgers |
| Cost to a ledger's CPU, and to the storm's receipt p99 | 10% | 3% | 2, 9 and 1%, and none that showed, [as measured earlier](cost-of-a-bid.md#the-storm-with-pages) |
| A store that is slow, down or losing replies | | | `ArchiveTest`, and the drill on SeaweedFS 4.18 |
| A damaged object | | | `ArchiveRestoreTest`, and the drill on a folder |
| A restore that is killed | | | `ArchiveRestoreTest` at each step. On SeaweedFS the command was killed four times, ever later, with nodes |
| The seal, a rival, a vouch, old disks and a power cut | | | The drills passed again on SeaweedFS. They use the runbook's commands |

**The time is replay.** A shard's share of those bids is far below 128 MB of log, so each node presumably replayed all of its half: about 30 µs of a core for a bid. With every shard just short of 128 MB, that would miss the two minutes.
Lowering the threshold outright would put a snapshot into every storm. So a node now takes one after 4 MB, or an eighth of the last, but only once it has not been busy for 5 s.
For 300,000 bids and 160,000 lots, `gavel restore --check` on one core of a busy machine took 10.2, 11.2 and 11.3 s straight after the load, and 3.3, 3.2 and 3.7 s after a lull of 14 s. A node that never has a lull gains nothing.

**At first, more nodes were no faster.** With one replica and one core each, 500,000 bids took 26.7 s onto one node and 27.3 s onto two. A plan kept each shard on its former voters whenever their names were all there, which left any added node idle.
It now deals the shards afresh if any node is new. That was found by reading after the run.
That deal at first went by the order of addresses, so a shard could span cells or sit in one zone until placement had copied it again. `RestoredVoters` keeps it in its cell and spreads it over zones.

A restore also ignored `--bookings` unless it needed them. It now reads them, which is the only cure for an archive whose newest objects were deleted, and [asks for them](bugs/restore-did-not-know-what-it-lacked.md) when the receiver has booked beyond its end.

### After a lull, onto three sizes

`GAVEL_CORES=2 bench/archive --running --cores 2 --lull 30 --onto 6 3 12` ran **once** at 99ac862e, on a 32-core VM that ran nothing else. Storing took seven minutes.

| Ledgers, in the order run | Loaded, s | Serving, s | Settled, s |
|---|---|---|---|
| 6 | 20.5 | **26.1** | 33.2 |
| 3 | 26.8 | 32.0 | 42.4 |
| 12 | 16.7 | 22.1 | 27.8 |

Each time all 2,000,001 open lots came back, and none of 29 booked lots was missing or booked twice. The oldest lost receipt was 42 ms old.

- **Six ledgers meet the two minutes, and after a lull the goal of 30 s.** The build and the lull both differ from the first run, so the gain is not split between them. This build was not timed without a lull.
- **More nodes are faster, but far from in proportion:** four times as many saved under a third. The times fit about 19 s that no node shares and 40 s that they divide. We did not profile the 19 s. All the nodes shared one disk.
- **The archive was 856 MB, against 138 MB.** The benchmark stores its bids in bursts, and each pause is now a lull in which shards take snapshots, all of which are kept for a week.
  We counted the objects of a smaller run, with 600,000 lots and five bursts of 300,000 bids on one ledger. Its log grew to 22 MB, and its snapshots to 31, 51, 63, 101 and 126 MB, so the whole was about seven times the log. The full size was not counted.
  That is the price of the quicker restore, and we kept it. The rule bounds it: apart from the daily one, a snapshot waits for log of an eighth of the last one's size.

## Tests

Every second seed of the simulator has an archive, whose store goes down, slows and loses replies. At random moments the whole archive is restored in memory: it must have every booked close, and the same bytes as any replica at that entry.
The simulator's `Archive*Test` classes script the rest, and `ArchiveIT` runs real processes.

`testing/archive-drills/run` has the longer plays. These passed on a folder and on SeaweedFS 4.18: a restore whose command and nodes are killed again and again, a frozen cluster that wakes after a restore and a rival, and a vouch with no bookings.
A store that is down, slow and losing replies was played on SeaweedFS. A damaged segment, old disks, and a power cut with silent nodes were played on a folder.
One drill draws faults of nodes, the store and the receiver at random, and then loses every disk. `with-s3` starts a store for the drills. Amazon's own S3 was never tried.

The damaged segment found a bug. `--until` read one segment too far, only to learn that it had gone far enough, and so failed on the damage that it was meant to avoid.

## A second look

A separately run test read the code for faults, and followed the runbook on real processes with a folder for a store. No lot was booked twice, or settled and then missing. It found three faults, and `ArchiveRestoreTest` fails for each without its fix.

| Fault | Cause | Fix |
|---|---|---|
| After `--until` had gone back too far, a second restore to a later time silently gave the first time again: a lot at 10, not 20 | A restore takes the last cluster, and that one's history ends where the first restore cut it | A time before a cluster was restored is looked up in its parent |
| A lost cluster that woke during the receiver's 5 s had the restored one barred for good, so nothing settled | Owners called the receiver before they had seen the seal | A node that has just started, or has stood still for 2 s, calls no receiver or webhook until it has listed the controls |
| A bar, webhook or accounts URL could hold in some shards while the directory knew nothing of it, so staff could neither see nor undo it. Found by reading, and shown in the simulator | Shards copy a house's changes at once, and are archived apart from the directory. Only sales were taken back from them | Nodes also report each copy that is ahead of the directory, and `LostHouseChanges` records the difference |

The woken node waits at most 3 s for its listing. Waiting for good would silence a live cluster whose store is down, and a rehearsal could then take its receiver. So a lost cluster that reaches the receiver and not the store, or was frozen in the middle of a call, can still bar the restored one. A pin prevents that.
Letting the receiver trust a newcomer that says it has sealed its parent was rejected, since a rehearsal on a copy of the archive says the same.
Making shards wait for the directory's archive before they copy a change was rejected too: a bar would then wait for the store.

The first suspicion was wrong: both kinds of restore already kept the houses' changes. But a new kind of fact would have been dropped without a word, so `Recoveries` and its test now switch over every kind, with no default.

| Play | Result |
|---|---|
| Two restores from the archive, one from a file, and one more from the archive | A bar, a revocation, the house's history and the order of sales were the same after each of the first three. Every one had its settled lots |
| Three restores at once, and then `--take-over` by a loser | One won, and the take-over went on from it |
| A vouch with the store down | It refuses, and goes on with `--without-archive` and the bookings. A later restore has the vouched history, and not the one that was given up |
| `--renew` during a vouch | The vouch asks for the bookings after all, and sales are held until it has them |
| The three rounds of a new `archive` secret, with no pause | `--check` passed after each, and a restore with only the new secret was whole |
| A house with its own receiver, on ledgers of one cell | Its URL, its webhook and the shard's cell came back. Each lot was booked in one place. `--until` held the sales until it had that house's bookings |
| A folder of 0.4.0, opened by `gavel up` and then restored | No bookings were needed |
| One ledger with the store down for 261 s, and 200,000 lots and 900,000 bids in one shard | The log stayed at 49 MB, and 177 MB of the heap was live. The process grew to 804 MB. It caught up within 7 s, and 200 settlements followed |
| That shard restored onto a running ledger | It took about 10 s on a crowded machine. The most heap seen in use was 225 MB of 640, in samples 3 s apart |

The runbook was followed again with nodes that were started by hand. Three ledgers of one cell came back whole on seven of two cells, and the receiver needed no restart.
Onto a single ledger, which it allowed, sales stayed held for want of replicas. The runbook and the command now say so.

Not played: the loss of several cells, S3, and a shard whose restore replays a long log.
