# One house's bars filled a ledger's disk

**Found by** reading [the bounds on what a house stores](one-house-filled-the-disks.md).

**How it showed.** An admin barred made-up bidders, with long reasons, on 48 connections. After 44,163 bars and about 70 s, a real ledger on a volume of 500 MiB stopped for want of space.

**Cause.** Only shards counted and refused. Bars, erasures, webhooks, accounts addresses and the places of new sales are facts in the directory, which every node keeps for ever.

**Fix.** Each node counts those facts by house, from its own copy (`DirectoryShares`). Once its disk is over half full, it names the houses whose facts alone take more than half of what is left, and over a fiftieth of the disk.
The directory's owner refuses their changes with 413, and places no new sale of theirs. Retries, a recovery's word and a webhook's deletion still pass. Nothing is logged, so no format changes.
The same flood was refused after 17,862 bars, with the volume 43% full a few seconds later. A bid and another house's bar were then taken.

| Way | Why not |
|---|---|
| Refuse the bars of a house that is out of room for lots | It must still be able to bar a non-payer, or erase a person |
| A fixed number of bars | Whatever protects a small disk is met by a real house on a large one |

**Cost.** Each node reads each fact once more, a page every 125 ms, and all of them again after a restart. Until it has, it counts too little.

**What remains.** Revocations are never refused, so they can still fill a disk. With any bound, whoever had stolen an admin's token could use up the room for its own revocation.
Always letting the authors of revocations be revoked is no help, since an admin can issue tokens in new names without end. That was not built. [A reserve](revocations-filled-a-disk.md) was, and failed.

**Tests.** `DirectorySharesTest`, which also pins what remains, and `HouseApiTest.aHouseWhoseBarsAreFillingADiskIsToldSo`.
