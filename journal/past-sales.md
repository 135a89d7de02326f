# Finished sales leave the path of running ones

**Problem.** Nothing was ever removed, and a replica copied all of its shard's past before it could vote. With 100,000 sales of 20 lots that took 0.6.0 24 s, and loading the archive 67 s.
The aims, at 500,000 sales and 100 million lots, were 30 s for a repair, 60 s for a restore, and 2 GB on a ledger's disk.

## What is stored

0.6.0 made 3,000 sales of 100 lots through its API, with three bids a lot. A ledger then had 154 MB of files, and 312 MB of keys and values:

| Rows | MB | Share |
|---|---|---|
| The houses' event logs, whose rows mix sales | 126 | 40% |
| Catalogue entries | 84 | 27% |
| Lots | 68 | 22% |
| Bidders, their bids, keys and answers, and trails | 33 | 11% |
| Each sale's terms and state | 0.65 | 0.2% |

So retiring only the rows that are keyed by sale would leave two fifths behind, and a summary of each sale costs next to nothing. The twelve shards were within 1% of each other in size.

## Options

Only the last was built. The others' figures are worked out from those above, and from a repair's 45 MB/s.

| Design | What it would move, keep and cost | Verdict |
|---|---|---|
| Close a shard that has grown, and let it go cold | A repair in 30 s allows 1.35 GB. Shards fill evenly, so each of twelve must close at 110 MB, and 54 GB make 490 shards. Each is a Raft group, a lease for every lane, a place in a feed's cursor and a call in every change to a house. A shard of 0.6.0 would stay whole at 4.5 GB, and one draft pins any shard | Every part would need a way to sleep, and until then an old cluster would idle worse than before |
| Retire each sale to the object store, with its events stored apart | Needs a new layout of the log, which old data lacks. It does nothing with no store | The store becomes the only copy before a repair gains anything |
| Vote on a partial snapshot, and apply later | No rows move. But the replica cannot own until it has all, and its log must stay in memory meanwhile | It changes consensus |
| **Pack each sale, and the log in blocks, on the ledgers' own disks** | Every row is rewritten once, and keeps its key. Shards and cursors stay as they are, and it needs no store | Chosen. The store can take the packs over later |

## The design

A *unit* is a sale's own rows, or a block of 1,024 events of a house's log. A logged step moves a unit's next 128 KiB into a *pack*, named by a number and a digest. Each replica makes the pack itself, in the same write that deletes the rows.
The state keeps each unit's list of packs. The packs have a keyspace of their own, which a snapshot neither carries nor replaces.

- **Applying an entry never reads a pack.** So a replica that has none can vote, apply and own. A command that would change a retired sale is deferred, and the owner logs the packs' bytes and then the command again.
- **A read never revives.** `PackedStore` finds rows under their own keys, so no query changed, and a crawler or a feed from the start writes nothing.
- **A block is packed only once all its sales are,** and a sale runs again only once all its blocks are back. A log's first row stays, and so does a block that spans two epochs. Others note their epoch, since every read of a feed bisects for it after a recovery.
- **The owner reads ahead for the rules.** An erasure's step carries its word that some retired sales do not know the bidder, and a booking its word that the sale has that close. Without them each would revive a whole house, or everything.
  Hashes of bidders' ids in the state were the alternative, at up to 400 MB of what a repair must copy.
- **Backups and the archive's snapshots still hold every pack,** after the rows. So expiry did not change, no snapshot depends on another object, and erased data leaves the archive as before. The price is that each snapshot still copies the past.

### New ways to lose data

| Way | Guard |
|---|---|
| Two lagging replicas take snapshots, and the third's disk dies | A snapshot leaves the packs that a replica has. This is why they are not in the state's keyspace |
| A replica misses a retirement, and then drops the rows for a snapshot | Retiring pauses unless every member keeps up, within 64 packs |
| Moves leave only replicas that have yet to copy | A voter leaves only if most of the rest hold every pack |
| An owner that lacks packs takes the archive's snapshot | It takes none while another voter has them, and hands over if one is needed |
| No member has them, as after a restore | That snapshot is marked, and another follows. Packs are sought in every snapshot of every cluster in the store |
| Disks are replaced in turn, each when the last node is ready | `/readyz` fails until the packs are copied. [A separately run test](testing-packs-and-absences.md) lost a sale this way |

One remains. If a replica is still copying and both others lose their disks, a vouch brings back the running sales, and the rest only from the archive. Before, that replica would have had nothing.

## What it gained

Each sale had 100 lots, and all processes shared four cores of a busy machine. Each figure is one run.

| Past sales | None | 10,000 | 30,000 | 100,000 | 10,000, not retired |
|---|---|---|---|---|---|
| An emptied ledger votes in every shard, s | 1.6 | 1.8 | 2.5 | 3.0 | 7.9 |
| It has everything, s | 4.3 | 11 | 28 | 86 | 11 |
| A running sale takes a bid after a restore, s | 12 | 14 | 21 | 38 | 25 |
| A restart, s | 1.5 | 1.4 | 1.9 | 2.3 | 1.7 |
| Resident memory 20 s later, MB | 172 | 158 | 160 | 170 | 167 |
| Idle CPU then, % of a core | 7.6 | 5.4 | 6.7 | 7.1 | 6.2 |
| A ledger's state, MB | 0 | 160 | 483 | 1,617 | 172 |
| The first read of 1,000 results, s | | 0.06 | 0.11 | 0.17 | 0.16 |
| The first adjustment in that sale, s | | 0.17 | 0.22 | 0.19 | 0.08 |

These are straight lines through its sizes, and so **extrapolated:**

| At 500,000 sales | Aim | Here |
|---|---|---|
| A lost disk votes again | 30 s | 6 to 9 s. Not retired, 100 million such lots would take about 10 minutes |
| Bids after a restore | 60 s | **About 140 s,** with all three nodes' work on four cores. 38 s was measured at 100,000 |
| Restart | 1.25 times a new cluster's | **Missed:** 1.5 times at 100,000 already. The directory's copy is the suspect, and was not profiled |
| Memory and idle CPU | 1.25 times | Level to 100,000, in a young process |
| Disk | 2 GB | **Missed:** as before |
| First read | 1 s | 0.17 s at 100,000 |

The storm's p99 and two hours of mixed load were not measured. The past of those runs is made by the real rules outside a cluster, and is restored from a backup.

The 3,000 sales of 0.6.0 were retired on real processes, on cores that other work kept full. Seventy-five pages were equal before and after, and one bidder meanwhile had no error and a p99 of 107 ms.
A ledger's files went from 148 MB to 436, 267 and after a restart 145. An adjustment, an erasure, a lost disk, a backup, a check of the archive and a restore with 300,001 bookings then went through.

## What I got wrong

- **I first meant reads to revive too,** as one mechanism. One reader of an old feed would have pulled the whole past back through the log.
- **The restore command first took 47 s at 100,000 sales.** It loads every shard as a trial before it seals, and I had added the packs to that, thinking that only `--check` used it.
  It also paused and resumed every retired sale. Mending both gave 29 s, and they were not timed apart. The price is that damage to a pack shows only in a check, or afterwards.
- **Two new timers that did nothing** changed the simulator's draws, and `OpenStarvationTest`'s failover then took over 60 s. The work now rides on the peers' heartbeat. That a starved failover can take so long was not looked into.
- **My first tests of a repair tested nothing.** The sale fitted in the log's memory, so the empty replica replayed it and made the packs itself.

## How it is checked

`RetirementPropertyTest` gives random commands to a shard that retires and revives in random steps, to a twin that retires nothing, and to a replica that is never given a pack. It compares every answer, every kind of query and, at the end, the rows.
`PastSalesTest` loses disks, the store and the packs' messages in the simulator, and two planted bugs show that it notices. Half of the simulator's seeds retire a sale 200 ms after its last event.

## What remains

[The cold store and deleting](cold-store.md) came later.

**A restore** lists each sale in its trial, in each node's report and in the new directory. Keeping the directory's rows as they are would remove most of that.

**A resend** revives every sale that it passes, and so does any bid on a retired sale under a new key.
