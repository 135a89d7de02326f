# Reading the past, and proving it safe

## One way to a packed row

**Problem.** Any read of a packed row threw an unchecked exception if the replica lacked the pack, and any exception on a node's thread stops it. Nine callers caught it. A tenth did not, and [the owner exited](bugs/cold-sale-stopped-its-owner.md).

| Option | Verdict |
|---|---|
| One more catch | The next caller forgets it again |
| A second state machine for the owner, over the unpacked rows | It would need a second cache of sales and lots, kept level with the first on the bid's path |
| Packed rows read as absent outside a guard | A blank bidder could be cached, and a wrong answer is worse than a stop |
| **One method, `PastSales.read`, which returns a missing pack as a value** | Chosen. The exception is private to `PackedStore` |

A stray read is caught by an assertion even while the pack is at hand, and tests and the simulator run with it on. That is stricter than dropping packs at random, and changes no seed's timing.
It does not see a row that is still cached from before its sale retired. In production a stray read still stops a node that lacks the pack, since it may be in the middle of an entry.

## A proof reads what it vouches for

Five losses had one shape: a name, a listing or a mark stood in for the pack.

| Who vouches | It used to trust | It now reads |
|---|---|---|
| `gavel archive --renew` | The replicas' marks | Every cold pack, in the owner's present store |
| A replica with marks for another store or secret | A listing | Each pack |
| `--lost-sales` | The owner's folder, whatever it was | Every cold pack, the store's controls, and each member's copy of what is missing |
| `gavel restore --check` | Any folder's copy | The cluster's own folder first. It names the others that it needed |
| A search of the archive | Snapshots' packs | Also the log, which it replays |

**Telling one store from another** was the obvious fix for a move, and three ways were weighed. None was built.

| Way | Why not |
|---|---|
| Add the endpoint to the marks' digest | It is still an option's text, so a new disk at the old path passes. Every mark would also lapse at the upgrade |
| Look for the shelf's announcement at each start | The first ledger to move announces it, and the second then finds it |
| A random id in the store | Whoever copies the whole bucket copies the id, and it says nothing of a file that was cut short |

So the renewal is what refuses, and nothing is lost before it. A ledger later came to [list its packs at each start](bugs/ready-without-its-cold-packs.md), which needs no way to tell stores apart.

**A member that counts on its store** must stop a sale from being called lost. But it may be wrong too, if it has not met the damage, and then nothing could ever be given up. So the owner's second request makes it read those packs.
It does not hand them over: an owner with the wrong store would then pull the whole past onto its disk.

**Replay, or a snapshot after each walk?** A snapshot would leave a window, and would rewrite the shard every hour. The replay costs nothing until a pack is nowhere. It also brings back a cold pack that was lost within `--archive-days` of its making.
It puts the packs on a shelf and not in memory, so its memory is bounded and the other replicas find them there.

**Cost.** A renewal and `--lost-sales` take as long as reading the cold past, 64 packs a request. A replay needs room for one more copy of a shard's running state. Each round reads one cold pack in 256, so three replicas find a damaged one in about 85 hours on average. None of these was timed at full size.

## What I got wrong

- The check removed the cluster's own shelf from a list that its reads still used, so it could not read what it had just proved. Four older tests caught that.
- The random test first hid the store from a ledger just as it adopted a renewal, and so renewed onto the empty folder.

## How it is checked

`ColdStoreTest` has a case for each row above. `PastRecoveriesTest` takes ten steps in a random order: an adjustment, an erasure, a resend, late bids, a restart, a lost disk, a lost mount, a renewal, a vouch and a restore. `-Dpast.seeds=N` runs more seeds.

The simulator's rule that one bad machine causes no error was wrong for a late bid on a cold sale while the store fails, which is the documented 503. It now excuses only a bid on a booked lot, with a cold store that failed in the last 2 s.

The replay also hid a planted bug, `snapshot-stays-partial`. Its test damaged the lost cluster's packs, and the owner now made them again from that cluster's log, so the restored cluster needed no second snapshot. Asserting that its own folder was enough did not catch the bug either. The test now removes that log first, and fails with the bug.
