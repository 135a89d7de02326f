# A budget for revived sales

**Problem.** Any change to a past sale revives it whole, and nothing bounded the total. A separately run test had disks of 500 MB and a cold past of 468 MB. [Four different requests](bugs/revivals-filled-every-disk.md) each brought it all back, and stopped every ledger.

| Option | Verdict |
|---|---|
| Mend each request: refuse late bids as reads, resend from packs | The next command would be a fifth way. A late bid's refusal is also part of the record |
| Stop at some free space | On a large disk, revivals could then push other houses over their shares |
| Count only rows, and pack the oldest again | This was my first design. But new packs stay on the disk for two rounds, so an erasure would still fill it |
| Hurry those rounds under pressure | The hour between a write and its reading back guards against a store that forgets. Waiting loses nothing |
| A queue of sales that wait for room | The retirer waits for its own commands, so it could wait for itself |
| **Admit or refuse each revival, and count it until it has left the disk** | Chosen |

Only the last was built. Every revival passes `Revivals.add`, which asks `RevivalBudget`.

**The budget** is a third of what the fullest member has left, shared among its shards. Each member says so in its heartbeat. It is kept only in the owner's memory: a new owner starts from nothing, but out of less room, so no number of failovers fills a disk.

**Shares.** With one pool, a stranger's late bids would hold up a clerk's adjustment for two hours. So each house has three shares: bidders, staff and the owner's own work. A share may hold as much as it leaves free, and always one sale that fits.
When a share is refused, its earlier sales are packed at once. Packing any sale sooner could take the one that an erasure is still in.

**A recovery** lets no sale retire, so its bookings need only that each sale fits. Few revive any, now that adjustments are compared in the pack.

**An erasure** forbade retiring, because the owner reads ahead in packs and tells the step which sales to pass over. In format 7 the step also carries the number of the last pack, and passes over none if another has been made since. A sale that retires halfway through its erasure is revived again.

**Borrowed packs** had their own limit of 256 MB, which was half of that test's disk, and their room came back only after 2,048 drops. They now take at most an eighth of what is left, and are reclaimed as they are given back.

## Measured

The separately run test's four cases, with disks that held 55 MB before. Each had stopped two ledgers. The machine was overloaded, and each figure is one run.

| Request | Disk, MB | Held afterwards, MB | Outcome |
|---|---|---|---|
| An erasure in 150 sales, with rounds 1 s apart | 500 | 58, and 216 at most | Ended in 244 s |
| 150 late bids | 500 | 154 | All were answered |
| A vouch with 30,300 bookings | 500 | 91 | Ended within 60 s |
| A resend of 120 sales, with rounds an hour apart | 400 | 113 | Was waiting for room when it was stopped at 100 s |

That test gives the erasure 100 s, and so twice could not judge. The erasure must write the whole past again, and the row above is from the same test with 300 s.

## Cost

With a cold store, an erasure or a resend that needs more than its share waits up to two hours for each further one. With 100 GB free and all of a past of 54 GB, that is some eight hours, **by arithmetic**. Resending from the packs would avoid it, and was not built.

## What I got wrong

- Borrowing kept at least 64 packs, which alone filled the simulator's small disks.
- An erasure went on fetching 32 sales' packs ahead after it had found one to revive. These pushed out the packs that the revival needed. The revival gave up after 0.5 s, and its half was packed again. The look-ahead now stops there, and a revival waits 3 s.
