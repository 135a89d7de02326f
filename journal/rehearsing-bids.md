# Rehearsing a file of bids

**Problem.** A row's fate depends on the rows before it, through prices, limits, either/or groups and its client's own earlier bids. [A dry run ignored those](bugs/dry-run-ignored-earlier-rows.md).

| Option | Why not |
|---|---|
| Keep running totals beside the dry run | A second copy of the rules, which would drift from the first |
| Place the bids in the entry, and undo them | The rules change cached objects in place, so nothing can undo them. Every replica would also do the work, beside other sales' bids |
| A second machine inside the entry | Some rows are written late, so the store is not the state, and differs between replicas |
| **A second machine in a long read** | Chosen |

Only the last was built. [A long read](long-reads.md) already waits until the database has every row, and gets a machine of its own on another thread. The rehearsal puts a `ScratchStore` over that, and applies the real command. So it needs no new rule, and logs nothing.

The old dry run still goes first. It finds faults in the file, waits out a strike or an import, and brings the shard's time up to date. If the rehearsal would itself have to wait, as just at a lot's end, the old answer stands.
