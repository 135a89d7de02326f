# A ledger was ready though its store lacked its past sales

**Found by** a separately run test of a move to another store, and by reading.

**How it showed.** A ledger that was restarted on another store at the same address passed `/readyz`. So did a very old disk whose cold packs had since been deleted. Neither noticed for minutes, and on another store not until the archive was renewed.

**Cause.** A start believed the disk's marks.

**Fix.** `ColdListing` lists each replica's cold packs once after a start, and doubts those that are not there. The replica counts as lacking packs until that has ended. A doubted pack is searched for like any other, and `gavel archive --lost-sales` names the sales that are really gone.

**Not chosen.** A vouch could refuse until the operator accepts such a loss. But nothing is given up by going on, since only `--give-up-lost-sales` deletes a sale. Nor does a store that is down keep a ledger unready, because restarts must go on without it.

**Cost.** Readiness waits for one listing for each 256 packs, which was not timed at full size. A ledger that starts on an empty mount point reads its packs again once the folder is back.

**Tests.** In `ColdStoreTest`: `aNodeIsNeverReadyOnAStoreUnderTheSameNameThatLacksAPack` and `anOldDiskSaysAtOnceThatItsPacksHaveBeenDeleted`.
