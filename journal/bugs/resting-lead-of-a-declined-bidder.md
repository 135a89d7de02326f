# A put-back lot was sold to a declined bidder

**Found by** a separately run test of format 7's fixes.

**How it showed.** Ada led a lot that was put back, and was then declined. It opened with her leading, and was sold to her. If she had been named as its seller, it could not be sold at all.

**Cause.** The opening asked only about her limit and her either/or group. The twin had the same omission.

**Fix.** The opening makes the whole check that a bid gets, at the lot's price. If she fails it, the other bids are placed again without hers.

**Cost.** None.

**Tests.** `StandingsTest.theUnderbidderBuysALotThatWasPutBackIfItsLeaderHasBeenDeclined`, `TwinTest`.
