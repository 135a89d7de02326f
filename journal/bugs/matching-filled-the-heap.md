# One house's requests to match photographs filled a gateway's heap

**Found by** a separately run test of the connectors.

**How it showed.** 120 requests came at once, each with 100,000 names in 1.6 MB. The gateway held 2.2 GiB and answered nobody.

**Cause.** Each built its tables in one job, and finished in a second at the back of the same queue. So all were built before the first was
freed, and no budget counted them. That queue also read every house's files of bids.

**Fix.** [Every call has a reservation](../call-reservations.md), and this route's is a hundred times its body. Houses take turns at the
readers of files, and one house gets only two of the three.

**Cost.** About seven such requests are at work at once. The rest wait, or get 503.

**Tests.** `EveryRouteUnderStallsTest.aFloodOfAbandonedPhotographCallsIsRefusedBeyondItsRoom`, and `WorkersTest`.
