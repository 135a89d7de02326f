# The cold store, and deleting

**Problem.** [Packs](past-sales.md) took finished sales out of a repair's way, but stayed on every ledger's disk and in every snapshot of the archive: 54 GB each at 100 million lots, against an aim of 2 GB.
A pack that was lost everywhere left its shard unhealthy for good, and a house could delete nothing.

## Who knows that a pack is cold

Only the last option was built, so the others have no numbers.

| Option | Verdict |
|---|---|
| A logged step for each pack | A second entry for every pack, and a way back that must be logged too. One owner's read would speak for replicas whose secrets or `--archive` may be wrong |
| A logged watermark and folder | Small, but a restore, a new secret and a new store each need a logged move between two folders |
| **Each replica decides for itself** | Chosen. Nothing is logged, and no format changes. Applying an entry never reads a pack, so replicas may differ in what they hold |

A replica's mark for a pack says *held*, *shelved* or *cold*, with a digest of the store's address and the secret. A mark for another address or secret counts for nothing.
So a node that is restarted with another store, another secret, no archive or no `--cold-store` simply lacks those packs. The repair that existed already then fetches them, and `/readyz` fails until it has. That one mechanism is the way back, the move and the rotation.

**It is off by default.** Today a store that is lost for good costs nothing while the ledgers live. A folder cannot show that it outlives a machine, and nor can `s3://`, which may be one process on a ledger's own disk.

## Ways to lose a cold sale

| Way | Guard |
|---|---|
| The store took the write, and has nothing or garbage | Each replica reads it back and checks the digest before it drops its own |
| The store fails over and forgets its newest objects | That read comes a round later, which is an hour |
| `--archive` is a folder that the machines do not share, or an empty mount point | A round needs the cluster's policy among the store's controls |
| The archive is dropped or moved | The node is not ready, and `gavel archive --renew` refuses while no replica has everything. Gavel deletes nothing in the old store |
| The secret is replaced | Each secret has a folder of its own, and a node is not ready until its packs are in its own |
| Expiry | It sweeps only logs and snapshots |
| A restore goes back to before a revival | An unused pack gets a dated note, and goes only after `--archive-days` and a day. Notes of another epoch do not count |
| A deposed owner, or one of a history that a vouch gave up | Only an owner whose archive is open and level deletes, and never a pack that its state refers to or has yet to number |
| A rehearsal or a restored cluster beside the first | Each cluster writes and deletes only in its own folder, and copies what it needs from the others' |
| A backup leaves them out | The ledger reads them from the store as it exports, or the backup fails |
| The store loses or damages one later | Each round lists them all, and a read that fails marks the replica as lacking. `--mend-from` takes a backup's packs without going back in time |
| A vouch is given every booking | It used to revive each sale that it could not compare, which would have been all of them. It now waits for the pack |

No object is overwritten. A delete that is refused is tried again in the next round.

**The old secret's folder is left to the operator.** Deleting it once this node cannot decrypt it looked safe, but an owner with a mistyped secret would then delete the good copy.

## Deleting

A deleted sale keeps its record, with no terms, and its counts of lots. So the id stays taken, and a restore's check of the books still adds up. A booking or a resend for it does nothing.

Its events lie among other sales' in blocks of the house's log. Rewriting a block would need its packs inside an entry. Instead the feed hides them, and a block notes its sales when it is packed, and goes with the last of them.
A reader gets `events_deleted` for each run that it would have had. A cursor that expired was the alternative, but a reader could not then go on, and one that was behind only a deleted draft would lose other sales' events.

A period counts from the last event before a sale first retired. Counting from the latest would let any late bid keep a sale for good.
Giving up a lost pack is the same deletion. A lost block takes all its sales, since none could be revived without it. The owner lists nothing as lost until every member and the store have answered a whole search.

## Measured

    GAVEL_CORES=2 bench/age --past cold --sales 100000 --lots 10

Three ledgers, a gateway and the commands shared three or four cores of an overloaded machine, with the archive in a local folder. Each lot has one bid, and each figure is one run.

| Past sales | None | 3,000 of 100 lots | 100,000 of 10 |
|---|---|---|---|
| A ledger's state, MB | 0 | 2 | 28 |
| An emptied ledger votes in every shard, s | 2.7 | 3.2 | 5.5 |
| A running sale takes a bid after a restore, s | 22 | 22 | 34 |
| A restart, s | 3.0 | 3.0 | 4.4 |
| The first read of 1,000 cold results, s | | 0.7 | |

The machine's load was near 40, and an empty cluster took twice as long as in [the earlier runs](past-sales.md), so compare within a table. The three sizes differ in shape, and no run had 10 million lots.

| At 500,000 sales and 100 million lots, **extrapolated** | Aim | Here |
|---|---|---|
| A ledger's state | 2 GB | 0.15 to 0.7 GB. Requests may borrow 256 MB more |
| The first read of 1,000 lots | 1 s | 0.67 s among 3,000 sales. Among 100,000 it took 1.67 s while a build filled the same cores, and was not repeated |
| Bids after a restore | 60 s | **Missed:** about 80 s, with three nodes' work on three cores |
| A restart | 1.25 times a new cluster's | **Missed:** 1.47 times at 100,000. It was not profiled |

**A restore** spent 45% of its samples in RocksDB's look-ups, five for each sale. It now scans instead, writes a shard's record once for 1,000 sales, keeps the directory that it loaded before the seal if that is unchanged, and loads it while it waits for the old cluster to answer.
With 200,000 sales on two cores the command went from 87 s to 53 s, one run each. A node's copy of the directory also took a page of 1,000 each tick, which is 62 s for 500,000, and now does not pause. These were not timed apart.
Of the samples left, a quarter rebuild the directory on every node and a sixth more write that. Keeping its rows as they are is the next step.

A restored cluster copied about 15,000 packs to its own folder in its first minute, and is not ready until it has them all. Its three replicas may each copy the same ones.

**Resident memory** under `testing/soak`, for 53 minutes on one shared core, before these changes: the largest ledger held 321 MB at minute 20, 367 at 31, 413 at 42 and 461 at 53. No promise was broken. [Its budgets fill in about an hour](resident-memory.md), so this does not show it level.

The storm on an old cluster was not run. Lease reviews were left alone: they pass over sales that are about to close or are owed a gap, and never past ones.

## What I got wrong

- **Dropped packs came back after a restart.** The drop was not durable, and replaying the log made them again. Nor would RocksDB have freed the room, since deletions are too small to start a compaction. A round now flushes and compacts what it dropped.
- **`based_on` did not guard a draft's deletion** against a newer lot, because writes to a sale and to its lots do not usually conflict.

## How it is checked

`ColdStoreTest` has a case for most rows above, and one with random kills, lost disks and faults of the store. Two planted bugs show that it notices. One simulator seed in eight has a cold store.
In `RetirementPropertyTest` packs turn cold at random, and every run ends by erasing and deleting a house's sales beside the twin. `testing/recovery-drills/cold_store.py` follows the manual on real processes.
[A separately run test](cold-store-check.md) added faults on real processes, and found two bugs.

## What remains

- A round finds a missing object, but only a read, a backup or `gavel restore --check` finds a damaged one.
- A vouch for a disk that is older than `--archive-days`, without the archive, may refer to packs that were revived and deleted since.
- Restoring a backup puts every pack on one node's disk first, and a resend revives every sale that it passes.
- A deletion does not give a house back its share of a filling disk. Profiles have no period, since their shard does not know when the bidder was last active.
- If most clocks jump years ahead, periods end early. The archive's expiry has the same limit.
