# One house could fill the disks that all share

**Found by** reading, when [each member of staff got an allowance](staff-had-no-cap.md). That is for one sale, and an admin can make sales without end.

**How it showed.** A ledger stops when its disk is full, and every house's bids stop with it.

**Options.**

| Way | Why not |
|---|---|
| A fixed quota for each house | Whatever protects a small disk is met by a real house on a large one |
| A rate | The disk still fills, only later |
| Refuse everybody's catalogues on a nearly full disk | One house then stops the others from preparing sales, and so does a laptop that is full of other things |

**Fix.** Each shard counts what each house has stored, apart from bids. A node with under 15% of its disk free, which is also when the alert fires, names in its heartbeats the houses that have stored more there than is left.
The owners of its shards refuse those houses' sales, lots and lists with 413 `too_large`, before they are logged. So one house stops at 85% of the disk, or later if it has yet to take half of the room that it found.
A follower must have its say, since shards of several owners share its disk. A key that has an answer still gets it, and nothing is recorded, so the same request passes once there is room.

**Cost.** One more write in an entry that has staff's commands. The first version read and wrote the count for each record, and `CostTest` caught that. Counts begin at the upgrade to format 5, and ignore compression.

**What remains.** Bids, registrations and the commands that run a sale are never refused for room, because that could sell a lot to the wrong buyer. A house can still grow by those, at the rates that [limits](../../docs/limits.md) allow each token.

**Test.** `DiskSharesTest`, with each replica in turn as the full one.
