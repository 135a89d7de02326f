# A page of another origin could not read `Reconnect`

**Found by** reading the gateway's answers.

**How it showed.** It was not seen in a browser. `Reconnect` was exposed to other origins only on 429 and 503, though a bidder's successful read carries it too, as a warning ahead of the next bid.

**Fix.** Whatever sets the header exposes it.

**Tests.** `BidDatesTest.aBidderWhoOnlyReadsIsToldOfALostLeaseBeforeBidding`.
