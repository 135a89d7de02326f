# Behind a backlog, an outage moved lots that were not due

**Found by** an experiment with 400,000 overdue lots, in which a lot due in 2099 moved by a minute.

**Cause.** To stay [bounded](../timer-index.md#bounding-the-fold), a gap reads 1,000 lots. It took the rest to be due, and so shifted the whole sale.
It did the same if an import's new lot had run out before its timer was filed.

**Fix.** A sale shifts only if some lot is seen to be due, among those read or the first 1,000 past the backlog. Otherwise a new kind of clock
change moves just the lots that end in the gap or its grace, which each can tell when it folds. A gap records whether it came in format 3,
since a read may have folded an earlier one already.

**What that left.** If the only due lot was hidden in the backlog, it got its time and later lots did not move, so it could end after some of them.
A lot hides there because a bid extended it and left its timer alone. The sale kept the latest of such ends, and now keeps the earliest too.
A gap that meets that bracket shifts the whole sale. The bracket starts afresh once its last end is final, so it adds no write to a bid.

| Also considered | Why not |
|---|---|
| File a lot's timer again at each extension | A hot lot's end changes with every entry, so a storm would leave thousands of tombstones a second in the range that closes scan |
| Shift the sale whenever any lot is extended | A lot with a minute left would move a whole sale, which is the first bug again |

**Cost.** A gap inside the bracket moves the sale even if no lot is due just then, and the amount can be up to one grace too much. Both keep the order.

**Imports and old sales.** The bracket missed three kinds of lot: an import's new lot that had no timer yet, once another had run out; one that an import had put off, and whose timer still stood in the backlog;
and any extended lot in a sale of 0.2.0, which had no bracket. Each part of an import now lists its rows' ends. A gap that has seen no due lot searches the parts that are not yet in place,
of which the largest import has 1,000, and reads only the lots that were listed to end then. An old sale gains a bracket at its next extension, but never relies on it to skip a timer, since it may miss earlier ones.
A bracket of the import's first and last end would be cheaper, but spans the whole sale, which is the first bug again. The search was not timed.

**All or none.** A lot that an older version had extended could still move alone. We had thought that only reading every lot could find it. But it need not be found: the fault was to ask for proof that a lot was due.
A gap now moves the whole sale unless it has proof that none was, and the change that moves only some lots remains for old logs alone. Turning the question round showed more holes than the known one.

| Where a due lot could hide | What now counts as a reason to move the sale |
|---|---|
| 0.3.0 or 0.4.0 extended or held it, and kept only the latest such end | A bracket with no start reaches back without limit |
| Its sale was made by 0.2.0, and kept neither | A bid, until a day after the upgrade, which is the longest soft close. Or a hold among the last 1,000 clock changes that reaches this far |
| An older version staged its import, and listed no ends | Any such part that is not yet in place |
| Over 1,000 lots before it had all been extended, with no upgrade at all | A read past the backlog that stopped at its limit |
| In a long pause the bracket seemed to be over, and a refused bid on a later lot began it afresh | The bracket goes by the paused clock |
| The partial move itself gave a new sale a bracket with no start. A separately run random test found this | No such move is made |

The price is the first bug again, but only behind such a backlog and soon after an upgrade: a sale may get time that it was not owed. It keeps its order and spacing.
Building the bracket at the upgrade would be exact, but reads every lot, and a gap could come before it had finished.

**Tests.** `BacklogCostTest` and `ImportTest`. One case of each had pinned a wrong move.

**Rejected.** Holding such lots until the grace ends needs no new kind, but gives them less time than they are owed.
