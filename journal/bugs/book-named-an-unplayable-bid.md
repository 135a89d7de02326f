# The auctioneer's book named a bid that could not be played

**Found by** two separately run tests, of the rules and of the pages.

**How it showed.** The next lot showed the sealed bid of a declined bidder, or of an either/or client who had bought.

**Cause.** The line took the highest row.

**Fix.** It takes the highest that could be played now, as its limit would cut it, from the top 50.

**Cost.** While a client leads the lot on the block, her other lots show their next best bids.

**Tests.** `TwinTest`, which fails with this fix taken out.
