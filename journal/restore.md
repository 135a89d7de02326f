# A restore makes one node, and reads the books first

**Problem.** A restore loses what came after the backup. It must do no further harm: no token or
version may repeat, and a lot that was sold and booked after the backup must not be sold again.

## How many nodes to restore

| Option | What can go wrong |
|---|---|
| Restore every replica, each on its own machine | Two machines given different files agree on index and term, and differ silently for ever |
| Restore one replica of each shard, spread over machines | Two machines given different node lists both become the only voter of a shard |
| **Restore everything onto one node; the rest join empty** | One disk must hold it all, and copies are made one at a time |

Only the last was built. It has one command, run once, and the copying is the ordinary growth code.

## The epoch

It goes in the bits above 32 of tokens and versions. The first plan stopped there, and kept the lost
cluster out by demanding a new secret. But the likely mistake is an old data folder on a machine that
has the new secret. Its log would be longer than the restored one and committed, which Raft takes as
matching. So log indexes and directory revisions jump too. An old folder is then merely far behind:
it gets a snapshot, and its copy of the directory is forgotten. `OperationsIT` puts one back on purpose.

"The backup's epoch plus one" fails on the second restore of one file. Nothing that survives is sure
to remember the first, so the epoch comes from the clock. JSON's 53 bits leave 21 for it, which is 20
years in steps of five minutes. Two restores within one step need `--after-epoch`.

A [vouch](vouching.md) can start an epoch too, in one shard alone. So a restore looks at every shard in the backup, where
it once read only the directory, and takes the step after the clock's, since a vouch is likely to be tried just before it.

The new epoch is also above any that the bookings show, or the note `FILE.epoch` that each restore leaves beside its backup.

## The first start

The restored node asks its seeds, and gives silent ones 8 s. If any is in another cluster, or was restored too, it serves nothing and calls no receiver. That hold ends when they come back
empty, or when it is restarted after they have been stopped. If another user ran the restore, or the machine has rebooted since, the node has no witness, and waits for another node to join or for a vouch.

## Reconciling

The first idea was to pause the sales and have staff compare them with the books. Nothing would have
stopped a resume before that, and the lot would close again with another buyer. The fixed settlement
id would turn that into an alarm and not a second charge, but a bidder would have been told that they
won. So the bookings are an input of the restore, and each booked lot is closed as booked before any
node starts.

That assumed that the books hold a lot's settlement if they hold its adjustment. Deliveries overlap and fail, so they
need not: the adjustment was refused as being for an unsold lot, and the lot sold again. Now it closes the lot at its own
figures. Sending a settlement in the place of the lost one would keep closes and settlements one to one, but its figures
would be invented, and if the export were merely incomplete it would be a conflict for good. So none is sent.

Finished sales were paused with the rest, and staff had to resume every sale that the house had ever held. Skipping them when
the pause is folded in would miss those that the bookings finish, and would change how stored records fold. So a last pass
resumes each sale whose lots have all closed, unless staff had paused it.

## Measured

One run, on a shared 32-core machine with a load average near 50: 6 ledger nodes, 55 sales, 300,000
open lots.

| Step | Result |
|---|---|
| Backup during 500 bids a second | 7.9 s, 13.8 MB; receipt p99 13 ms and no error in that run |
| Restore, with 121 bookings | 5.7 s |
| From one node to three copies of 25 shards | 49 s |
| A lot sold 21 s after the backup began | sold and settled as booked; still 121 bookings, no conflict |
