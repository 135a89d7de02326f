# A short file's new lot closes ahead of its turn

**Found by** a separately run test of imports. It is open.

**How it showed.** A file had only a new lot 6 and lot 5, which closes early with its group. Lot 6 closed before lots 2 to 4.

**Cause.** [The last lot in its turn](new-lot-followed-one-out-of-turn.md) is known only from the file's own rows.

**Fix.** None has been tried. Refusing every such file would also refuse those of sales in which each lot has its own time. The sale's earlier lots must be read instead, in bounded steps.

**Test.** `TimetableApiTest.aShortFilesNewLotFollowsOneThatIsAheadOfItsTurn` pins it.
