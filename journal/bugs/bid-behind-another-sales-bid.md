# A pipelined bid lost behind another sale's bid

**Found by** a separately run test of [pipelined bids](bid-behind-another-houses-write.md).

**How it showed.** One connection carried a write by one sale's clerk, a long poll, a bid in that sale and a bid in another. The last was read 3 s before its end and got `closed`. So did a bid behind a poll and a viewer's bid.

**Cause.** A waiting bid blocked later ones in every sale that its token covered. No clerk of the second sale was involved, so nothing held that open. A viewer's bid blocked others too, though it can only be refused.

**Fix.** A bidder's command blocks only commands in its own sale, and a viewer's blocks none.

**Cost.** One more check of a token for each write that a pipelined bid finds ahead of it.

**A changed test.** `aBidBehindThoseThatAClerksWriteHeldUpIsHeldToo` put its last bid in another sale, to tell its hold from the others. That bid now goes ahead. The test bids in the same sale, and checks that the bid keeps its date. It fails if the answered write is forgotten.

**Tests.** `BidDatesTest.aBidOvertakesOneThatWaitsInAnotherSale` and `aBidOvertakesAViewersBid`.
