# A pause that waits for a long strike lets a lot be sold

**Found by** a separately run test of the fix for [withdrawals behind a strike](withdrawal-behind-a-strike.md).

**How it showed.** A pause was sent 0.45 s before a lot's end, while 60,000 bids on another lot were replayed. It got 200 about 1.8 s after the end, and the lot was sold, three times in three. With no strike the lot stays open.

**Cause,** by reading. `Sales.pause` stops the clocks when the pause is logged again, and not at the time when it first came. The close that had waited for it then goes ahead.

**Open.** No fix has been tried. Stopping the clocks at the earlier time is the lead, but bids that were accepted meanwhile must stay valid.

**Test.** `LongStrikeTest.aPauseThatWaitsPastALotsEndStillLetsItClose` pins it.
