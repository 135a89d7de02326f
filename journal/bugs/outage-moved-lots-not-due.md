# Behind a backlog, an outage moved lots that were not due

**Found by** an experiment with 400,000 overdue lots, in which a lot due in 2099 moved by a minute.

**Cause.** To stay [bounded](../timer-index.md#bounding-the-fold), a gap reads 1,000 lots. It took the rest to be due, and so shifted the whole sale.
It did the same if an import's new lot had run out before its timer was filed.

**Fix.** A sale shifts only if some lot is seen to be due, among those read or the first 1,000 past the backlog. Otherwise a new kind of clock
change moves just the lots that end in the gap or its grace, which each can tell when it folds. A gap records whether it came in format 3,
since a read may have folded an earlier one already.

**Cost.** If the only due lot is hidden in the backlog, it gets its time and later lots do not move, so it may end after some of them.
The amount can still be up to one grace too much.

**Tests.** `BacklogCostTest`, one of whose cases had pinned the wrong move, and `ImportTest`.

**Rejected.** Holding such lots until the grace ends needs no new kind, but gives them less time than they are owed.
