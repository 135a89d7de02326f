# One house could fill the disks that all share

**Found by** reading, when [each member of staff got an allowance](staff-had-no-cap.md). That is for one sale, and an admin can make sales without end.

**How it showed.** A ledger stops when its disk is full, and every house's bids stop with it.

**Options.**

| Way | Why not |
|---|---|
| A fixed quota for each house | Whatever protects a small disk is met by a real house on a large one |
| A rate | The disk still fills, only later |
| Refuse everybody's catalogues on a nearly full disk | One house then stops the others from preparing sales, and so does a laptop that is full of other things |

**Fix.** Each shard counts what each house has stored. A node whose disk is over half full names in its heartbeats the houses that have stored more there than half of what is left.
The owners of its shards refuse those houses' sales, lots and lists with 413 `too_large`, before they are logged. With 20 GB free, that takes 10 GB of one house's catalogues.
A follower must have its say, since shards of several owners share its disk. A key that has an answer still gets it, and nothing is recorded, so the same request passes once there is room.

**A first attempt failed.** It refused only once the disk was 85% full, and the house had more than was left. Its test passed, but a real ledger on a volume of 1.2 GB still stopped under a house that kept importing.
`gavel up` keeps the archive on the same disk, and that went on growing after the refusals, to 705 MB for 496 MB of data. So the rule now leaves room for two more copies.
The same run then levelled off at 68%, and another house made a sale and took a bid.

**Cost.** One more write in an entry that has staff's commands. The first version read and wrote the count for each record, and `CostTest` caught that. Counts begin at the upgrade to format 5, and ignore compression.

**Test.** `DiskSharesTest`, with each replica in turn as the full one.

## By its bids

Bids, registrations and the commands that run a sale were still never refused, because that could sell a lot to the wrong buyer. An admin can make bidders without end, so one house could still stop all.

| Way | Why not |
|---|---|
| Answer its bids with `overloaded` | A gateway that keeps refusing bids loses its lease, which harms the other houses |
| Refuse them, and keep moving the ends | Every lot that came due meanwhile would close 2 s after there was room, with its bidders gone |
| Stop the house when any replica is nearly full | One disk that something else has filled would stop sales that a quorum could carry |

**Fix.** Bids now count toward the share. The house's event log numbers them already, so that takes no write. A node whose disk is nine tenths full names each house that has four times what is left.
Once no quorum of a shard has room for a house, the next command in a running sale of its makes the owner pause that sale (`HousesOutOfRoom`). Commands in its paused, finished and draft sales get 413 unlogged.
A pause loses no lot and no time, so no promise needs an exception. Known keys get their answers. Staff resume when there is room.

**Cost.** A lone house stops at nine tenths of its disks, where it used to run until the ledgers died. Each command checks that one set is empty.

**Tests.** The rest of `DiskSharesTest`.

## While a node was down

At first a node that was down had no say, so a house could fill the smaller disk of the two that were left, and stop the shard. Counting it as full at once would have paused sales at every restart.
A voter that has been silent for 30 s now counts as having no room.

**Test.** `DiskSharesTest.aNodeThatStaysDownHasNoRoomButOneThatRestartsPausesNoSale`.

## One small disk

With all three up, a house could still fill the smallest disk. That ledger stopped, and every house lost a replica.
Pausing on any one node's word had been rejected above, since something else may have filled its disk. But a node can tell the two apart, because it counts what each house has stored.

**Fix.** A node that is nine tenths full also names a house whose records are a fifth of the whole disk. That one word pauses the house's sales. It names none if the house is alone there, since a pause would then protect nobody, and the quorum can carry the sale.

On real processes, one of three ledgers had a disk of 900 MB. A house's lots were refused at 401 MB, and 1.6 million bids later its sale paused at 814 MB. The ledger lived, and another house bid and made a sale.
With a disk of 200 MB it still stopped. That went from 155 MB to full within ten seconds, while RocksDB wrote a table, and a tenth of so small a disk is no margin.

**Cost.** Such a house stops a little before its small disk would have. Six or more houses that fill a disk together are still not named.

**Tests.** Three in `DiskSharesTest`, from `aHouseThatItselfFillsOneSmallDiskIsPausedBeforeThatLedgerStops`.

## By new sales

The promises trusted admins not to fill a disk with new sales. That was stale: a sale's record counts in its shard's share, and its place in the directory's. `DirectorySharesTest.newSalesAloneUseUpAHousesShare` now shows the second, and fails if sales are left out of the count.
On real processes, 17,924 new sales took a disk of 200 MB to 118 MB. Further ones got 413, and another house still made a sale.
