# A stale removal kept a lost cell from coming back

**Found by** a separately run test.

**How it showed.** Two of a cell's three ledgers had been replaced since the archive's last snapshot. The cell was lost, and its vouch never ended, even after restarts.

**Cause.** A replacement that was part of the way through the archive's log saw the old members as committed. It told the newer ones that they were removed. Only a leader calls a removed replica back, and with two removed there was none.

| Option | Verdict |
|---|---|
| An unproven replica reports no removal | A tombstone or a proven laggard can do the same, and it frees no shard that is stuck already |
| A vouch calls back its restorers | It misses a vouch beside a survivor, and a power cut |
| **The directory's listing outranks an earlier removal** | Chosen |

**Fix.** A replica ignores a removal if the directory lists it at a later index, and undoes one that it has taken. It is then unproven, and keeps its tombstone. The model has always let such a replica survey, so it is unchanged.

**Tests.** `LostCellTest.itComesBackThoughMostOfItsMembersAreNewerThanItsSnapshot`, which needed a slow store to fail, and `MembershipTest.onlyAListingFromAfterARemovalUndoesIt`. The separate test passes.
