# Pages with many busy lots

**Problem.** In `warm-lots` every page shows 40 lots that all change. At full size its prices took 2,277 ms at p99, against 607 for one hot lot, and a broadcaster lost its leases for lag.

**Cause.** Each change of a lot went round its audience, found each page, and searched that page's 48 slots for the lot. So a page was found up to 40 times for one write.
On a two-core machine with 12,500 pages that took a quarter of the lane, in a build whose loop had some extra code for [another trial](ways-to-send.md). Under the quick compiler each frame was also copied out of the heap by a call into the JVM.

## What changed

- An audience now moves its seats to a second set, 64 at a time, and touches only pages that are not yet waiting. A page looks for its woken lots once, as it is written.
- A batch's frames gather on the heap, and leave it in one copy.
- A crowd is woken in the next turn, behind this one's receipts and notices.
