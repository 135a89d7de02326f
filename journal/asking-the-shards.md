# A recovery asks what it vouches for

## The problem

A separately run test lost cells in four ways that the scripted tests had not, and each time something stood in for the thing that mattered.

| Taken for | Was | Result |
|---|---|---|
| The list of sales | The directory's archive and its copies | [A healthy cell's new sale vanished](bugs/healthy-cells-sale-vanished.md) |
| The last epoch | The tokens of the nodes that answer | [A second loss was no recovery](bugs/second-loss-took-the-same-epoch.md) |
| A replica | A process under its name | [A revocation was confirmed falsely](bugs/empty-replacement-confirmed-a-revocation.md) |
| The node | The later process under its name | [Reconnecting a cell stopped it](bugs/empty-replacement-kept-the-name.md) |

`RandomLostCellTest` was written first. It loses cells twice over, just after sales were made behind a cut. Five of its six seeds failed: three by a lost sale, and two by a repeated epoch.

## Which sales there are

| Option | Verdict |
|---|---|
| Answer a placement only once it is archived | No sale could be made while the store is down, and a vouch without the archive would still lose one |
| Answer once most of its shard's nodes have copied it | It adds a copy's delay, 0.25 s or more, to every new sale, for the sake of a rare loss. It also rests on those copies outliving the loss |
| Keep the routes that nodes merged out of turn | A route is beyond its copy's revision, so a recall would need a second index. A gateway may have asked a node that was then lost |
| **After a recovery of the directory, each shard's owner reads out its sales** | Chosen. It costs nothing until then, and holds for a vouch with or without the archive, and for a restore |

`PlacementAudit` reads 500 sales a tick, and has the directory place those that it lacks. Its owner must have entered the directory's epoch, since an earlier one may have been replaced.
Until every shard has reported that, the directory neither places an unknown id nor says that there is no such sale. That covers the sales that bookings bring back too, which were before dealt to any shard.
The mark that ends the wait, `reconciled_in`, was there already, so no format changes.

**Cost.** After a recovery of the directory, a new sale waits until every shard has an owner, and for about a quarter of a second for each 1,000 sales of the largest shard. That figure is from the tick, and was not measured.
It waited for held shards before, but not for ownerless ones.

**What remains.** A sale's own `?home=` is only in its placement. If that is lost, the sale stays where it is, but its shard is no longer bound on its account. A house's home binds it again.

## Which epoch is next

The store has a trace of every vouch that used it: a replica writes `unbound` before it takes a waiver. So a replica with no owner now reports the highest token that the archive's tail or marks show, and the command chooses its epoch after the watch, above all of those.
Logging each vouch's epoch in the directory was the other proposal. It fails when the directory is lost too, and would make every shard enter the epoch.

A vouch with `--without-archive` has no such witness. It still rests on the clock, the surviving disks and the books.

## Who has a name

A node now says which shards it has proven replicas of when it confirms a revocation, and counts only for those.

Between two running processes, the name goes to the one with a log if the other has none, unless a vouch has given the empty one a later epoch. My first rule ranked a proven replica above an unproven one.
That would let an old machine take the name back from a replacement that had acknowledged entries and then rebooted, so one vote would be cast from a log without them. Only a process with no log at all gives way.
