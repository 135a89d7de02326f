# Pages with many busy lots

**Problem.** In `warm-lots` every page shows 40 lots that all change. At full size its prices took 2,277 ms at p99, against 607 for one hot lot, and a broadcaster lost its leases for lag.

**Cause.** Each change of a lot went round its audience, found each page, and searched that page's 48 slots for the lot. So a page was found up to 40 times for one write.
On a two-core machine with 12,500 pages that took a quarter of the lane, in a build whose loop had some extra code for [another trial](ways-to-send.md). Under the quick compiler each frame was also copied out of the heap by a call into the JVM.

## What changed

- An audience now moves its seats to a second set, 64 at a time, and touches only pages that are not yet waiting. A page looks for its woken lots once, as it is written.
- A batch's frames gather on the heap, and leave it in one copy.
- A crowd is woken in the next turn, behind this one's receipts and notices.

## In the rig

`975348c5` and this change alternated on an idle 32-core machine, with `SMALL=broadcaster bench/throttled` and 12,500 pages. The host was contended in the third pair. No run broke a promise.

| ms | Before | After |
|---|---|---|
| `hot-lot`: bid-to-screen p99 | 296, 314, 322 | 290, 321, 333 |
| The bare loop just afterwards | 194, 194, 205 | 191, 198, 209 |
| Receipt p99 | 55, 54, 75 | 48, 46, 67 |
| The close | 16, 19, 20 | 9, 8, 15 |
| `warm-lots --bids 3333 --bidders 336 --seconds 5`: bid-to-screen p99 | 4,280, 2,847, 5,554 | **6,480, 4,710, 9,183** |
| Its receipt p99 | 711, 585, 993 | 724, 746, 1,046 |
| The longest stall of the load tool's workers | 256, 159, 421 | 566, 307, 569 |

**So the storm that it was made for got worse.** Two workers could not read 40 updates for each of 12,500 pages, so these runs do not show which build is quicker.

With eight workers the new build took 2,597, 3,369 and 3,187 ms, with medians of 298, 662 and 439, and **a fifth of its packets were dropped** by the tunnel's device and sent again.
The pacer counts writes, and at the rig's packet size these are several packets each. A quicker lane would then only overflow the queue sooner, which is the likely cause of the table above.
The pacer [now counts packets](a-receipts-wait.md#writes-of-several-packets).

In one of those three runs the load tool reported a wrong answer: a bidder's read of their registration got 404. That is not traced, and the run's record was not kept.
The tool faulted any 404 that arrived after it had seen a paddle, even if that read was sent first and a list of bids overtook it. `PageTest` now raises that false alarm from right answers alone.
The two reads can go by different connections, so one lost packet is enough. The tool now faults a 404 only if it had seen the paddle when it sent the read, which still catches every stale answer that it could prove.
That run's own cause cannot be shown without its record.

## On separate machines

These are single storms of 300,000 pages, on different sets of machines whose packets can be 60,000 bytes. The later build has other changes too. It is why this one stays.

| ms | `39767959` | `7fe5c3e4` |
|---|---|---|
| Bid-to-screen p50, p99 | 671, 2,277 | 298, 2,286 |
| The p99 of nine in ten of the tool's workers. One load machine set the later whole p99 | 2,290 | 828 |
| Receipt p99 | 421 | 224 |
| Close lateness p99, and lots extended | 4,395, 44 | 188, 0 |
