# Regions on real links

**The question for separate machines.** [Homes](homes.md) and [distance](distance.md) were measured behind a relay, and in the simulator. Neither has a congestion window. Do their figures hold over TCP with delay and loss, with TLS, broadcasters and a storm's rate?
`bench/regions` asks that, and times a bare echo on the same links.

## The runs

Three clusters of 23 virtual machines, with an MTU of 1,500 and round trips of 80, 200 and 280 ms, plus up to 10 ms. Each region had a gateway, two broadcasters and a third of the pages, and London a second gateway.
A storm was 15,000 bids in 5 to 16 s, from 900 bidding pages, with 1,500 watching. **Each row is one run,** with the changes below. None broke a promise or left a bid unanswered. Times are median and p99 in ms.

| No fault | London's receipts | New York's | Hong Kong's | The hot lot's close | Errors, moved ends |
|---|---|---|---|---|---|
| A bare echo | 2, 4 | 86, 93 | 286, 482 | | |
| Surviving a zone | 13, 33 | 96, 148 | 295, 391 | 226 | None |
| Surviving a region | 104, 292 | 189, 375 | 392, 588 | 486 | None |
| A bare echo, 1% loss each way | 4, 17 | 92, 195 | 419, 870 | | |
| Surviving a zone, with that loss | 11, 22 | 108, 265 | 473, 814 | 402 | None |
| Surviving a region, with that loss | 172, 336 | 288, 534 | 725, 2,014 | Median of 16 lots: 729 | None |

The aim for a p99 is one region's, plus the network's least time, plus 50 ms. Surviving a zone meets it, but for Hong Kong by 28 ms without loss. **Surviving a region meets it at the median only.** Without loss its timeline has hitches of up to 200 ms, whose cause was not found.
With loss even the median is two commits, and the echo's is 1.5 round trips. My guess is that 1% loss holds a connection to about 12 packets a round trip, which is less than a storm's log. No window was recorded.

London's bid-to-screen was 24 and 76 ms, surviving a zone. With no delays, and six times the pages, the three clusters gave 64 to 73 and 132 to 145, so there is no like figure for one region.
The tool sets its clock by its own gateway's, which [runs ahead](countdown-clock.md) on a long link. So Hong Kong's screens read about 100 ms later than they were, and so did the closes of lots that only it watched. Receipts use one clock.

| Fault, surviving a region | Seen |
|---|---|
| London's servers are cut off from everyone for 19 s, from 4 s into 10 s of bids | The longest wait for any receipt was 1.40 s in New York and 1.98 s in Hong Kong. London's pages were current elsewhere in 12.1 s at worst, and their bids took 11.8 s at p99. Closes were at most 1.57 s late |
| London hears nothing from Hong Kong for 4 s, and then the link is down for 2 s in 4 | London and New York had no error. Hong Kong had 123 `outcome_unknown`, and waited 1.5 s at most for some receipt. One lot of 16 was given time back |

**What went wrong.**

- The first storms had 9,000 pages, and did not count. A worker lets 50 pages join at once, and each takes several round trips, so Hong Kong's were not all there after 80 s.
- The machines had no `nft`, so `--fault` did not strike, and that storm is the row "Surviving a region". The faults were then made in the network between the machines. `--fault` has run only in namespaces, with no delay.
- One `gavel init` of three over the lossy links gave up on Hong Kong's node, and founded nothing. Its last question to each node is asked only once.

## An update crosses an ocean once

It was measured, and not built. In these storms the ledgers sent a far broadcaster about 30 kB a second if it had only watchers, and about 110 with bidders, whose receipts no relay could share.
Eight broadcasters in a region would thus take about 2 Mbit/s in updates. A relay would save seven eighths of that and no time, and with loss it would put all their pages behind one connection's resends.

A far page's first state cannot be had in less than a round trip while a quorum confirms it, since the confirmation must begin after the page asks. Showing the lane's copy sooner, marked as unconfirmed, would be a change to promise 2.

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
