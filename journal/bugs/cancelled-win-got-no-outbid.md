# A buyer whose sale was cancelled was left with `won`

**Found by** a separately run check of recorded load, after a power cut.

**How it showed.** A cancellation and a re-offer with bids reached a stream in one state, as after a pause or a renewed token. No `outbid` came.

**Cause.** A re-offer raises a closed lot's version, so its state was skipped for anyone who had heard the close. That overlooked a win that the same state took away.

**Fix.** The state is skipped only if the bidder has lost nothing by it.

**Tests.** `StreamNoticeTest.aBuyerHearsOfACancellationThatComesWithItsReoffer`.
