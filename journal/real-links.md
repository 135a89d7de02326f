# Regions on real links

**The question for separate machines.** [Homes](homes.md) and [distance](distance.md) were measured behind a relay, and in the simulator. Neither has a congestion window. Do their figures hold over TCP with delay and loss, with TLS, broadcasters and a storm's rate?
`bench/regions` asks that, and times a bare echo on the same links.

## A quorum across regions

In the simulator, with one replica in each region, the owner in London, and one commit taking about 90 ms. A storm here is 330 bids a second. Times are median and worst.

| | Closes, 30 bids a second | Closes in a storm | London's receipts in a storm |
|---|---|---|---|
| Before | 486 and 591 ms | 571 and 607 | 106 and 170 |
| The close follows the end's finality at once | 448 and 503 | 496 and 571 | 108 and 170 |
| And the pipeline is paced over the round trip | 406 and 460 | 447 and 458 | 91 and 98 |

**The close no longer waits for the entry before it.** That wait was thought to stop a cut-off owner from closing ahead of a gap. It stopped nothing: a close goes by the finality of the previous entry, no later gap moves an end that is final, and no log has the close without that entry.

**Three batches in flight** suit a commit of a millisecond. At 90 ms they left together, and everything else waited for up to a whole commit more. Raising the limit alone would only make the clump longer, so a far quorum gets one batch each twentieth of its round trip.
That stops once a commit is overdue, so a cut-off owner still refuses with certainty.

**What is left.** By the shard's own time a close takes 383 to 406 ms, against an aim of 380: 210 for Hong Kong's watermark, a commit for the bids that came with it, and one for the close. The rest of the table's figure is that the shard's time is 40 ms slow, since it follows the second clock of a quorum, which it hears from New York.
Bidders count down by that time too.
An end could be made final behind bids that are logged but not yet committed, which would give 300 ms. But whether such a bid is decided is known only once it is applied, and so is whether it committed too slowly for its rivals to answer. Both now give time back, and could not then.

## Losing the home

In 3 of 32 simulated losses of London, Hong Kong's log was the longer, and it won. Twice New York's first bid then took 2.2 s, and some got errors.
The winner assumed that its voter had its whole log, was refused, probed, and only then sent entries: two more round trips of 200 ms. A vote now says where the voter's log ends.

| 32 seeds, the later region's first receipt | Median | Worst |
|---|---|---|
| Before | 1.71 s | 2.23 s |
| After | 1.71 s | 1.82 s |
